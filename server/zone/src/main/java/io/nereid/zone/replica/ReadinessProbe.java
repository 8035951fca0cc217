package io.nereid.zone.replica;

import io.nereid.runtime.EventLoop;
import io.nereid.zone.leader.Leader;
import io.nereid.zone.leader.ZoneContext;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks every second that this replica reaches two watchtowers and the ledger. A follower that
 * does tells the leader. A leader that does not hands over, if a follower has told it so.
 */
public final class ReadinessProbe {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Two failed queries, so that one lost message costs no election. */
  private static final long RESIGN_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private final ZoneContext context;
  private final EventLoop loop;
  private final Supplier<@Nullable Replica> currentReplica;
  private final long ledgerTimeoutNanos;
  private long lastHeadNanos;
  private long lastQuorumNanos;
  private long releasedHeight;

  private ReadinessProbe(ZoneContext context, Supplier<@Nullable Replica> currentReplica) {
    this.context = context;
    this.loop = context.env().loop();
    this.currentReplica = currentReplica;
    ledgerTimeoutNanos = PERIOD.plusMillis(2L * context.genesis().blockIntervalMillis()).toNanos();
    lastHeadNanos = loop.nanoTime();
    lastQuorumNanos = lastHeadNanos;
  }

  public static void start(ZoneContext context, Supplier<@Nullable Replica> currentReplica) {
    ReadinessProbe probe = new ReadinessProbe(context, currentReplica);
    context.ledger().followHead(_ -> probe.lastHeadNanos = probe.loop.nanoTime());
    probe.loop.scheduleRepeating(PERIOD, probe::queryWatchtowers);
  }

  private void queryWatchtowers() {
    Replica replica = currentReplica.get();
    if (replica == null || replica.getMachine() == null || !replica.getLog().isCaughtUp()) {
      lastQuorumNanos = loop.nanoTime();
      return;
    }
    context
        .watchtowers()
        .queryRecoveredHeads(
            context.getZone(),
            replica.getGeneration(),
            heads -> reportReadiness(replica, heads != null));
  }

  private void reportReadiness(Replica replica, boolean hasQuorum) {
    long now = loop.nanoTime();
    // An overloaded leader's query can time out while its blocks are still released.
    Leader leader = replica.getLeader();
    long priorHeight = releasedHeight;
    releasedHeight = leader == null ? priorHeight : leader.getReleasedHeight();
    if (hasQuorum || releasedHeight > priorHeight) {
      lastQuorumNanos = now;
    }
    long ledgerOverdueNanos = now - lastHeadNanos - ledgerTimeoutNanos;
    if (replica.hasChainConflict() || context.env().metrics().getHealthChecks().isDisqualified()) {
      replica.getLog().reportUnableToLead();
    } else if (hasQuorum && ledgerOverdueNanos < 0) {
      replica.getLog().reportReadyToLead();
    } else if (Math.max(now - lastQuorumNanos, ledgerOverdueNanos) >= RESIGN_TIMEOUT_NANOS) {
      replica.getLog().reportUnableToLead();
    }
  }
}
