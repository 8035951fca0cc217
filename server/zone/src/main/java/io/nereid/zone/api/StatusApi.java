package io.nereid.zone.api;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReplicaStatus;
import io.nereid.protocol.core.Int128;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.leader.Leader;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.replica.Replica;
import io.nereid.zone.state.ChainHead;
import io.nereid.zone.state.ZoneState;
import io.nereid.zone.state.ZoneStateMachine;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The routes, gauges and health checks that describe a replica. They need no authorization. Owned
 * by the replica's event loop.
 */
final class StatusApi {
  private final ZoneContext context;
  private final Supplier<@Nullable Replica> currentReplica;

  StatusApi(ZoneContext context, Supplier<@Nullable Replica> currentReplica) {
    this.context = context;
    this.currentReplica = currentReplica;
  }

  void addRoutes() {
    Router router = context.env().router();
    router.addRoute(
        "GET", "/v1/status", (exchange, _) -> Responses.sendJson(exchange, getStatus()));
    router.addRoute(
        "GET",
        "/v1/ready",
        (exchange, _) -> {
          ReplicaStatus status = getStatus();
          if (!status.caughtUp() || status.leaderUrl() == null) {
            throw new ApiException(
                ErrorCode.UNAVAILABLE, status.node() + " has not caught up with a leader");
          }
          Responses.sendJson(exchange, status);
        });

    registerLeaderCheck(HealthCheck.TRANSFER_OVERDUE, Leader::findOverdueTransfers);
    registerLeaderCheck(HealthCheck.LINK_DOWN, Leader::findSilentLinks);
    registerCheck(HealthCheck.RELEASE_STALLED, Replica::findStalledRelease);
    addGauge(
        "nereid_zone_serving",
        "1 if this replica leads and serves clients.",
        status -> status.leader() ? 1 : 0);
    addGauge(
        "nereid_zone_caught_up",
        "1 once this replica has caught up.",
        status -> status.caughtUp() ? 1 : 0);
    addGauge("nereid_zone_height", "The last applied block.", ReplicaStatus::height);
    addGauge(
        "nereid_zone_released_height",
        "The last block known to be released.",
        ReplicaStatus::releasedHeight);
    addGauge(
        "nereid_zone_ledger_height",
        "The last consumed ledger block.",
        ReplicaStatus::ledgerHeight);
    addGauge("nereid_zone_channels", "Open channels.", ReplicaStatus::channelCount);
    addGauge(
        "nereid_zone_pending_transfers",
        "Debits without a logged countersignature.",
        ReplicaStatus::pendingTransfers);
    addGauge(
        "nereid_zone_key_generation",
        "The generation of the signing key.",
        ReplicaStatus::generation);
    addGauge(
        "nereid_zone_oldest_pending_seconds",
        "On a leader, a lower bound on the age of the oldest pending transfer to an unsealed zone.",
        status -> status.leader() ? context.metrics().getOldestPendingAge().toSeconds() : 0);
    Metrics metrics = context.env().metrics();
    metrics.registerGauge(
        "nereid_zone_max_channels",
        "The channel count from which payments to new addresses are refused.",
        context.options()::maxChannels);
    metrics.registerGauge(
        "nereid_zone_links_down",
        "Peer zones that this leader cannot reach, or that are sealed.",
        this::countDownLinks);
    metrics.registerGauge(
        "nereid_zone_unsettled_outflow",
        "The part of the net debit cap that is in use, in minor units.",
        this::getUnsettledOutflow);
  }

  private long countDownLinks() {
    Replica replica = currentReplica.get();
    Leader leader = replica == null ? null : replica.getLeader();
    return leader == null ? 0 : leader.countDownLinks();
  }

  private long getUnsettledOutflow() {
    Replica replica = currentReplica.get();
    ZoneStateMachine machine = replica == null ? null : replica.getMachine();
    return machine == null ? 0 : machine.getState().getUnsettledOutflow().toLongSaturated();
  }

  private void addGauge(String name, String help, ToLongFunction<ReplicaStatus> value) {
    context
        .env()
        .metrics()
        .registerGaugeWhile(this::isExported, name, help, () -> value.applyAsLong(getStatus()));
  }

  /** A group reports a zone that has moved, or is moving, only while it has the state. */
  private boolean isExported() {
    Replica replica = currentReplica.get();
    return (replica != null && replica.getMachine() != null)
        || context
            .getNewestTopology()
            .listServingGroups(context.getZone())
            .equals(List.of(context.routes().getFirstZone()));
  }

  private ReplicaStatus getStatus() {
    String node = context.env().network().getLocalNode().toString();
    Replica replica = currentReplica.get();
    ZoneStateMachine machine = replica == null ? null : replica.getMachine();
    if (replica == null || machine == null) {
      return new ReplicaStatus(
          node,
          context.getZone(),
          replica == null ? 0 : replica.getGeneration(),
          false,
          null,
          false,
          0,
          0,
          0,
          0,
          0,
          0,
          0,
          0,
          Int128.ZERO,
          null,
          null,
          null,
          null);
    }
    ZoneState state = machine.getState();
    ChainHead head = state.getHead();
    Leader leader = replica.getLeader();
    NodeId logLeader = replica.findLogLeader();
    return new ReplicaStatus(
        node,
        context.getZone(),
        replica.getGeneration(),
        leader != null,
        logLeader == null ? null : context.env().network().getUrl(logLeader, context.topology()),
        replica.getLog().isCaughtUp(),
        head.height(),
        leader != null ? leader.getReleasedHeight() : machine.getReleasedHeight(),
        head.epoch(),
        head.ledgerHeight(),
        head.time(),
        state.getChannelCount(),
        state.getDebitCount(),
        IntStream.range(0, context.getZoneCount()).mapToLong(state::getPendingCount).sum(),
        state.getBooks().titlesTotal(),
        replica.getLog().countReportingPeers(),
        leader == null
            ? null
            : leader.listQuorumWatchtowers().stream().map(NodeId::toString).toList(),
        context.routes().listSilentReplicas().stream().map(NodeId::toString).toList(),
        context.clients().countHeardGateways(ZoneLimits.MAX_ROUTE_SILENCE));
  }

  private void registerLeaderCheck(
      HealthCheck check, Function<Leader, @Nullable String> findFailure) {
    registerCheck(
        check,
        replica -> {
          Leader leader = replica.getLeader();
          return leader == null ? null : findFailure.apply(leader);
        });
  }

  private void registerCheck(HealthCheck check, Function<Replica, @Nullable String> findFailure) {
    context
        .env()
        .metrics()
        .registerHealthCheck(
            check,
            () -> {
              Replica replica = currentReplica.get();
              return replica == null ? null : findFailure.apply(replica);
            },
            "zone",
            Integer.toString(context.getZone()));
  }
}
