package io.nereid.client.rpc;

import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous clients of one network. It and everything that it returns are owned by the event
 * loop: call them there, and their futures complete there.
 */
public final class NetworkClient {
  private static final Duration MAX_KEY_AGE = Duration.ofSeconds(10);
  private static final Duration KEY_READ_TIMEOUT = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final HttpClient http;
  private final Genesis genesis;
  private final Hash networkId;
  private final TopologyFollower topology;
  private final RefreshingVerifier verifier;
  private final ServerGroup ledgerNodes;
  private final ServerGroup ledgerServer;
  private final LedgerHttpClient ledger;
  private final SealMonitor seals;

  private final Map<Integer, ZoneClient> zones = new HashMap<>();
  private final Map<Integer, ServerGroup> watchtowersByZone = new HashMap<>();
  private CompletableFuture<Boolean> keyRead = CompletableFuture.completedFuture(false);
  private Deadline keyReadExpiry;
  private @Nullable NetworkClock clock;

  public NetworkClient(EventLoop loop, HttpClient http, Genesis genesis, Topology topology) {
    this.loop = loop;
    this.http = http;
    this.genesis = genesis;
    this.topology = new TopologyFollower(loop, http, genesis, topology);
    this.keyReadExpiry = Deadline.after(loop, Duration.ZERO);

    this.ledgerNodes =
        new ServerGroup(
            loop,
            http,
            new ServerSelector("the ledger", this.topology.bind(this::listLedgerUrls), 0));
    this.ledgerServer = preferGateways(ledgerNodes);
    this.verifier = new RefreshingVerifier(loop, genesis, this.topology, this::listHeadSources);
    this.networkId = verifier.getCurrent().getRegistry().networkId();
    this.ledger = new LedgerHttpClient(ledgerServer, ledgerNodes, genesis, verifier);

    this.seals = new SealMonitor(loop, ledger, verifier);
  }

  public EventLoop getLoop() {
    return loop;
  }

  public HttpClient getHttpClient() {
    return http;
  }

  public NetworkClock getClock() {
    if (clock == null) {
      clock = new NetworkClock(preferGateways(getAllWatchtowers()), ledger);
    }
    return clock;
  }

  public SealMonitor getSeals() {
    return seals;
  }

  public Genesis getGenesis() {
    return genesis;
  }

  /** Returns the newest topology that is known. Any thread may call it. */
  public Topology getTopology() {
    return topology.getTopology();
  }

  public TopologyFollower getTopologyFollower() {
    return topology;
  }

  /** Returns how many zones the ledger has registered, having learned where they run. */
  public CompletableFuture<Integer> fetchZoneCount(Duration timeout) {
    Deadline deadline = Deadline.after(loop, timeout);
    return topology
        .getHeadSources()
        .getJson("/v1/ledger/head", Map.of(), LedgerHead.class, timeout)
        .thenCompose(
            head -> {
              verifier.acceptHead(head);
              int count = verifier.getCurrent().getRegistry().getZoneCount();
              return topology
                  .discoverZone(count - 1, deadline.getRemaining())
                  .thenApply(unused -> requireZone(count - 1) + 1);
            });
  }

  /** Returns the ledger head that the servers of {@code zone} know, which may be an older one. */
  public CompletableFuture<LedgerHead> fetchHeadFromZone(int zone, Duration timeout) {
    return getZone(zone)
        .getServers()
        .getJson("/v1/ledger/head", Map.of(), LedgerHead.class, timeout)
        .thenApply(
            head -> {
              verifier.acceptHead(head);
              return head;
            });
  }

  public Hash getNetworkId() {
    return networkId;
  }

  public RefreshingVerifier getVerifier() {
    return verifier;
  }

  public LedgerHttpClient getLedger() {
    return ledger;
  }

  public ZoneClient getZone(int zone) {
    return zones.computeIfAbsent(requireZone(zone), this::createZoneClient);
  }

  /** Returns the watchtowers of {@code zone}. A request goes to any one that answers. */
  public ServerGroup getWatchtowers(int zone) {
    return watchtowersByZone.computeIfAbsent(
        requireZone(zone),
        unused ->
            createGroup("the watchtowers of zone " + zone, getTopology().getWatchtowers(zone)));
  }

  /** Returns the whole pool of watchtowers, any of which serves the audit. */
  public ServerGroup getAllWatchtowers() {
    return createGroup("the watchtowers", getTopology().listNames(NodeId.Role.WATCHTOWER));
  }

  /** Returns the ledger, or its three copies, without the gateways. */
  public ServerGroup getLedgerNodes() {
    return ledgerNodes;
  }

  public ServerGroup getServer(NodeId node) {
    return createGroup(node.toString(), List.of(node));
  }

  /** Returns a reader whose answers come from the channel's zone and are linearizable. */
  public ChannelReader createReader(ReadCredentials credentials) {
    return new ChannelReader(
        getZone(credentials.channel().zone()).getServers(), verifier, credentials, seals, Map.of());
  }

  /** Returns a reader on {@code servers}, such as {@link #getWatchtowers}. */
  public ChannelReader createReader(ReadCredentials credentials, ServerGroup servers) {
    return new ChannelReader(servers, verifier, credentials, null, Map.of());
  }

  public DeliveryReader createDeliveryReader(ReadCredentials credentials) {
    return new DeliveryReader(this, credentials, createReader(credentials, ledgerServer));
  }

