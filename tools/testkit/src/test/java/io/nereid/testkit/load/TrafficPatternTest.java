package io.nereid.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TrafficPatternTest {
  private static final int ZONE_COUNT = 16;
  private static final int LAST_MERCHANT = 10_499;
  private static final long SECOND_NANOS = 1_000_000_000;

  private final GeneratedWorkload base =
      new GeneratedWorkload(
          ZONE_COUNT, 10_000, 500, 3_000, 0, 0, 1, Duration.ofSeconds(1), Duration.ofSeconds(2), 1);

  @ParameterizedTest
  @EnumSource
  void keepsTheCountAndTheWarmUpAndFundsEveryPayment(TrafficPattern pattern) {
    List<Payment> usual = listPayments(base);
    List<Payment> changed = listPayments(pattern.applyTo(base));

    assertThat(changed).hasSameSizeAs(usual).allMatch(Payment::funded);
    assertThat(listWarmUpRecipients(changed)).isNotEmpty().isEqualTo(listWarmUpRecipients(usual));
  }

  @Test
  void concentratesItsShareOfThePayments() {
    assertShare(TrafficPattern.FAN_IN, it -> it.recipient() == LAST_MERCHANT, 0.67);
    assertShare(TrafficPattern.HOT_SENDER, it -> it.sender() == LAST_MERCHANT, 0.17);
    assertShare(TrafficPattern.MOVING_MERCHANT, it -> it.recipient() == LAST_MERCHANT, 0.5);
    assertShare(TrafficPattern.MOVING_ZONE, it -> it.sender() % ZONE_COUNT == 0, 0.53);
    assertShare(TrafficPattern.HOT_LINK, it -> it.sender() % ZONE_COUNT == 1, 0.53);
    assertShare(TrafficPattern.RING, it -> it.recipient() < 64, 0.5);
    assertShare(TrafficPattern.FAN_OUT, it -> it.offsetNanos() % SECOND_NANOS == 0, 0.035);
    assertShare(
        TrafficPattern.BURSTS, it -> it.offsetNanos() % SECOND_NANOS < SECOND_NANOS / 10, 0.4);
  }

  private void assertShare(TrafficPattern pattern, Predicate<Payment> isHot, double expected) {
    List<Payment> measured =
        listPayments(pattern.applyTo(base)).stream().filter(it -> it.offsetNanos() >= 0).toList();
    assertThat((double) measured.stream().filter(isHot).count() / measured.size())
        .as(pattern.name())
        .isBetween(0.8 * expected, 1.2 * expected);
  }

  private static List<Integer> listWarmUpRecipients(List<Payment> payments) {
    return payments.stream()
        .filter(it -> it.offsetNanos() < -1_000)
        .map(Payment::recipient)
        .toList();
  }

  private static List<Payment> listPayments(Workload workload) {
    List<Payment> payments = new ArrayList<>();
    workload.iteratePayments(Shard.ALL).forEachRemaining(payments::add);
    return payments;
  }
}
