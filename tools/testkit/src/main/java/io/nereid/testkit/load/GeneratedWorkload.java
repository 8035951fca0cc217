package io.nereid.testkit.load;

import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Ranges;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Uniformly chosen shoppers pay Zipf-distributed merchants log-normal amounts, with Poisson
 * arrivals. The hot merchant is the first merchant, account {@code shoppers}.
 *
 * @param rate payments per second, including {@code hotRate} and {@code hotSendRate}
 * @param hotRate payments per second to the hot merchant, from shoppers of all zones
 * @param hotSendRate payments per second from the hot merchant, to shoppers of all zones
 * @param skew the Zipf exponent of the merchants; 0 makes them equally busy
 */
public record GeneratedWorkload(
    int zones,
    int shoppers,
    int merchants,
    double rate,
    double hotRate,
    double hotSendRate,
    double skew,
    Duration warmUp,
    Duration duration,
    long seed)
    implements Workload {
  public static final double DEFAULT_SKEW = 1;

  private static final double CROSS_ZONE_SHARE = 0.7;
  private static final double MEDIAN_AMOUNT = 500;
  private static final double MEAN_AMOUNT = MEDIAN_AMOUNT * Math.exp(0.5);
  private static final long MAX_AMOUNT = 50_000;
  private static final double MAX_RATE = 10_000_000;

  public GeneratedWorkload {
    Ranges.require("zones", zones, 1, Genesis.MAX_ZONES);
    // Every zone needs a shopper.
    Ranges.require("shoppers", shoppers, zones, AccountTable.MAX_ACCOUNTS - 1L);
    Ranges.require("merchants", merchants, 1, (long) AccountTable.MAX_ACCOUNTS - shoppers);
    requireRate("rate", rate, 0.001, MAX_RATE);
    requireRate("hot-rate", hotRate, 0, rate);
    requireRate("hot-send-rate", hotSendRate, 0, rate - hotRate);
    if (!(skew >= 0 && skew <= 2)) {
      throw new IllegalArgumentException("skew is " + skew + ", expected 0 to 2");
    }
    Ranges.require("warm-up in milliseconds", warmUp.toMillis(), 0, Integer.MAX_VALUE);
    Ranges.require("duration in milliseconds", duration.toMillis(), 1, Integer.MAX_VALUE);
  }

  @Override
  public int getAccountCount() {
    return shoppers + merchants;
  }

  @Override
  public boolean mayPay(Shard shard, int account) {
    return account >= shoppers || (hotSendRate > 0 && shard.ownsAccount(shoppers));
  }

  /** Raises the default balance if the account could run out of money otherwise. */
  @Override
  public long getInitialBalance(int account) {
    double paymentsPerSecond =
        account < shoppers
            ? (rate - hotSendRate) / shoppers
            : account == shoppers ? hotSendRate : 0;
    double meanSpending = paymentsPerSecond * warmUp.plus(duration).toMillis() / 1e3 * MEAN_AMOUNT;
    return DEFAULT_BALANCE * (1 + (long) (2 * meanSpending / DEFAULT_BALANCE));
  }

  @Override
  public double computeMeanRate() {
    return rate;
  }

  @Override
  public Duration getDuration() {
    return duration;
  }

  @Override
  public Duration getWarmUp() {
    return warmUp;
  }

  /** The hot merchant also has the highest Zipf weight. */
  @Override
  public int findBusiestZone() {
    return shoppers % zones;
  }

  public GeneratedWorkload withDurations(Duration newWarmUp, Duration newDuration) {
    return new GeneratedWorkload(
        zones, shoppers, merchants, rate, hotRate, hotSendRate, skew, newWarmUp, newDuration, seed);
  }

  @Override
  public Iterator<Payment> iteratePayments(Shard shard) {
    return streamPayments(shard).iterator();
  }

  /** Every shard draws the same sequence, so their union does not depend on the shard count. */
  Stream<Payment> streamPayments(Shard shard) {
    Generator generator = new Generator(this);
    long endNanos = duration.toNanos();
    return Stream.generate(generator::drawPayment)
        .takeWhile(payment -> payment.offsetNanos() < endNanos)
        .filter(payment -> shard.ownsAccount(payment.sender()));
  }

  public static void requireRate(String name, double value, double min, double max) {
    if (!(value >= min && value <= max)) {
      throw new IllegalArgumentException(
          name + " is " + value + ", expected " + min + " to " + max + " a second");
    }
  }

  private static final class Generator {
    private final GeneratedWorkload workload;
    private final SplittableRandom random;

    /** Element {@code i} is the sum of the Zipf weights of the merchants 0 to {@code i}. */
    private final double[] cumulativeWeights;

    private double offsetNanos;
    private long index;

    Generator(GeneratedWorkload workload) {
      this.workload = workload;
      this.random = new SplittableRandom(workload.seed);
      this.offsetNanos = -(double) workload.warmUp.toNanos();
      this.cumulativeWeights = new double[workload.merchants];
      Arrays.setAll(cumulativeWeights, merchant -> StrictMath.pow(merchant + 1, -workload.skew));
      for (int i = 1; i < cumulativeWeights.length; i++) {
        cumulativeWeights[i] += cumulativeWeights[i - 1];
      }
    }

    Payment drawPayment() {
      offsetNanos += random.nextExponential() * 1e9 / workload.rate;
      long amount =
          Math.clamp(Math.round(MEDIAN_AMOUNT * Math.exp(random.nextGaussian())), 1, MAX_AMOUNT);
      int hotMerchant = workload.shoppers;
      double selector = random.nextDouble(workload.rate);
      int sender;
      int recipient;
      if (selector < workload.hotSendRate) {
        sender = hotMerchant;
        recipient = random.nextInt(workload.shoppers);
      } else if (selector < workload.hotSendRate + workload.hotRate) {
        sender = random.nextInt(workload.shoppers);
        recipient = hotMerchant;
      } else {
        recipient = hotMerchant + drawMerchant();
        sender = drawShopper(recipient % workload.zones);
      }
      return Payment.of(index++, (long) offsetNanos, sender, recipient, amount);
    }

    /** With a hot rate, the hot merchant receives exactly that rate and the others the rest. */
    private int drawMerchant() {
      double from = workload.hotRate > 0 && workload.merchants > 1 ? cumulativeWeights[0] : 0;
      double weight = random.nextDouble(from, cumulativeWeights[workload.merchants - 1]);
      int found = Arrays.binarySearch(cumulativeWeights, weight);
      return found >= 0 ? found + 1 : -found - 1;
    }

    private int drawShopper(int merchantZone) {
      int zones = workload.zones;
      int zone =
          zones > 1 && random.nextDouble() < CROSS_ZONE_SHARE
              ? (merchantZone + 1 + random.nextInt(zones - 1)) % zones
              : merchantZone;
      return zone + zones * random.nextInt(Math.ceilDiv(workload.shoppers - zone, zones));
    }
  }
}
