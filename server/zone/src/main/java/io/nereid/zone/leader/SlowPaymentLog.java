package io.nereid.zone.leader;

import io.nereid.peer.api.PaymentTrace;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the id and the stages of one zone's slow payments. Owned by the event loop. */
final class SlowPaymentLog {
  private static final Logger LOG = LoggerFactory.getLogger(SlowPaymentLog.class);

  /** Five times the target for the p99. */
  private static final long THRESHOLD_MICROS = 250_000;

  /** In an overload every payment is slow, and a line for each would add to it. */
  private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final EventLoop loop;
  private long nextLineNanos;
  private long omittedCount;

  SlowPaymentLog(EventLoop loop) {
    this.loop = loop;
    nextLineNanos = loop.nanoTime();
  }

  void recordPayment(SignedTransfer transfer, PaymentTrace trace) {
    if (trace.getTotalMicros() < THRESHOLD_MICROS) {
      return;
    }
    if (loop.nanoTime() - nextLineNanos < 0) {
      omittedCount++;
      return;
    }
    LOG.info(
        "Slow payment {} from zone {} to zone {} took {} ms: {}. Omitted since the last line: {}",
        transfer.id(),
        transfer.terms().sender().zone(),
        transfer.terms().recipient().zone(),
        trace.getTotalMicros() / 1_000,
        trace.formatHeader(),
        omittedCount);
    omittedCount = 0;
    nextLineNanos = loop.nanoTime() + MIN_INTERVAL_NANOS;
  }
}
