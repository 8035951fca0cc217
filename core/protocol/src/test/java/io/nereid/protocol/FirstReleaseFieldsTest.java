package io.nereid.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import org.junit.jupiter.api.Test;

/** The JSON fields that the first release's clients require. */
class FirstReleaseFieldsTest {
  private record FirstExitView(long openedSequence, long provenSequence, boolean held) {}

  private record FirstLink(boolean reclaimable, long nextReclaimSequence) {}

  @Test
  void exitIsNeverHeld() {
    ExitView exit =
        new ExitView(
            new Address(0, new PublicKey(Hash.ZERO)),
            ExitView.Phase.PAID,
            Totals.ZERO,
            7,
            Int128.ZERO,
            Int128.ZERO,
            3,
            null,
            Int128.ZERO,
            Int128.ZERO);

    assertThat(Json.decode(Json.encode(exit), FirstExitView.class))
        .isEqualTo(new FirstExitView(7, 7, false));
    assertThat(Json.decode(Json.encode(exit), ExitView.class)).isEqualTo(exit);
  }

  @Test
  void linkIsNeverReclaimable() {
    CursorView.Link link = new CursorView.Link(LinkTotals.ZERO, 4, 5, 0, Int128.ZERO);

    assertThat(Json.decode(Json.encode(link), FirstLink.class)).isEqualTo(new FirstLink(false, 6));
    assertThat(Json.decode(Json.encode(link), CursorView.Link.class)).isEqualTo(link);
  }
}
