package io.nereid.watchtower.duty;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SenderSequencesTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"1, 2", "1, 8388607", "1, 8388608", "5, 16777221", "8388608, 5000000000"})
  void keepsTheHighestSequenceInEitherOrder(long lower, long higher) {
    SenderSequences senders = new SenderSequences(() -> random, 64);
    for (List<Long> sequences : List.of(List.of(lower, higher), List.of(higher, lower))) {
      Address sender = generateSender();
      sequences.forEach(sequence -> senders.recordDebit(sender, sequence));

      assertThat(senders.mayHaveDebitAfter(sender, higher - 1)).isTrue();
      assertThat(senders.mayHaveDebitAfter(sender, higher)).isFalse();
      assertThat(senders.mayHaveDebitAfter(new Address(1, sender.key()), 0)).isFalse();
    }
  }

  @Test
  void hidesNoDebitAfterAnOverflow() {
    SenderSequences senders = new SenderSequences(() -> random, 64);
    List<Address> addresses = Stream.generate(this::generateSender).limit(100).toList();
    addresses.forEach(sender -> senders.recordDebit(sender, 2));

    assertThat(addresses).allMatch(sender -> senders.mayHaveDebitAfter(sender, 1));
  }

  @Test
  void allocatesLessThan32BytesForEachSender() {
    SenderSequences senders = new SenderSequences(() -> random, SenderSequences.MAX_SLOTS);
    List<Address> addresses = Stream.generate(this::generateSender).limit(190_000).toList();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    addresses.forEach(sender -> senders.recordDebit(sender, 1_000));
    long endBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(endBytes - startBytes).isLessThan(32L * addresses.size());
  }

  private Address generateSender() {
    return new Address(0, new PublicKey(Hash.generate(random)));
  }
}
