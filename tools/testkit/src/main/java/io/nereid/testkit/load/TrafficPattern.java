package io.nereid.testkit.load;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;

/** Uneven traffic, which replaces a part of the payments of a {@link GeneratedWorkload}. */
public enum TrafficPattern {
  /** Half of the payments go to one merchant, which changes every 2 s. */
  MOVING_MERCHANT,
  /** Half of the payments are within one zone, which changes every 2 s. */
  MOVING_ZONE,
  /** A third of the payments are sent in the first 100 ms of each second. */
  BURSTS,
  /** A sixth of the payments come from one sender, and go to all accounts. */
  HOT_SENDER,
  /** Two thirds of the payments go to one merchant. */
  FAN_IN,
  /** Every second, another merchant sends a thirtieth of the payments at once. */
  FAN_OUT,
  /** Half of the payments go from one zone to one other zone. */
  HOT_LINK,
  /** Half of the payments pass along a ring of 64 accounts. */
  RING,
  /** Each of the others in turn, for 5 s. */
  ALL;

  private static final long SECOND_MICROS = 1_000_000;
  private static final long TURN_MICROS = 5 * SECOND_MICROS;
  private static final int RING_LENGTH = 64;

  /** A busy sender's initial balance then lasts for 200 s at 5,000 payments a second. */
  private static final long SMALL_AMOUNT = 1;

  /** Returns the payments of {@code base}, changed by this pattern after the warm-up. */
  public TraceWorkload applyTo(GeneratedWorkload base) {
    SplittableRandom random = new SplittableRandom(base.seed());
    List<TraceWorkload.Row> rows = new ArrayList<>();
    for (Iterator<Payment> payments = base.iteratePayments(Shard.ALL); payments.hasNext(); ) {
      Payment usual = payments.next();
      TraceWorkload.Row row =
          new TraceWorkload.Row(
              usual.offsetNanos() / 1_000, usual.sender(), usual.recipient(), usual.amount());
      TrafficPattern current =
          this == ALL
              ? values()[Math.floorMod(row.offsetMicros() / TURN_MICROS, values().length - 1)]
              : this;
      TraceWorkload.Row changed =
          row.offsetMicros() >= 0 && random.nextDouble() < current.getShare()
              ? current.change(row, base, random)
              : row;
      rows.add(changed.sender() == changed.recipient() ? row : changed);
    }
    rows.sort(Comparator.comparingLong(TraceWorkload.Row::offsetMicros));
    return new TraceWorkload(rows, base.zones(), base.getAccountCount(), base.getWarmUp());
  }

  private double getShare() {
    return switch (this) {
      case MOVING_MERCHANT, MOVING_ZONE, HOT_LINK, RING -> 1.0 / 2;
      case BURSTS -> 1.0 / 3;
      case HOT_SENDER -> 1.0 / 6;
      case FAN_IN -> 2.0 / 3;
      case FAN_OUT -> 1.0 / 30;
      case ALL -> 0;
    };
  }

  private TraceWorkload.Row change(
      TraceWorkload.Row row, GeneratedWorkload base, SplittableRandom random) {
    long offset = row.offsetMicros();
    int second = (int) (offset / SECOND_MICROS);
    long secondStart = second * SECOND_MICROS;
    int firstMerchant = base.shoppers();
    int lastMerchant = base.getAccountCount() - 1;
    return switch (this) {
      case MOVING_MERCHANT ->
          new TraceWorkload.Row(
              offset, row.sender(), lastMerchant - second / 2 * 7 % base.merchants(), row.amount());
      case MOVING_ZONE ->
          new TraceWorkload.Row(
              offset,
              chooseAccount(base, second / 2 * 7, random),
              chooseAccount(base, second / 2 * 7, random),
              row.amount());
      case BURSTS ->
          new TraceWorkload.Row(
              secondStart + (offset - secondStart) / 10,
              row.sender(),
              row.recipient(),
              row.amount());
      case HOT_SENDER ->
          new TraceWorkload.Row(offset, lastMerchant, random.nextInt(lastMerchant), SMALL_AMOUNT);
      case FAN_IN -> new TraceWorkload.Row(offset, row.sender(), lastMerchant, row.amount());
      case FAN_OUT ->
          new TraceWorkload.Row(
              secondStart, firstMerchant + second % base.merchants(), row.sender(), SMALL_AMOUNT);
      case HOT_LINK ->
          new TraceWorkload.Row(
              offset, chooseAccount(base, 1, random), chooseAccount(base, 2, random), row.amount());
      case ALL -> row;
      case RING -> {
        int length = Math.min(RING_LENGTH, base.getAccountCount());
        int sender = random.nextInt(length);
        yield new TraceWorkload.Row(offset, sender, (sender + 1) % length, SMALL_AMOUNT);
      }
    };
  }

  /** Returns a random account of {@code zone} modulo the zone count, if that zone has one. */
  private static int chooseAccount(GeneratedWorkload base, int zone, SplittableRandom random) {
    int rowCount = Math.max(1, base.getAccountCount() / base.zones());
    return (random.nextInt(rowCount) * base.zones() + zone % base.zones()) % base.getAccountCount();
  }
}
