package io.nereid.watchtower.audit;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.audit.AuditTopics.AttestedResponse;
import io.nereid.watchtower.audit.AuditTopics.Request;
import io.nereid.watchtower.audit.AuditTopics.RequestedZone;
import io.nereid.watchtower.audit.AuditTopics.Response;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Asks the watchtowers of zones for reports, and answers theirs. Owned by the event loop. */
final class ReportExchange {
  private final Environment env;
  private final Topology topology;
  private final ReportSource source;
  private final LongSupplier getLatestEpoch;
  private final Map<Long, BiConsumer<NodeId, AttestedResponse>> receivers = new HashMap<>();
  private final Map<Integer, KnownBooks> knownBooks = new HashMap<>();
  private int openReadCount;

  /** Since the last response of another watchtower. */
  private int unansweredRequestCount;

  /** {@code getLatestEpoch} returns the last epoch that the ledger has closed. */
  ReportExchange(
      Environment env, Topology topology, ReportSource source, LongSupplier getLatestEpoch) {
    this.getLatestEpoch = getLatestEpoch;
    this.env = env;
    this.topology = topology;
    this.source = source;
    env.network()
        .subscribe(
            AuditTopics.REQUESTS,
            (sender, request) -> {
              if (sender.role() == NodeId.Role.WATCHTOWER) {
                answerRequest(request, it -> sendResponse(sender, it));
              }
            });
    env.network().subscribe(AuditTopics.RESPONSES, this::receiveResponse);
  }

  /** Asks every watchtower of {@code zones} once, and passes on responses until cancelled. */
  Cancellable requestReports(
      long epoch, List<Integer> zones, BiConsumer<NodeId, AttestedResponse> receiver) {
    long requestId = env.loop().getRandom().nextLong(Long.MAX_VALUE);
    Map<Integer, KnownBooks> namedBooks = Map.copyOf(knownBooks);
    receivers.put(
        requestId,
        (sender, attested) -> {
          int zone = attested.response().zone();
          ZoneReport report =
              namedBooks
                  .getOrDefault(zone, KnownBooks.NONE)
                  .restoreBooks(attested.response().report());
          knownBooks.put(zone, knownBooks.getOrDefault(zone, KnownBooks.NONE).updateFrom(report));
          receiver.accept(
              sender, new AttestedResponse(new Response(requestId, zone, report), attested.head()));
        });
    unansweredRequestCount++;
    Map<NodeId, List<RequestedZone>> zonesByWatchtower = new LinkedHashMap<>();
    for (int zone : zones) {
      for (NodeId watchtower : topology.getWatchtowers(zone)) {
        zonesByWatchtower
            .computeIfAbsent(watchtower, _ -> new ArrayList<>())
            .add(new RequestedZone(zone, namedBooks.getOrDefault(zone, KnownBooks.NONE).hash()));
      }
    }
    zonesByWatchtower.forEach(
        (watchtower, assignedZones) -> {
          Request request = new Request(requestId, epoch, assignedZones);
          if (watchtower.equals(env.network().getLocalNode())) {
            env.loop().execute(() -> answerRequest(request, it -> receiveResponse(watchtower, it)));
          } else {
            env.network().send(watchtower, AuditTopics.REQUESTS, request);
          }
        });
    return () -> receivers.remove(requestId);
  }

  /** Returns whether no other watchtower has answered the last requests. */
  boolean isIsolated() {
    return unansweredRequestCount > WatchtowerLimits.MAX_UNANSWERED_REPORT_REQUESTS;
  }

  private void answerRequest(Request request, Consumer<AttestedResponse> sender) {
    for (RequestedZone requested : request.zones()) {
      int zone = requested.zone();
      if (source.hasZone(zone) && openReadCount < WatchtowerLimits.MAX_OPEN_REPORT_READS) {
        openReadCount++;
        source.readAttestedReport(
            zone,
            request.epoch(),
            getLatestEpoch,
            (report, head) -> {
              openReadCount--;
              sender.accept(
                  new AttestedResponse(
                      new Response(
                          request.requestId(),
                          zone,
                          KnownBooks.omitBooks(report, requested.knownBooksHash())),
                      head));
            });
      }
    }
  }

  private void sendResponse(NodeId peer, AttestedResponse attested) {
    env.network().send(peer, AuditTopics.RESPONSES, attested);
  }

  private void receiveResponse(NodeId sender, AttestedResponse attested) {
    if (!sender.equals(env.network().getLocalNode())) {
      unansweredRequestCount = 0;
    }
    Response response = attested.response();
    BiConsumer<NodeId, AttestedResponse> receiver = receivers.get(response.requestId());
    if (receiver != null
        && response.zone() < topology.zoneWatchtowers().size()
        && topology.getWatchtowers(response.zone()).contains(sender)) {
      receiver.accept(sender, attested);
    }
  }
}
