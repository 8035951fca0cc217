package io.nereid.testkit.load;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.netty.NettyHttpClient;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the visits of one loop share.
 *
 * @param obeysBackpressure whether a shopper who cannot read the channel leaves without paying
 */
record VisitContext(
    SharedLoop loop,
    ClientConfig config,
    Supplier<NettyHttpClient> clientFactory,
    AccountKeys keys,
    boolean obeysBackpressure,
    VisitObserver observer,
    Listener listener) {
  /** A start waits for a multiple of this, so that handshakes run back to back on warm caches. */
  private static final long START_TICK_NANOS = Duration.ofMillis(10).toNanos();

  /** Receives the events of the visits, on their loop. A time is a {@code nanoTime}. */
  interface Listener {
    /** {@code timing} is null unless the outcome, verified at {@code time}, is final. */
    void onOutcome(Attempt attempt, Outcome outcome, long time, @Nullable VisitTiming timing);

    void onUnsigned(Attempt attempt, String reason);

    void onWalletReceipt(Payment payment, Receipt receipt, long time);

    void onWalletAbandonment(Payment payment, String reason);

    void onViolation(String description);

    void onClose();
  }

  /** Runs {@code connect} {@link WalletVisits#LEAD_TIME} before {@code sendTime}. */
  void scheduleStart(long sendTime, Runnable connect) {
    long startTime = sendTime - WalletVisits.LEAD_TIME.toNanos();
    loop.runAt(
        Math.ceilDiv(startTime, START_TICK_NANOS) * START_TICK_NANOS,
        () -> loop.executeWhenIdle(connect));
  }
}
