package io.nereid.client.rpc;

import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.ledger.Claim;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Submits one order, with a new signature whenever the last has expired. Nobody can replay it after
 * a rejection. Owned by the event loop.
 */
public final class ExpiringOrder {
  private final LedgerHttpClient ledger;
  private final LongFunction<Claim.Expiring> signer;
  private Claim.@Nullable Expiring claim;

  /** {@code signer} signs the order at a ledger height. */
  public ExpiringOrder(LedgerHttpClient ledger, LongFunction<Claim.Expiring> signer) {
    this.ledger = ledger;
    this.signer = signer;
  }

  /** Also makes the first signature, at the {@code height} of a head that the caller has read. */
  public ExpiringOrder(LedgerHttpClient ledger, LongFunction<Claim.Expiring> signer, long height) {
    this(ledger, signer);
    this.claim = signer.apply(height);
  }

  /** Like {@link LedgerHttpClient#submit}. Repeat it until the result is {@code DONE}. */
  public CompletableFuture<ClaimResult> submit(Duration timeout) {
    CompletableFuture<Claim.Expiring> signed =
        claim != null
            ? CompletableFuture.completedFuture(claim)
            : ledger.getHead(timeout).thenApply(head -> claim = signer.apply(head.getHeight()));
    return signed
        .thenCompose(current -> ledger.submit(current, timeout))
        .thenApply(
            result -> {
              if (result.status() == ClaimResult.Status.EXPIRED) {
                claim = null;
              }
              return result;
            });
  }
}
