package io.nereid.zone.leader;

import io.nereid.peer.api.PaymentTrace;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.ZoneLimits;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the id and the stages of one zone's slow payments. Owned by the event loop. */
final class SlowPaymentLog {
  private static final Logger LOG = LoggerFactory.getLogger(SlowPaymentLog.class);

  private final EventLoop loop;
  private long nextLineNanos;
  private long omittedCount;

  SlowPaymentLog(EventLoop loop) {
    this.loop = loop;
    nextLineNanos = loop.nanoTime();
  }

  void recordPayment(SignedTransfer transfer, PaymentTrace trace) {
    if (trace.getTotalMicros() < ZoneLimits.SLOW_PAYMENT_MICROS) {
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
    nextLineNanos = loop.nanoTime() + ZoneLimits.MIN_SLOW_PAYMENT_LOG_INTERVAL_NANOS;
  }
}
