package io.nereid.ledger.queue;

import io.nereid.ledger.LedgerLimits;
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
  private final Contract contract;
  private final long lifetimeBlocks;

  /** Every signature at this height or below is void. */
  private long voidHeight;

  /** The height of each order's last rejection, oldest first. */
  private final SequencedMap<Hash, Long> rejectionHeights = new LinkedHashMap<>();

  public ExpiringOrders(Contract contract, Genesis genesis) {
    this.contract = contract;
    this.voidHeight = contract.getHeight();
    this.lifetimeBlocks =
        Math.max(
            LedgerLimits.MIN_ORDER_LIFETIME_BLOCKS,
            LedgerLimits.MIN_ORDER_LIFETIME_MILLIS / genesis.blockIntervalMillis());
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
    voidHeight = Math.max(voidHeight, height - lifetimeBlocks);
    while (!rejectionHeights.isEmpty() && rejectionHeights.firstEntry().getValue() <= voidHeight) {
      rejectionHeights.pollFirstEntry();
    }
    boolean isVoid = order.signedAt() <= rejectionHeights.getOrDefault(order.orderId(), voidHeight);
    ClaimResult result = (isVoid ? lookup : offer).get();
    // The rejection of a void signature is final too, so it voids the later ones.
    if (result.status() == ClaimResult.Status.REJECTED) {
      rejectionHeights.putLast(order.orderId(), height);
      if (rejectionHeights.size() > LedgerLimits.MAX_ORDER_REJECTIONS) {
        voidHeight = rejectionHeights.pollFirstEntry().getValue();
      }
    }
    return result;
  }
}
