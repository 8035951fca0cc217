package io.nereid.gateway;

import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.EdgeControl;
import io.nereid.runtime.http.EdgeLoad;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.simulator.Topologies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;

/**
 * A gateway in front of one group of two zones. The other nodes only record what they receive, and
 * a test sends their answers.
 */
abstract class ScriptedNetwork {
  static final NodeId GATEWAY = NodeId.ofGateway(0);
  static final NodeId LEADER = NodeId.ofReplica(0, 1);
  static final NodeId NEXT_LEADER = NodeId.ofReplica(0, 2);
  static final SigningKey KEY = new SigningKey(Hash.ZERO);
  static final Totals TOTALS = new Totals(Int128.of(9), Int128.of(1), Int128.of(0));

  /** One frame that {@code node} has received. */
  record Frame(NodeId node, List<GatewayTopics.Request> items) {}

  final Simulation simulation = new Simulation(1);
  final List<Frame> frames = new ArrayList<>();
  final Topology topology =
      Topologies.addGateways(Topologies.formGroups(Topologies.create(2, 3), 2), 1);
  final List<EdgeLoad> peerLoads = new ArrayList<>();
  boolean isBusy;
  @Nullable EdgeLoad load;

  private final Genesis genesis = createGenesis();
  private final Host client = simulation.addClient("client", _ -> {});

  @BeforeEach
  void startNodes() {
    for (Topology.Node node : topology.listPeers()) {
      simulation.addNode(node, env -> startNode(node.name(), env));
    }
    settle();
  }

  /** Runs until the messages in flight have arrived, and before any retry. */
  void settle() {
    simulation.runFor(Duration.ofMillis(30));
  }

  /** Makes {@code leader} announce {@code term} for {@code zones}, outside any session. */
  void announce(NodeId leader, long term, int... zones) {
    sendNotice(leader, term, 0, 0, List.of(), zones);
  }

  void sendNotice(
      NodeId leader,
      long term,
      long session,
      long index,
      List<GatewayTopics.Event> events,
      int... zones) {
    List<GatewayTopics.ZoneStatus> statuses =
        IntStream.of(zones).mapToObj(zone -> new GatewayTopics.ZoneStatus(zone, true)).toList();
    respond(leader, new GatewayTopics.Notice(term, session, index, 1, statuses, events));
  }

  void respond(NodeId node, GatewayTopics.Response response) {
    Environment env = simulation.getHost(node).getEnvironment();
    env.network()
        .send(GATEWAY, GatewayTopics.RESPONSES, new GatewayTopics.Responses(List.of(response)));
    settle();
  }

  void refuse(NodeId node, GatewayTopics.Call call, ErrorCode code) {
    byte[] error = Codec.of(ApiError.class).encode(ApiError.of(code, "scripted"));
    respond(node, new GatewayTopics.Failure(call.id(), new Bytes(error)));
  }

  /** Returns the items of {@code type} that the nodes matching {@code filter} have received. */
  <T> List<T> listItems(Predicate<NodeId> filter, Class<T> type) {
    return frames.stream()
        .filter(frame -> filter.test(frame.node))
        .flatMap(frame -> frame.items.stream())
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  List<GatewayTopics.Call> listCalls(NodeId node) {
    return listItems(node::equals, GatewayTopics.Call.class);
  }

  CompletableFuture<HttpResponse> send(HttpRequest request) {
    CompletableFuture<HttpResponse> response = new CompletableFuture<>();
    client
        .getHttpClient()
        .fetch(
            getUrl(),
            request,
            Duration.ofMinutes(1),
            response::complete,
            response::completeExceptionally);
    return response;
  }

  void send(HttpRequest request, HttpClient.Listener listener) {
    client.getHttpClient().send(getUrl(), request, Duration.ofMinutes(1), listener);
  }

  HttpRequest createRead(int zone, String suffix, Map<String, String> query) {
    Address channel = new Address(zone, KEY.getPublicKey());
    long expiry = client.getLoop().currentTimeMillis() + 60_000;
    ReadAuthorization token =
        ReadAuthorization.sign(
            new ReadAuthorization.Request(genesis.computeNetworkId(), channel, expiry), KEY, null);
    return new HttpRequest(
        "GET",
        "/v1/channels/" + channel + suffix,
        query,
        Map.of("authorization", token.toHeader()),
        Bytes.EMPTY);
  }

  Submission createSubmission(int zone) {
    StateOpening opening = new StateOpening(TOTALS, Hash.ZERO);
    Address sender = new Address(zone, KEY.getPublicKey());
    Address recipient = new Address(1 - zone, KEY.getPublicKey());
    Transfer terms =
        Transfer.create(
            genesis.computeNetworkId(), sender, recipient, 1, 1, Hash.ZERO, 1, "", opening);
    return new Submission(SignedTransfer.sign(terms, KEY), opening);
  }

  HttpRequest createPayment(int zone) {
    return createPost("/v1/transfers", Json.encode(createSubmission(zone)));
  }

  static HttpRequest createPost(String path, byte[] body) {
    return new HttpRequest("POST", path, Map.of(), Map.of(), new Bytes(body));
  }

  private String getUrl() {
    return topology.getNode(GATEWAY).url();
  }

  private void startNode(NodeId name, Environment env) {
    if (name.equals(GATEWAY)) {
      Environment core =
          new Environment(env.loop(), env.network(), env.disk(), new Router(), env.metrics());
      GatewayNode.start(
              core, genesis, topology, GatewayOptions.DEFAULT, () -> true, new ScriptedEdge())
          .addFront(env.loop(), env.router());
    } else {
      env.network()
          .subscribe(
              GatewayTopics.REQUESTS,
              (_, requests) -> frames.add(new Frame(name, requests.items())));
    }
  }

  private final class ScriptedEdge implements EdgeControl {
    @Override
    public boolean tryAdmitPage() {
      return !isBusy;
    }

    @Override
    public @Nullable EdgeLoad getLoad() {
      return load;
    }

    @Override
    public void setPeerLoad(EdgeLoad median) {
      peerLoads.add(median);
    }
  }

  private static Genesis createGenesis() {
    SplittableRandom random = new SplittableRandom(1);
    Supplier<PublicKey> keys = () -> SigningKey.generate(random).getPublicKey();
    return new Genesis(
        Genesis.VERSION,
        "test",
        new Genesis.Currency("EUR", 2),
        keys.get(),
        keys.get(),
        200,
        100,
        1,
        List.of(new Genesis.Zone(keys.get(), 1_000), new Genesis.Zone(keys.get(), 1_000)),
        List.of());
  }
}
