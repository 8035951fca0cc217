package io.nereid.runtime.health;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.config.ZoneMove;
import io.nereid.runtime.http.HandshakeException;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.net.NodeId;
import java.security.cert.CertificateExpiredException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Asks the nodes in parallel, and judges them by {@link HealthRules}. Owned by the event loop. */
public final class HealthProbe {
  private record Answer<T>(@Nullable T body, @Nullable String error, boolean isUnknownRoute) {}

  /**
   * A watchtower is often a few blocks behind, and a new leader needs connections: both get 5 s.
   */
  private static final int MAX_RETRY_COUNT = 20;

  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  /** Each silent ping takes 500 ms, so a route gets 5 s too. */
  private static final int MAX_PING_COUNT = 7;

  /** Above the request timeouts of the callers, since a slow answer looks like a slow clock. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(15);

  private final EventLoop loop;
  private final HttpClient http;
  private final Topology topology;
  private final HealthRules rules;
  private final Duration timeout;

  /** The time in each node's last report minus the local monotonic time, in milliseconds. */
  private final Map<NodeId, Long> clockOffsets = new HashMap<>();

  /** Creates a probe that waits {@code timeout} for each request. */
  public HealthProbe(
      EventLoop loop, HttpClient http, Genesis genesis, Topology topology, Duration timeout) {
    this.loop = loop;
    this.http = http;
    this.topology = topology;
    this.rules = new HealthRules(genesis, topology);
    this.timeout = timeout;
  }

  /** Assesses the whole network. A node that does not answer is a problem, not a failure. */
  public CompletableFuture<NetworkHealth> assessNetwork() {
    return fetchLedgerHead()
        .thenCompose(
            head ->
                combineAll(topology.listNames().stream().map(this::fetchStatus).toList())
                    .thenCompose(nodes -> assessNodes(head.body, nodes)));
  }

  /** Completes with the first head of any copy, or without one once all have failed. */
  private CompletableFuture<Answer<LedgerHead>> fetchLedgerHead() {
    CompletableFuture<Answer<LedgerHead>> first = new CompletableFuture<>();
    var answers =
        topology.listNames(NodeId.Role.LEDGER).stream()
            .map(
                copy ->
                    fetchJson(copy, "/v1/ledger/head", LedgerHead.class)
                        .thenApply(answer -> answer.body != null && first.complete(answer)))
            .toList();
    var _ = combineAll(answers).thenRun(() -> first.complete(new Answer<>(null, null, false)));
    return first;
  }

  public CompletableFuture<NodeStatus> fetchStatus(NodeId node) {
    String url = topology.getNode(node).url();
    return fetchJson(node, "/v1/status", JsonNode.class)
        .thenCompose(status -> preferSource(node, status))
        .thenCompose(
            status ->
                status.body == null
                    ? CompletableFuture.completedFuture(
                        new NodeStatus(node, url, null, null, status.error))
                    : fetchJson(node, "/v1/node", NodeReport.class)
                        .thenApply(report -> addReport(node, status.body, report)));
  }

  /** Until the target of a move has the zone, the source's replica reports in its place. */
  private CompletableFuture<Answer<JsonNode>> preferSource(NodeId node, Answer<JsonNode> target) {
    ZoneMove move = node.role() == NodeId.Role.ZONE ? topology.findMove(node.zone()) : null;
    if (move == null || target.body == null || target.body.path("caught_up").asBoolean(true)) {
      return CompletableFuture.completedFuture(target);
    }
    String url =
        topology.getZoneUrl(NodeId.ofReplica(move.sourceGroup(), node.index()), node.zone());
    return fetchJson(url, null, "/v1/status", JsonNode.class)
        .thenApply(source -> source.body == null ? target : source);
  }

  private NodeStatus addReport(NodeId node, JsonNode status, Answer<NodeReport> report) {
    if (report.body != null) {
      clockOffsets.put(node, report.body.time() - TimeUnit.NANOSECONDS.toMillis(loop.nanoTime()));
    }
    // The first release lacks the route.
    String error = report.isUnknownRoute ? null : report.error;
    return new NodeStatus(node, topology.getNode(node).url(), status, report.body, error);
  }

  private CompletableFuture<NetworkHealth> assessNodes(
      @Nullable LedgerHead head, List<NodeStatus> nodes) {
    Map<Integer, Long> heights = HealthRules.findReleasedHeights(head, nodes);
    return waitForSuspects(head, nodes, heights, 0)
        .thenApply(latest -> rules.assess(head, latest, heights, listClockWarnings(latest)))
        .thenCompose(this::checkRoutes);
  }

  /** Runs only if all else passes: a node that is down or restarting would explain any silence. */
  private CompletableFuture<NetworkHealth> checkRoutes(NetworkHealth health) {
    if (!health.isHealthy() || HealthRules.isReassigning(health.nodes())) {
      return CompletableFuture.completedFuture(health);
    }
    return combineAll(
            Stream.of(NodeId.Role.GATEWAY, NodeId.Role.WATCHTOWER)
                .flatMap(role -> topology.listNames(role).stream())
                .map(node -> findBrokenRoutes(node, MAX_PING_COUNT))
                .toList())
        .thenApply(
            problems ->
                new NetworkHealth(
                    problems.stream().flatMap(Optional::stream).toList(),
                    health.warnings(),
                    health.sealedZones(),
                    health.nodes()));
  }

