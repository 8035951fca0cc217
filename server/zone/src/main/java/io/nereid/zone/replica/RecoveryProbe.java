package io.nereid.zone.replica;

import io.nereid.zone.ZoneLimits;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.state.ZoneStateMachine;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends, one peer zone at a time, the query with which a new leader recovers a link. A failover
 * then finds that zone's watchtowers connected and the code loaded on both sides
 * (journal/tail-latency.md).
 */
public final class RecoveryProbe {
  /**
   * No link reaches this sequence, so the reply is empty. One reply with segments loads their code.
   * More would fill the watchtowers' block caches on a busy link (journal/payment-cost.md).
   */
  private static final long UNUSED_LINK_SEQUENCE = 1L << 62;

  private final ZoneContext context;
  private final Supplier<@Nullable Replica> currentReplica;
  private int zone;
  private boolean hasFetchedSegments;

  private RecoveryProbe(ZoneContext context, Supplier<@Nullable Replica> currentReplica) {
    this.context = context;
    this.currentReplica = currentReplica;
  }

  public static void start(ZoneContext context, Supplier<@Nullable Replica> currentReplica) {
    RecoveryProbe probe = new RecoveryProbe(context, currentReplica);
    context.env().loop().scheduleRepeating(ZoneLimits.RECOVERY_PROBE_PERIOD, probe::queryNextZone);
  }

  private void queryNextZone() {
    Replica replica = currentReplica.get();
    ZoneStateMachine machine = replica == null ? null : replica.getMachine();
    // A replica that lags would fetch segments that its log is about to bring.
    if (replica == null || machine == null || !replica.getLog().isCaughtUp()) {
      return;
    }
    if (zone != context.getZone()) {
      long fromSequence =
          hasFetchedSegments
              ? UNUSED_LINK_SEQUENCE
              : machine.getState().getLink(zone).receivedCount() + 1;
      context
          .watchtowers()
          .queryDebitSegments(
              zone,
              context.getZone(),
              fromSequence,
              segments -> hasFetchedSegments |= segments != null && !segments.isEmpty());
    }
    zone = (zone + 1) % context.getZoneCount();
  }
}
