package io.nereid.client.rpc;

import io.nereid.client.ZoneSealedException;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Backports;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.WatchtowerSlot;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Tells a sealed zone from one that is only silent. It asks the ledger only once a zone has kept a
 * caller waiting. Owned by the event loop.
 */
public final class SealMonitor {
  /** How long the ledger's answer is used. */
  public static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  /** Outlasts a first request at 700 ms, since a ledger head of 48 zones has 47 KB. */
  private static final Duration MAX_SILENCE = Duration.ofSeconds(3);

  /** A longer call has a check after its gateway has reported a silent zone, which takes 4 s. */
  private static final Duration GATEWAY_REPORT_TIME = Duration.ofSeconds(7);

  private static final Duration MAX_GATEWAY_SILENCE = Duration.ofMinutes(1);

  private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(4);

  private final EventLoop loop;
  private final LedgerHttpClient ledger;
  private final RefreshingVerifier verifier;
  private CompletableFuture<?> headRead = CompletableFuture.completedFuture(null);
  private Deadline headExpiry;

  SealMonitor(EventLoop loop, LedgerHttpClient ledger, RefreshingVerifier verifier) {
    this.loop = loop;
    this.ledger = ledger;
    this.verifier = verifier;
    this.headExpiry = Deadline.after(loop, Duration.ZERO);
  }

  /** Returns whether a ledger head that this client has read shows the seal. */
  public boolean isSealed(int zone) {
    return verifier.findHead().filter(head -> head.isSealed(zone)).isPresent();
  }

  /** Like {@link #isSealed}, after asking the ledger. Without an answer, the result is false. */
  public CompletableFuture<Boolean> checkSeal(int zone, Duration timeout) {
    return checkHead(head -> head.isSealed(zone), timeout);
  }

  /** Like {@link #checkSeal}, for the books' freeze, which decides where the zone's chains end. */
  public CompletableFuture<Boolean> checkFreeze(int zone, Duration timeout) {
    return checkHead(head -> head.isSealed(zone) && head.getDisputes(zone).isFrozen(), timeout);
  }

  /**
   * Like {@link #checkSeal}, for the loss of a sealed zone's watchtowers: the fallback has begun,
   * or the operator has declared all of them lost. Their silence alone proves no loss.
   */
  public CompletableFuture<Boolean> checkLoss(int zone, Duration timeout) {
    return checkHead(
        head ->
            head.isSealed(zone)
                && (head.getDisputes(zone).isInFallback()
                    || head.getDisputes(zone).slots().stream().allMatch(WatchtowerSlot::lost)),
        timeout);
  }

  /**
   * Returns whether the ledger has approved the exit of {@code channel}, which ends its chain.
   * Without an answer, the result is false. A seal starts the challenge window too, but ends no
   * chain.
   */
  public CompletableFuture<Boolean> checkApproval(Address channel, Duration timeout) {
    Deadline deadline = Deadline.after(loop, timeout);
    return ledger
        .findExit(channel, timeout)
        .thenCompose(
            exit ->
                switch (exit.map(ExitView::phase).orElse(ExitView.Phase.QUEUED)) {
                  case DUE, PAID -> CompletableFuture.completedFuture(true);
                  case CHALLENGE_WINDOW ->
                      ledger
                          .getCurrentHead(deadline.getRemaining())
                          .thenApply(head -> !head.isSealed(channel.zone()));
                  case QUEUED, AWAITING_ACKNOWLEDGEMENT, AWAITING_ATTESTATION ->
                      CompletableFuture.completedFuture(false);
                })
        .exceptionally(unused -> false);
  }

  private CompletableFuture<Boolean> checkHead(Predicate<LedgerHead> condition, Duration timeout) {
    BooleanSupplier holds = () -> verifier.findHead().filter(condition).isPresent();
    if (holds.getAsBoolean()) {
      return CompletableFuture.completedFuture(true);
    }
    if (headRead.isDone() && headExpiry.isExpired()) {
      headExpiry = Deadline.after(loop, CHECK_INTERVAL);
      headRead = ledger.getHead(LEDGER_TIMEOUT);
    }
    return Futures.limitWait(loop, headRead, timeout)
        .handle((unused, ignored) -> holds.getAsBoolean());
  }

  /** Returns the result of {@code call} to {@code zone}, or fails with ZoneSealedException. */
  <T> CompletableFuture<T> guardCall(
      int zone, ServerSelector servers, Duration timeout, Supplier<CompletableFuture<T>> call) {
    if (isSealed(zone)) {
      return CompletableFuture.failedFuture(new ZoneSealedException(zone));
    }
    CompletableFuture<T> result = call.get();
    Duration period =
        Duration.ofMillis(Backports.clamp(timeout.toMillis() / 2, 1, MAX_SILENCE.toMillis()));
    // If every client of an overloaded gateway read the head, the overload would never end.
    Deadline gatewayDeadline =
        Deadline.after(
            loop, timeout.compareTo(GATEWAY_REPORT_TIME) > 0 ? MAX_GATEWAY_SILENCE : Duration.ZERO);
    Cancellable timer =
        loop.scheduleRepeating(
            period,
            () -> {
              if (servers.isSilenceSignificant() || gatewayDeadline.isExpired()) {
                failIfSealed(zone, result);
              }
            });
    return result.whenComplete((unused, ignored) -> timer.cancel());
  }

  private void failIfSealed(int zone, CompletableFuture<?> result) {
    Futures.observe(
        loop,
        checkSeal(zone, LEDGER_TIMEOUT),
        isSealed -> {
          if (isSealed) {
            result.completeExceptionally(new ZoneSealedException(zone));
          }
        },
        unused -> {});
  }
}
