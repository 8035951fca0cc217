package io.nereid.testkit.chaos.exit;

import io.nereid.testkit.load.GeneratedWorkload;
import io.nereid.testkit.load.Payment;
import io.nereid.testkit.load.Shard;
import io.nereid.testkit.load.Workload;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Shoppers in three quarters of the zones take turns to pay the same amount to merchants in the
 * others. Each shopper zone loses {@link #ZONE_FLOW_PER_SECOND}.
 *
 * @param paymentsPerShopper how many payments use up a shopper's funds
 */
record DrainWorkload(
    int zoneCount, int shoppersPerZone, double rate, long paymentsPerShopper, long seed)
    implements Workload {
  static final long ZONE_FLOW_PER_SECOND = 10_000_000;
  static final double DRAINED_SHARE = 0.8;

  private static final int MERCHANTS_PER_ZONE = 2;

  /** With fewer, the shoppers whom the cap never refused would run out before the others' 80%. */
  private static final int MIN_PAYMENTS_PER_SHOPPER = 20;

  /** Returns the workload that moves 80% of the shoppers' funds in {@code duration}. */
  static DrainWorkload create(GeneratedWorkload requested, Duration duration) {
    int shopperZones = countShopperZones(requested.zones());
    double paymentsPerZone =
        requested.rate() * duration.toMillis() / 1e3 / DRAINED_SHARE / shopperZones;
    int shoppersPerZone =
        Math.clamp(
            (long) (paymentsPerZone / MIN_PAYMENTS_PER_SHOPPER),
            1,
            Math.ceilDiv(requested.shoppers(), shopperZones));
    return new DrainWorkload(
        requested.zones(),
        shoppersPerZone,
        requested.rate(),
        (long) Math.ceil(paymentsPerZone / shoppersPerZone),
        requested.seed());
  }

  /** The shopper zones come first. */
  int getShopperZoneCount() {
    return countShopperZones(zoneCount);
  }

  long getAmount() {
    return (long) Math.ceil(ZONE_FLOW_PER_SECOND * getShopperZoneCount() / rate);
  }

  /** Returns how many payments would move all the shoppers' funds. */
  long countFundedPayments() {
    return paymentsPerShopper * shoppersPerZone * getShopperZoneCount();
  }

  List<Integer> listMerchants() {
    return IntStream.range(0, MERCHANTS_PER_ZONE * zoneCount)
        .filter(account -> account % zoneCount >= getShopperZoneCount())
        .boxed()
        .toList();
  }

  @Override
  public int getAccountCount() {
    return Math.max(shoppersPerZone, MERCHANTS_PER_ZONE) * zoneCount;
  }

  @Override
  public long getInitialBalance(int account) {
    boolean isShopper =
        account % zoneCount < getShopperZoneCount() && account / zoneCount < shoppersPerZone;
    return isShopper ? paymentsPerShopper * getAmount() : 0;
  }

  @Override
  public boolean allowsCrossZoneFunding() {
    return false;
  }

  @Override
  public Duration getDuration() {
    return Duration.ofMillis((long) (countFundedPayments() * 1e3 / rate));
  }

  @Override
  public Duration getWarmUp() {
    return Duration.ZERO;
  }

  @Override
  public int findBusiestZone() {
    return zoneCount - 1;
  }

  /** The payments go on until the scenario stops them, since refused ones move nothing. */
  @Override
  public Iterator<Payment> iteratePayments(Shard shard) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Integer> merchants = listMerchants();
    int shopperZones = getShopperZoneCount();
    return Stream.iterate(0L, index -> index + 1)
        .map(
            index -> {
              long ordinal = index / shopperZones % shoppersPerZone;
              int sender = (int) (ordinal * zoneCount + index % shopperZones);
              int recipient = merchants.get(random.nextInt(merchants.size()));
              return Payment.of(index, (long) (index * 1e9 / rate), sender, recipient, getAmount());
            })
        .iterator();
  }

  private static int countShopperZones(int zoneCount) {
    return zoneCount - Math.max(1, zoneCount / 4);
  }
}
