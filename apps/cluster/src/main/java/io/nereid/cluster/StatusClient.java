package io.nereid.cluster;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Asks nodes for their status, in parallel. Calls block, and are thread-safe. */
public final class StatusClient implements AutoCloseable {
  /** A node's {@code GET /v1/status}, or the {@code error} that prevented it. */
  public record NodeStatus(
      NodeId name, String url, @Nullable JsonNode status, @Nullable String error) {
    /** Returns true if the node answers and is not recovering. */
    public boolean isReady() {
      return status != null
          && status.path("caught_up").asBoolean(true)
          && !status.path("recovering").asBoolean(false);
    }

    public boolean isLeader() {
      return status != null && isReady() && status.path("leader").asBoolean(false);
    }
  }

  private final Duration timeout;
  private final Topology topology;
  private final NettyEventLoop loop;
  private final HttpClient client;

  public StatusClient(ClientConfig network, Duration timeout) {
    this.timeout = timeout;
    this.topology = network.topology();
    this.loop =
        NettyEventLoop.start(
            "status",
            1,
            failure ->
                LoggerFactory.getLogger(StatusClient.class)
                    .error("A status request failed", failure));
    this.client = new NettyHttpClient(loop, network.caCertificate());
  }

  public List<NodeStatus> fetchStatuses(List<NodeId> nodes) {
    return loop.call(() -> nodes.stream().map(this::requestStatus).toList()).stream()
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
            .call(() -> NodeId.listReplicas(zone).stream().map(this::requestStatus).toList())
            .stream()
            .map(
                reply ->
                    reply.thenApply(
                        status -> status.isLeader() && leader.complete(Optional.of(status.name))))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.anyOf(leader, CompletableFuture.allOf(replies)).join();
    return leader.getNow(Optional.empty());
  }

  /** Returns what keeps {@code statuses} from being a healthy network; empty if nothing does. */
  public static List<String> listProblems(List<NodeStatus> statuses) {
    List<String> problems = new ArrayList<>();
    Map<Integer, Boolean> hasLeaderByZone = new TreeMap<>();
    for (NodeStatus node : statuses) {
      if (!node.isReady()) {
        problems.add(node.name + ": " + Objects.requireNonNullElse(node.error, "recovering"));
      }
      if (node.name.role() == NodeId.Role.ZONE) {
        hasLeaderByZone.merge(node.name.zone(), node.isLeader(), Boolean::logicalOr);
      }
    }
    hasLeaderByZone.forEach(
        (zone, hasLeader) -> {
          if (!hasLeader) {
            problems.add("zone " + zone + ": no leader");
          }
        });
    return problems;
  }

  private CompletableFuture<NodeStatus> requestStatus(NodeId node) {
    String url = topology.getNode(node).url();
    CompletableFuture<NodeStatus> result = new CompletableFuture<>();
    Consumer<Exception> fail =
        cause -> result.complete(new NodeStatus(node, url, null, cause.getMessage()));
    client.fetch(
        url,
        HttpRequest.ofGet("/v1/status"),
        timeout,
        response -> {
          try {
            result.complete(new NodeStatus(node, url, response.decodeJson(JsonNode.class), null));
          } catch (ApiException | MalformedException e) {
            fail.accept(e);
          }
        },
        fail::accept);
    return result;
  }

  @Override
  public void close() {
    loop.close();
  }
}
