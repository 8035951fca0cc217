package io.nereid.cluster;

import io.nereid.cluster.operator.TopologyPublisher;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.HealthProbe;
import io.nereid.runtime.health.HealthRules;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.health.Problem;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpClient;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** Asks nodes for their status, in parallel. Calls block, and are thread-safe. */
public final class StatusClient implements AutoCloseable {
  private final NettyEventLoop loop;
  private final HealthProbe probe;
  private final HttpClient http;
  private final Duration timeout;

  public StatusClient(ClientConfig network, Duration timeout) {
    this.loop =
        NettyEventLoop.start(
            "status",
            1,
            failure ->
                LoggerFactory.getLogger(StatusClient.class)
                    .error("A status request failed", failure));
    this.timeout = timeout;
    this.http = new NettyHttpClient(loop, network.caCertificate());
    this.probe = new HealthProbe(loop, http, network.genesis(), network.topology(), timeout);
  }

  public NetworkHealth assessNetwork() {
    return loop.call(probe::assessNetwork).join();
  }

  /** See {@link TopologyPublisher#publishTopology}. */
  public TopologyPublisher.Result publishTopology(Topology previous, ClientConfig next) {
    return loop.call(() -> new TopologyPublisher(http).publishTopology(previous, next)).join();
  }

  /** Sends {@code request} to the base URL of each of {@code nodes}, and omits those that fail. */
  public Map<NodeId, HttpResponse> fetchAll(List<Topology.Node> nodes, HttpRequest request) {
    Map<NodeId, CompletableFuture<Optional<HttpResponse>>> pending = new LinkedHashMap<>();
    for (Topology.Node node : nodes) {
      CompletableFuture<Optional<HttpResponse>> answer = new CompletableFuture<>();
      pending.put(node.name(), answer);
      loop.execute(
          () ->
              http.fetch(
                  node.url(),
                  request,
                  timeout,
                  response -> answer.complete(Optional.of(response)),
                  _ -> answer.complete(Optional.empty())));
    }
    Map<NodeId, HttpResponse> responses = new LinkedHashMap<>();
    pending.forEach((node, answer) -> answer.join().ifPresent(it -> responses.put(node, it)));
    return responses;
  }

  public List<NodeStatus> fetchStatuses(List<NodeId> nodes) {
    return loop.call(() -> nodes.stream().map(probe::fetchStatus).toList()).stream()
        .map(CompletableFuture::join)
        .toList();
  }

  /**
   * Returns the first replica of {@code zone} to answer that it leads; a paused one adds no delay.
   */
  public Optional<NodeId> findLeader(int zone) {
    CompletableFuture<Optional<NodeId>> leader = new CompletableFuture<>();
    CompletableFuture<?>[] replies =
        loop
            .call(() -> NodeId.listReplicas(zone).stream().map(probe::fetchStatus).toList())
            .stream()
            .map(
                reply ->
                    reply.thenApply(
                        status -> status.isLeader() && leader.complete(Optional.of(status.name()))))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.anyOf(leader, CompletableFuture.allOf(replies)).join();
    return leader.getNow(Optional.empty());
  }

  /** Returns the nodes that are not ready and the zones without a leader, except sealed ones. */
  public static List<String> listProblems(List<NodeStatus> statuses) {
    return HealthRules.listReadinessProblems(statuses).stream().map(Problem::toString).toList();
  }

  @Override
  public void close() {
    loop.close();
  }
}