  private CompletableFuture<Optional<Problem>> findBrokenRoutes(NodeId node, int remainingCount) {
    return fetchJson(node, SilentRoutes.PATH, SilentRoutes.class)
        .thenCompose(
            answer -> {
              List<NodeId> silent =
                  answer.body == null
                      ? List.of()
                      : answer.body.watchtowers().stream()
                          .filter(topology.listNames()::contains)
                          .toList();
              // An earlier release lacks the route.
              boolean hasFailed = answer.body == null && !answer.isUnknownRoute;
              if (silent.isEmpty() && !hasFailed) {
                return CompletableFuture.completedFuture(Optional.empty());
              } else if (remainingCount == 1 && hasFailed) {
                String message = "GET " + SilentRoutes.PATH + " failed: " + answer.error;
                return CompletableFuture.completedFuture(
                    Optional.of(new Problem(node, null, "health_unknown", false, message)));
              } else if (remainingCount == 1) {
                // Not disqualifying, since the leaders still count every watchtower.
                String message =
                    "has no route to or from "
                        + silent
                        + ", which reads need while a zone has no leader";
                return CompletableFuture.completedFuture(
                    Optional.of(
                        new Problem(
                            node, null, HealthCheck.DISCONNECTED.getLabel(), false, message)));
              }
              CompletableFuture<Integer> delay = new CompletableFuture<>();
              loop.schedule(RETRY_DELAY, () -> delay.complete(remainingCount - 1));
              return delay.thenCompose(count -> findBrokenRoutes(node, count));
            });
  }

  /** Compares the nodes with each other, since the caller's clock may be the wrong one. */
  private List<String> listClockWarnings(List<NodeStatus> nodes) {
    Map<String, Long> offsetsByProcess = new TreeMap<>();
    for (NodeStatus node : nodes) {
      Long offset = clockOffsets.get(node.name());
      if (node.report() != null && offset != null) {
        offsetsByProcess.put(topology.getNode(node.name()).getProcessName(), offset);
      }
    }
    List<Long> offsets = offsetsByProcess.values().stream().sorted().toList();
    List<String> warnings = new ArrayList<>();
    offsetsByProcess.forEach(
        (process, offset) -> {
          long skewMillis = offset - offsets.get(offsets.size() / 2);
          if (Math.abs(skewMillis) > MAX_CLOCK_SKEW.toMillis()) {
            warnings.add(
                "the clock of %s is %d s %s the median of the nodes' clocks"
                    .formatted(
                        process,
                        Math.abs(skewMillis) / 1000,
                        skewMillis > 0 ? "ahead of" : "behind"));
          }
        });
    return warnings;
  }

  private CompletableFuture<List<NodeStatus>> waitForSuspects(
      @Nullable LedgerHead head,
      List<NodeStatus> nodes,
      Map<Integer, Long> heights,
      int retryCount) {
    Set<NodeId> suspects = HealthRules.listSuspects(head, nodes, heights);
    if (retryCount == MAX_RETRY_COUNT || suspects.isEmpty()) {
      return CompletableFuture.completedFuture(nodes);
    }
    CompletableFuture<List<NodeStatus>> delay = new CompletableFuture<>();
    loop.schedule(RETRY_DELAY, () -> delay.complete(nodes));
    return delay
        .thenCompose(
            _ ->
                combineAll(
                    nodes.stream()
                        .map(
                            // A silent node would cost a timeout in each round.
                            node ->
                                suspects.contains(node.name()) && node.status() != null
                                    ? fetchStatus(node.name())
                                    : CompletableFuture.completedFuture(node))
                        .toList()))
        .thenCompose(next -> waitForSuspects(head, next, heights, retryCount + 1));
  }

  private <T> CompletableFuture<Answer<T>> fetchJson(NodeId node, String path, Class<T> type) {
    return fetchJson(topology.getNode(node).url(), topology.getNode(node).streamUrl(), path, type);
  }

  /** A gateway that sheds visits still admits connections at {@code streamUrl}. */
  private <T> CompletableFuture<Answer<T>> fetchJson(
      String url, @Nullable String streamUrl, String path, Class<T> type) {
    CompletableFuture<Answer<T>> result = new CompletableFuture<>();
    http.fetch(
        url,
        HttpRequest.ofGet(path),
        timeout,
        response -> {
          try {
            result.complete(new Answer<>(response.decodeJson(type), null, false));
          } catch (ApiException | MalformedException e) {
            result.complete(new Answer<>(null, describeFailure(e), response.status() == 404));
          }
        },
        failure -> {
          if (failure instanceof HandshakeException && streamUrl != null) {
            var _ = fetchJson(streamUrl, null, path, type).thenAccept(result::complete);
          } else {
            result.complete(new Answer<>(null, describeFailure(failure), false));
          }
        });
    return result;
  }

  /** A TLS handshake reports an expired certificate only in the innermost cause. */
  private static String describeFailure(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateExpiredException) {
        return HealthRules.EXPIRY_ERROR + " (" + cause.getMessage() + "); run 'nereid init renew'";
      }
    }
    return String.valueOf(failure.getMessage());
  }

  private static <T> CompletableFuture<List<T>> combineAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }
}
