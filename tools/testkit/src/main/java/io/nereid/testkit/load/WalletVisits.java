package io.nereid.testkit.load;

import io.nereid.runtime.config.ClientConfig;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Sends each payment as one shopper's {@link Visit}, on a connection of its own. The visits run on
 * their own event loops.
 */
public final class WalletVisits implements AutoCloseable {
  /** A visit connects and reads its channel this long before its scheduled send. */
  public static final Duration LEAD_TIME = Duration.ofMillis(500);

  private final ClientConfig config;
  private final ReferenceClock clock;
  private final VisitObserver observer;
  private final VisitLoops loops;

  public WalletVisits(
      ClientConfig config,
      int maxLoopCount,
      ReferenceClock clock,
      VisitObserver observer,
      Consumer<Throwable> failureHandler) {
    this.config = config;
    this.clock = clock;
    this.observer = observer;
    this.loops = new VisitLoops(maxLoopCount, config.caCertificate(), failureHandler);
  }

  @Override
  public void close() {
    loops.close();
  }

  SubmissionPath createPath(
      LoadContext context, Workload workload, SubmissionPath.Receiver receiver) {
    return new VisitPath(
        context,
        loops,
        clock,
        receiver,
        workload.getLaunchAccounts(),
        observer,
        (member, listener) ->
            new VisitContext(
                member.loop(),
                config,
                member.clientFactory(),
                context.keys(),
                workload.obeysBackpressure(),
                observer,
                listener));
  }
}
