package io.nereid.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LaunchWorkloadTest {
  private static final int FLOAT = 110;
  private static final LaunchWorkload WORKLOAD =
      new LaunchWorkload(
          new GeneratedWorkload(
              2, 100, 10, 50, 10, 0, 1, Duration.ofSeconds(2), Duration.ofSeconds(10), 1),
          200);

  @Test
  void topsEachWalletUpBeforeItsOnlyPayment() {
    Map<Integer, Payment> topUps = new HashMap<>();
    List<Payment> firstPayments = new ArrayList<>();
    for (Payment payment : listPayments(Shard.ALL)) {
      if (payment.sender() == FLOAT) {
        topUps.put(payment.recipient(), payment);
      } else if (payment.sender() > FLOAT) {
        firstPayments.add(payment);
      }
    }

    assertThat(topUps).hasSize(500 * 12);
    assertThat(firstPayments)
        .hasSizeBetween(1_850, 2_150)
        .allSatisfy(
            payment -> {
              Payment topUp = Objects.requireNonNull(topUps.remove(payment.sender()));
              assertThat(payment.offsetNanos() - topUp.offsetNanos()).isGreaterThan(1_000_000_000);
              assertThat(payment.amount()).isLessThanOrEqualTo(topUp.amount());
              assertThat(payment.recipient()).isBetween(100, FLOAT - 1);
            });
  }

  @Test
  void dividesTheSamePaymentsAmongAnyShards() {
    assertThat(
            IntStream.range(0, 3)
                .mapToObj(index -> listPayments(new Shard(index, 3)))
                .flatMap(List::stream)
                .sorted(Comparator.comparingLong(Payment::index)))
        .isEqualTo(listPayments(Shard.ALL));
  }

  private static List<Payment> listPayments(Shard shard) {
    List<Payment> payments = new ArrayList<>();
    WORKLOAD.iteratePayments(shard).forEachRemaining(payments::add);
    return payments;
  }
}
