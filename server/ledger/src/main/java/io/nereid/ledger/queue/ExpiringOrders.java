package io.nereid.ledger.queue;

import io.nereid.ledger.contract.Contract;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.DatedOrder;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;

/**
 * Makes the rejection of an order final. It voids every signature of that order so far, which need
 * only be remembered until they expire. A restart voids all signatures, so nothing is stored. The
 * thread that owns the contract owns it.
 */
public final class ExpiringOrders {
  private static final int MIN_LIFETIME_BLOCKS = 10;
  private static final int MIN_LIFETIME_MILLIS = 60_000;

  /** About 10 MB. Beyond it an order that would be rejected is told to retry. */
  private static final int MAX_REJECTIONS = 100_000;

  private final Contract contract;
  private final long startHeight;
  private final long lifetimeBlocks;

  /** The height of each order's last rejection, oldest first. */
  private final SequencedMap<Hash, Long> rejectionHeights = new LinkedHashMap<>();

  public ExpiringOrders(Contract contract, Genesis genesis) {
    this.contract = contract;
    this.startHeight = contract.getHeight();
    this.lifetimeBlocks =
        Math.max(MIN_LIFETIME_BLOCKS, MIN_LIFETIME_MILLIS / genesis.blockIntervalMillis());
  }

  /**
   * Answers an {@code order} whose signature is valid, once the contract's state is durable.
   *
   * @param offer queues it if possible
   * @param lookup returns its result without queueing it
   */
  public ClaimResult admit(
      DatedOrder order, Supplier<ClaimResult> offer, Supplier<ClaimResult> lookup) {
    long height = contract.getHeight();
    if (order.signedAt() > height) {
      return new ClaimResult(
          ClaimResult.Status.QUEUE_FULL,
          "signed_at is %d, but the newest block is %d".formatted(order.signedAt(), height));
    }
    long voidHeight = Math.max(startHeight, height - lifetimeBlocks);
    while (!rejectionHeights.isEmpty() && rejectionHeights.firstEntry().getValue() <= voidHeight) {
      rejectionHeights.pollFirstEntry();
    }
    if (order.signedAt() <= rejectionHeights.getOrDefault(order.orderId(), voidHeight)) {
      return lookup.get();
    }
    ClaimResult result = offer.get();
    if (result.status() == ClaimResult.Status.REJECTED) {
      if (rejectionHeights.size() >= MAX_REJECTIONS) {
        return new ClaimResult(ClaimResult.Status.QUEUE_FULL, result.message());
      }
      rejectionHeights.putLast(order.orderId(), height);
    }
    return result;
  }
}
