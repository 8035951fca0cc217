package io.nereid.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.MalformedException;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockEncodingTest {
  private static final Codec<SignedBlock> CODEC = Codec.of(SignedBlock.class);

  private final Scenario scenario = new Scenario();
  private final SignedHeader header = scenario.debitBlock.getBlock().signedHeader();
  private final CreditOpening opening = ((Entry.Credit) scenario.creditBlock.getEntry(1)).opening();
  private final Entry debit = new Entry.Debit(scenario.transfer, scenario.opening, 0);
  private final Entry credit = new Entry.Credit(scenario.transfer, 0, opening);

  @Test
  void storesASameZoneTransferOnce() {
    SignedBlock block = new SignedBlock(header, List.of(debit, credit));
    byte[] encoded = CODEC.encode(block);
    assertThat(CODEC.decode(encoded)).isEqualTo(block);
    assertThat(encoded)
        .hasSize(
            encodeInFull(List.of(debit)).length
                + 1
                + Codec.of(CreditOpening.class).encode(opening).length);
  }

  @Test
  void storesEveryOtherCreditInFull() {
    List<Entry> entries =
        List.of(
            credit,
            debit,
            new Entry.Credit(scenario.refusedTransfer, 0, opening),
            debit,
            new Entry.Credit(scenario.transfer, 1, opening),
            credit);
    assertThat(CODEC.encode(new SignedBlock(header, entries))).isEqualTo(encodeInFull(entries));
    assertThat(CODEC.decode(encodeInFull(entries)).entries()).isEqualTo(entries);
  }

  @Test
  void rejectsARepeatedTransfer() {
    assertThatThrownBy(() -> CODEC.decode(encodeInFull(List.of(debit, credit))))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("repeats transfer");
  }

  @Test
  void rejectsAShortCreditWithoutItsDebit() {
    Encoder out = new Encoder();
    Codec.of(SignedHeader.class).write(out, header);
    Codec.of(CreditOpening.class).write(out.writeInt(1).writeByte(0), opening);
    assertThatThrownBy(() -> CODEC.decode(out.toByteArray()))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("does not follow a debit");
  }

  private byte[] encodeInFull(List<Entry> entries) {
    Encoder out = new Encoder();
    Codec.of(SignedHeader.class).write(out, header);
    Codec.of(Entry.class).toListCodec().write(out, entries);
    return out.toByteArray();
  }
}
