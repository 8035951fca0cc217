package io.nereid.client.wallet;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.Address;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A payer's draws compete for one sequence, so each waits for the earlier ones. Owned by the event
 * loop.
 */
final class DrawQueue {
  static final int MAX_OPEN_CALLS = 8_192;

  private final Map<Address, CompletableFuture<?>> lastCallsByPayer = new HashMap<>();
  private int openCallCount;

  CompletableFuture<PaymentResult> addCall(Address payer, DrawCall call) {
    if (openCallCount >= MAX_OPEN_CALLS) {
      throw new ApiException(
          ErrorCode.OVERLOADED, MAX_OPEN_CALLS + " draws are in progress, which is the limit");
    }
    CompletableFuture<?> turn = waitForCalls(payer);
    CompletableFuture<PaymentResult> result = call.drawPayment(turn);
    CompletableFuture<?> end = CompletableFuture.allOf(turn, result).exceptionally(unused -> null);
    openCallCount++;
    lastCallsByPayer.put(payer, end);
    var unused =
        end.thenRun(
            () -> {
              openCallCount--;
              lastCallsByPayer.remove(payer, end);
            });
    // A caller's cancellation must not end the turn while the call runs.
    return result.copy();
  }

  /** Completes once the calls so far for {@code payer} have ended. */
  CompletableFuture<?> waitForCalls(Address payer) {
    return lastCallsByPayer.getOrDefault(payer, CompletableFuture.completedFuture(null));
  }
}
