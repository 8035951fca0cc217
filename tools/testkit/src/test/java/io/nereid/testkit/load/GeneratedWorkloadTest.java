package io.nereid.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GeneratedWorkloadTest {
  private static final int SHOPPERS = 1_001;

  @Test
  void drawsPoissonArrivalsZipfMerchantsAndSeventyPercentCrossZone() {
    List<Payment> payments = listPayments(createWorkload(0, 0), Shard.ALL);

    assertThat(payments.size()).isCloseTo(110_000, withinPercentage(2));
    assertThat(payments).isSortedAccordingTo(Comparator.comparingLong(Payment::offsetNanos));
    assertThat(countPayments(payments, payment -> payment.offsetNanos() < 0))
        .isCloseTo(10_000, withinPercentage(5));
    // The share of exponential gaps above their mean is 1/e.
    assertThat(
            IntStream.range(1, payments.size())
                .filter(
                    i ->
                        payments.get(i).offsetNanos() - payments.get(i - 1).offsetNanos() > 100_000)
                .count())
        .isCloseTo(Math.round(payments.size() / Math.E), withinPercentage(2));
    assertThat(countPayments(payments, payment -> payment.sender() % 4 != payment.recipient() % 4))
        .isCloseTo(77_000, withinPercentage(2));
    assertThat(countPayments(payments, payment -> payment.recipient() == SHOPPERS))
        .isCloseTo(
            4 * countPayments(payments, payment -> payment.recipient() == SHOPPERS + 3),
            withinPercentage(6));
    assertThat(countPayments(payments, payment -> payment.sender() >= SHOPPERS)).isZero();
  }

  @Test
  void surgeRaisesTheRateOfTheMiddleHalf() {
    GeneratedWorkload base = createWorkload(0, 0);
    List<Payment> payments = new ArrayList<>();
    new SurgeWorkload(base, 30_000).iteratePayments(Shard.ALL).forEachRemaining(payments::add);

    long quarterNanos = base.duration().toNanos() / 4;
    assertThat(payments).isSortedAccordingTo(Comparator.comparingLong(Payment::offsetNanos));
    assertThat(payments.getLast().offsetNanos()).isLessThanOrEqualTo(4 * quarterNanos);
    for (int quarter : List.of(0, 1, 2, 3)) {
      assertThat(
              countPayments(
                  payments, it -> Math.floorDiv(it.offsetNanos(), quarterNanos) == quarter))
          .isCloseTo(quarter % 3 == 0 ? 25_000 : 75_000, withinPercentage(3));
    }
  }

  @Test
  void makesMerchantsEquallyBusyWithoutSkew() {
    List<Payment> payments = listPayments(createWorkload(0, 0, 0), Shard.ALL);

    assertThat(countPayments(payments, payment -> payment.recipient() == SHOPPERS))
        .isCloseTo(110_000 / 50, withinPercentage(8));
  }

  @Test
  void takesTheHotRatesOutOfTheTotalRate() {
    List<Payment> payments = listPayments(createWorkload(5_000, 1_000), Shard.ALL);

    assertThat(payments.size()).isCloseTo(110_000, withinPercentage(2));
    assertThat(countPayments(payments, payment -> payment.recipient() == SHOPPERS))
        .isCloseTo(55_000, withinPercentage(2));
    assertThat(countPayments(payments, payment -> payment.sender() == SHOPPERS))
        .isCloseTo(11_000, withinPercentage(4));
  }

  @Test
  void givesEveryAccountEnoughMoneyWithoutItsIncome() {
    Workload workload = createWorkload(0, 5_000);
    long[] spending = new long[workload.getAccountCount()];
    listPayments(workload, Shard.ALL)
        .forEach(payment -> spending[payment.sender()] += payment.amount());

    assertThat(IntStream.range(0, spending.length))
        .allMatch(account -> spending[account] <= workload.getInitialBalance(account));
    assertThat(workload.getInitialBalance(0)).isEqualTo(Workload.DEFAULT_BALANCE);
  }

  @Test
  void rejectsAHotRateAboveTheRate() {
    assertThatThrownBy(() -> createWorkload(10_001, 0)).hasMessageContaining("hot-rate is 10001");
  }

  private static GeneratedWorkload createWorkload(double hotRate, double hotSendRate) {
    return createWorkload(hotRate, hotSendRate, GeneratedWorkload.DEFAULT_SKEW);
  }

  private static GeneratedWorkload createWorkload(double hotRate, double hotSendRate, double skew) {
    return new GeneratedWorkload(
        4,
        SHOPPERS,
        50,
        10_000,
        hotRate,
        hotSendRate,
        skew,
        Duration.ofSeconds(1),
        Duration.ofSeconds(10),
        1);
  }

  private static List<Payment> listPayments(Workload workload, Shard shard) {
    List<Payment> payments = new ArrayList<>();
    workload.iteratePayments(shard).forEachRemaining(payments::add);
    return payments;
  }

  private static long countPayments(List<Payment> payments, Predicate<Payment> condition) {
    return payments.stream().filter(condition).count();
  }
}
