package io.nereid.zone.api;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.http.Responses;
import io.nereid.zone.replica.GroupContext;
import io.nereid.zone.replica.GroupReplica;
import io.nereid.zone.replica.Replica;
import io.nereid.zone.replica.ReplicaKey;
import io.nereid.zone.replica.ZoneKeys;
import io.nereid.zone.state.ZoneStateMachine;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Lets the operator check a move before it starts, and follow it. */
public final class MoveApi {
  private MoveApi() {}

  public static void addRoute(
      GroupContext group, ZoneKeys keys, Supplier<GroupReplica> currentReplica) {
    group
        .env()
        .router()
        .addRoute(
            "GET",
            "/v1/moves/{zone}",
            (exchange, path) -> {
              int zone =
                  (int)
                      Ranges.parse("zone", path.getFirst(), 0, group.topology().getZoneCount() - 1);
              String generation = exchange.getRequest().query().getOrDefault("generation", "0");
              ReplicaKey key =
                  findReadableKey(
                      keys,
                      zone,
                      (int) Ranges.parse("generation", generation, 0, Integer.MAX_VALUE));
              Responses.sendJson(exchange, getStatus(group, currentReplica.get(), zone, key));
            });
  }

  /** A key that was copied with the wrong owner, or in part, must not halt a running group. */
  private static @Nullable ReplicaKey findReadableKey(ZoneKeys keys, int zone, int generation) {
    try {
      return keys.findKey(zone, generation);
    } catch (UncheckedIOException | MalformedException e) {
      LoggerFactory.getLogger(MoveApi.class)
          .warn("Cannot read the key of zone {}: {}", zone, e.getMessage());
      return null;
    }
  }

  private static MoveStatus getStatus(
      GroupContext group, GroupReplica log, int zone, @Nullable ReplicaKey key) {
    Replica replica = log.findZone(zone);
    ZoneStateMachine machine = replica == null ? null : replica.getMachine();
    boolean isUsable =
        key != null && key.isMoved() && key.logGeneration() == log.getLogGeneration();
    return new MoveStatus(
        log.getLog().isCaughtUp(),
        log.getRulesVersion(),
        group.topology().getWatchtowers(zone),
        key != null && isUsable ? key.signingKey().getPublicKey() : null,
        replica == null ? 0 : replica.getMoveNumber(),
        replica == null ? null : replica.describeMovePhase(),
        replica != null && replica.getLeader() != null,
        machine == null ? 0 : machine.getState().getEntryCount(),
        log.isBackfilled(zone));
  }
}
