package io.nereid.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nereid.protocol.api.CompactPage;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateRecord;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Pins {@code test-vectors/pages.json}: pages in their canonical and compact encodings. */
class CompactPageTest {
  private record Case(String name, String chain, Bytes canonical, Bytes compact) {}

  private final Scenario scenario = new Scenario();
  private final StatePage states =
      new StatePage(
          List.of(
              scenario.stateRecord,
              new StateRecord(scenario.stateRecord.state(), StateRecord.Status.PENDING, null)),
          StatePage.MAX_SEQUENCE);
  private final CreditPage credits =
      new CreditPage(
          List.of(
              new CreditRecord(scenario.creditRecord.credit(), CreditRecord.Source.DEPOSIT, null),
              scenario.creditRecord),
          256);

  @Test
  void matchesCheckedInVectors() throws IOException {
    PinnedFiles.assertCasesMatch(
        "test-vectors/pages.json",
        Map.of("content_type", CompactPage.CONTENT_TYPE),
        List.of(
            createCase("no states", CompactPage.STATES, new StatePage(List.of(), 0)),
            createCase("a final and a pending state", CompactPage.STATES, states),
            createCase("a deposit and a payment", CompactPage.CREDITS, credits)));
  }

  @Test
  void repeatedHeaderIsSentOnce() {
    String signature = scenario.debitBlock.getBlock().signedHeader().signature().toString();

    assertThat(new Bytes(CompactPage.STATES.encode(states)).toString()).containsOnlyOnce(signature);
  }

  @Test
  void truncatedOrExtendedPageIsMalformed() {
    byte[] compact = CompactPage.CREDITS.encode(credits);
    for (int length = 0; length <= compact.length + 1; length++) {
      byte[] resized = Arrays.copyOf(compact, length);
      if (length != compact.length) {
        assertThatThrownBy(() -> CompactPage.CREDITS.decode(resized))
            .isInstanceOf(MalformedException.class);
      }
    }
  }

  @Test
  void changedByteGivesAnotherPageOrIsMalformed() {
    byte[] compact = CompactPage.STATES.encode(states);
    for (int index = 0; index < compact.length; index++) {
      for (int mask : new int[] {0x01, 0x04, 0x80}) {
        byte[] changed = compact.clone();
        changed[index] ^= (byte) mask;
        StatePage[] decoded = {states};
        Throwable failure = catchThrowable(() -> decoded[0] = CompactPage.STATES.decode(changed));
        if (failure == null) {
          assertThat(decoded[0]).isNotEqualTo(states);
        } else {
          assertThat(failure).isInstanceOf(MalformedException.class);
        }
      }
    }
  }

  @Test
  void referenceToALaterValueIsNamed() {
    byte[] compact = Bytes.parse("02010102010107").array();

    assertThatThrownBy(() -> CompactPage.STATES.decode(compact))
        .hasMessage("reference is 7, expected an earlier value of 32 bytes");
  }

  private static <P> Case createCase(String name, CompactPage<P> format, P page) {
    byte[] compact = format.encode(page);
    assertThat(format.decode(compact)).isEqualTo(page);
    return page instanceof StatePage statePage
        ? new Case(
            name,
            "states",
            new Bytes(Codec.of(StatePage.class).encode(statePage)),
            new Bytes(compact))
        : new Case(
            name,
            "credits",
            new Bytes(Codec.of(CreditPage.class).encode((CreditPage) page)),
            new Bytes(compact));
  }
}
