package io.nereid.testkit.simulation;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.Cancellable;
import io.nereid.testkit.check.ReadStart;
import io.nereid.testkit.check.probe.ProbeContext;
import io.nereid.testkit.check.probe.StreamProbe;
import java.time.Duration;

/** P4: the streams that were open through every fault deliver the whole of their chains. */
final class StreamMonitor {
  /** A client gives up a silent connection after two keep-alive periods. */
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final RunContext context;
  private final Address channel;
  private final StreamProbe probe;
  private final Cancellable feeds;

  /** Opens both streams of {@code channel}. */
  StreamMonitor(RunContext context, ProbeContext probes, Address channel) {
    this.context = context;
    this.channel = channel;
    this.probe = new StreamProbe(probes);
    this.feeds = probe.start(channel);
  }

  void checkProgress(LedgerHead head) {
    ReadStart known = context.checker().beginRead(channel);
    if (!head.getZone(channel.zone()).isSealed()
        && !context.getSimulation().tryRunUntil(() -> probe.hasReached(known), TIMEOUT)) {
      context.reportViolation("P4", "StreamProgress", "the streams have not reached " + known);
    }
  }

  void finish() {
    feeds.cancel();
    context.coverage().add("read.stream_elements", probe.getElementCount());
  }
}
