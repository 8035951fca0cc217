package io.nereid.zone.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Snapshots store rows as they are, so a change of their layout needs a new snapshot version. */
class ChannelRowTest {
  @Test
  void storedFormatIsFrozen() {
    Channel channel =
        new Channel(
            new PublicKey(new Hash(0, 0, 0, 1)),
            2,
            new Hash(0, 0, 0, 3),
            new Totals(Int128.of(4), Int128.of(5), Int128.of(6)),
            7,
            new Hash(0, 0, 0, 8),
            new Totals(Int128.of(4), Int128.of(9), Int128.of(10)),
            Int128.of(11),
            true);
    byte[] expected =
        HexFormat.of()
            .parseHex(
                "%064x%016x%064x%032x%032x%032x%016x%064x%032x%032x%032x01"
                    .formatted(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11));

    assertThat(Encoder.collectBytes(channel::writeRow)).isEqualTo(expected);
    assertThat(Channel.readRow(new Decoder(expected))).isEqualTo(channel);
    assertThat(expected).hasSize(Channel.ROW_BYTES);
  }
}