  /** Returns a reader of whatever a watchtower holds, even if it cannot confirm that it is all. */
  public ChannelReader createStaleReader(ReadCredentials credentials, ServerGroup watchtowers) {
    return new ChannelReader(
        preferGateways(watchtowers), verifier, credentials, null, Map.of("consistency", "stale"));
  }

  /** Returns a reader of the channel's watchtowers, whose answers reflect every final transfer. */
  public ChannelReader createWatchtowerReader(ReadCredentials credentials) {
    return createReader(credentials, preferGateways(getWatchtowers(credentials.channel().zone())));
  }

  /** Returns a stale reader for each watchtower of the channel. */
  public List<ChannelReader> createStaleReaders(ReadCredentials credentials) {
    List<ServerGroup> watchtowers = getWatchtowers(credentials.channel().zone()).split();
    return IntStream.range(0, watchtowers.size())
        .mapToObj(
            index ->
                new ChannelReader(
                    preferGateways(watchtowers.get(index)),
                    verifier,
                    credentials,
                    null,
                    Map.of("consistency", "stale", "watchtower", Integer.toString(index))))
        .toList();
  }

  /**
   * Returns {@code receipt} if its three signatures are valid. It may come from anyone, so the keys
   * are first read from the ledger, if it answers: a rebuild voids an old key's later signatures.
   */
  public CompletableFuture<Receipt> verifyReceipt(Receipt receipt, Duration timeout) {
    int zone = receipt.terms().recipient().zone();
    Deadline deadline = Deadline.after(loop, timeout);
    if (keyReadExpiry.isExpired()) {
      keyReadExpiry = Deadline.after(loop, MAX_KEY_AGE);
      keyRead =
          ledger
              .getHead(deadline.clamp(KEY_READ_TIMEOUT))
              .handle((unused, failure) -> failure == null);
    }
    return keyRead
        .thenCompose(unused -> topology.discoverZone(zone, deadline.getRemaining()))
        .thenCompose(
            unused ->
                verifier.verify(
                    requireZone(zone), receipt, EvidenceVerifier::verifyReceipt, deadline));
  }

  /** Like {@link #revokeReadAccess}, but the answer has no proof, and a sealed zone fails it. */
  public CompletableFuture<Revocation> revokeDelegate(Revocation revocation, Duration timeout) {
    return postToZone(
        revocation.terms().channel().zone(),
        "/v1/revocations",
        revocation,
        Revocation.class,
        timeout);
  }

  /** Sends an idempotent request to the leader of {@code zone}, and fails if the zone is sealed. */
  <T> CompletableFuture<T> postToZone(
      int zone, String path, Object body, Class<T> type, Duration timeout) {
    ServerGroup servers = getZone(zone).getServers();
    return seals.guardCall(
        zone, servers.selector(), timeout, () -> servers.postJson(path, body, type, timeout));
  }

  /** See {@link GrantClient#revokeKey}. */
  public CompletableFuture<Revocation> revokeReadAccess(Revocation revocation, Duration timeout) {
    return new GrantClient(this).revokeKey(revocation, timeout).thenApply(unused -> revocation);
  }

  CompletableFuture<Revocation> revokeAtWatchtowers(Revocation revocation, Duration timeout) {
    return preferGateways(getWatchtowers(revocation.terms().channel().zone()))
        .postJson("/v1/revocations", revocation, Revocation.class, timeout);
  }

  /** Returns {@code zone} if the known topology has it. */
  public int requireZone(int zone) {
    return (int) Ranges.require("zone", zone, 0, getTopology().getZoneCount() - 1L);
  }

  private ZoneClient createZoneClient(int zone) {
    topology.recordZoneUse(zone);
    ServerGroup replicas =
        new ServerGroup(
            loop,
            http,
            new LeaderFinder(
                loop, http, zone, topology.bind(() -> getTopology().listZoneUrls(zone))));
    return new ZoneClient(zone, replicas, preferGateways(replicas, List::of), verifier);
  }

  /**
   * Returns {@code direct} if there are no gateways, and otherwise those and {@code fallbackUrls}.
   */
  private ServerGroup preferGateways(ServerGroup direct, Supplier<List<String>> fallbackUrls) {
    return topology.hasGateways()
        ? new ServerGroup(
            loop, http, new GatewaySelector(direct.selector().toString(), topology, fallbackUrls))
        : direct;
  }

  /** An exit must not depend on gateways, so the ledger and the watchtowers can replace them. */
  private ServerGroup preferGateways(ServerGroup direct) {
    return preferGateways(direct, direct.selector()::getUrls);
  }

  private List<ServerGroup> listHeadSources(int zone) {
    List<ServerGroup> sources = new ArrayList<>(List.of(ledgerServer));
    sources.addAll(getZone(zone).getServers().split());
    sources.addAll(getWatchtowers(zone).split());
    return sources;
  }

  private ServerGroup createGroup(String name, List<NodeId> nodes) {
    int initialIndex = loop.getRandom().nextInt(nodes.size());
    return new ServerGroup(loop, http, new ServerSelector(name, bindUrls(nodes), initialIndex));
  }

  /** Every copy answers, since a follower forwards to the leader. */
  private List<String> listLedgerUrls() {
    Topology current = getTopology();
    return current.listNames(NodeId.Role.LEDGER).stream()
        .map(it -> current.getNode(it).url())
        .toList();
  }

  private UrlSource bindUrls(List<NodeId> nodes) {
    return topology.bind(
        () -> nodes.stream().map(node -> getTopology().getNode(node).url()).toList());
  }
}
