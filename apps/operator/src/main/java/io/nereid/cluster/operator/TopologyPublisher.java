package io.nereid.cluster.operator;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/**
 * Sends a changed topology to the nodes. One that takes it is enough, since the others fetch it
 * from their peers. Owned by the event loop of {@code http}.
 */
public record TopologyPublisher(HttpClient http) {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /**
   * The nodes' answers.
   *
   * @param conflicts the errors of nodes that have a later topology, or another of that revision
   */
  public record Result(List<NodeId> accepted, List<NodeId> unreached, List<String> conflicts) {}

  /**
   * Sends the signed topology of {@code next}. The nodes of {@code previous} that it moves or
   * removes get it first, so that a leader among them hands over before its peers cut it off.
   */
  public CompletableFuture<Result> publishTopology(Topology previous, ClientConfig next) {
    HttpRequest request =
        new HttpRequest(
            "POST",
            "/v1/topology",
            Map.of(),
            Map.of("content-type", "application/json"),
            new Bytes(Json.encode(Objects.requireNonNull(next.signedTopology()))));
    List<String> urls = next.topology().listPeers().stream().map(Topology.Node::url).toList();
    List<Topology.Node> nodes =
        previous.listPeers().stream()
            .filter(node -> node.name().role() != NodeId.Role.GATEWAY)
            .toList();
    return sendToAll(nodes.stream().filter(node -> !urls.contains(node.url())).toList(), request)
        .thenCompose(
            _ -> sendToAll(nodes.stream().filter(it -> urls.contains(it.url())).toList(), request));
  }

  private CompletableFuture<Result> sendToAll(List<Topology.Node> nodes, HttpRequest request) {
    Result result = new Result(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    return CompletableFuture.allOf(
            nodes.stream()
                .map(node -> sendTo(node, request, result))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> result);
  }

  private CompletableFuture<Boolean> sendTo(
      Topology.Node node, HttpRequest request, Result result) {
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    http.fetch(
        node.streamUrl() == null ? node.url() : node.streamUrl(), // The latter sheds no connection.
        request,
        TIMEOUT,
        response -> {
          try {
            response.decodeJson(JsonNode.class);
            result.accepted.add(node.name());
          } catch (ApiException | MalformedException e) {
            if (e instanceof ApiException error && error.getError().code() == ErrorCode.MALFORMED) {
              result.conflicts.add(node.name() + ": " + e.getMessage());
            } else {
              result.unreached.add(node.name());
            }
          }
          answered.complete(true);
        },
        _ -> {
          result.unreached.add(node.name());
          answered.complete(false);
        });
    return answered;
  }
}
