package io.nereid.simulator;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.GroupRoutes;
import io.nereid.runtime.net.MultiplexedNetwork;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The links between all hosts, with their faults and observers. */
public final class SimulatedNetwork {
  private static final int REORDER_DELAY_FACTOR = 20;

  /** One direction between two hosts. */
  private static final class Link {
    private boolean blocked;
    private @Nullable NetworkConditions conditions;
    private long lastArrivalNanos;
  }

  private record KnownTopology(Topology topology, GroupRoutes routes) {}

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Map<NodeId, Host> hostsByNodeId = new HashMap<>();
  private final Map<String, Host> hostsByUrl = new HashMap<>();
  private final Map<Long, Link> links = new HashMap<>();
  private final BitSet isolatedHosts = new BitSet();
  private final List<Consumer<SentMessage>> messageObservers = new ArrayList<>();
  private final List<Consumer<SentResponse>> responseObservers = new ArrayList<>();

  /** What each host knows of the groups. The others use the registered addresses. */
  private final Map<Host, KnownTopology> topologies = new HashMap<>();

  private @Nullable Predicate<SentMessage> dropFilter;
  private NetworkConditions defaultConditions = NetworkConditions.RELIABLE;

  SimulatedNetwork(Scheduler scheduler, SplittableRandom random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  /** Sets the conditions of every link, replacing those of single links. */
  public void setConditions(NetworkConditions conditions) {
    defaultConditions = conditions;
    links.values().forEach(link -> link.conditions = null);
  }

  /** Sets the conditions of one direction between two hosts. */
  public void setConditions(Host source, Host destination, NetworkConditions conditions) {
    getLink(source, destination).conditions = conditions;
  }

  /** Blocks both directions between the two sides, in addition to earlier partitions. */
  public void partition(Collection<Host> side, Collection<Host> otherSide) {
    partitionOneWay(side, otherSide);
    partitionOneWay(otherSide, side);
  }

  /** Blocks what {@code sources} send to {@code destinations}, including what is in flight. */
  public void partitionOneWay(Collection<Host> sources, Collection<Host> destinations) {
    for (Host source : sources) {
      for (Host destination : destinations) {
        getLink(source, destination).blocked = true;
      }
    }
  }

  /** Blocks both directions between {@code host} and every other host, present or future. */
  public void isolate(Host host) {
    isolatedHosts.set(host.getIndex());
  }

  /** Drops the node messages that match {@code filter}, which replaces the previous one. */
  public void dropMessages(Predicate<SentMessage> filter) {
    dropFilter = filter;
  }

  /** Ends all partitions and isolation, and removes the drop filter. Conditions stay. */
  public void heal() {
    links.values().forEach(link -> link.blocked = false);
    isolatedHosts.clear();
    dropFilter = null;
  }

  /** Calls {@code observer} inside the sender's task for every node message. */
  public void addMessageObserver(Consumer<SentMessage> observer) {
    messageObservers.add(observer);
  }

  /** Calls {@code observer} inside the server's task for every HTTP response or chunk. */
  public void addResponseObserver(Consumer<SentResponse> observer) {
    responseObservers.add(observer);
  }

  /** Makes {@code host} route and authenticate messages by the groups of {@code topology}. */
  public void setTopology(Host host, Topology topology) {
    topologies.put(host, new KnownTopology(topology, new GroupRoutes(host.getNodeId(), topology)));
  }

  void register(Topology.Node node, Host host) {
    hostsByNodeId.put(node.name(), host);
    hostsByUrl.put(node.url(), host);
  }

  MultiplexedNetwork createEndpoint(SimulatedProcess process, NodeId localNode) {
    return new MultiplexedNetwork(localNode) {
      @Override
      protected void transmit(Route route, byte[] payload) {
        if (process.isAlive()) {
          sendMessage(process.getHost(), route, payload);
        }
      }

      @Override
      public Topology getTopology(Topology initial) {
        KnownTopology known = topologies.get(process.getHost());
        return known == null ? initial : known.topology;
      }

      @Override
      public List<NodeId> listLedgerNodes() {
        return hostsByNodeId.containsKey(NodeId.LEDGER_COPIES.getLast())
            ? NodeId.LEDGER_COPIES
            : List.of(NodeId.LEDGER);
      }
    };
  }

  private void sendMessage(Host source, MultiplexedNetwork.Route route, byte[] payload) {
    NodeId destinationId = route.destination();
    int topicId = route.topicId();
    scheduler.trace(31L * Arrays.hashCode(payload) + destinationId.hashCode() + topicId);
    if (dropFilter != null || !messageObservers.isEmpty()) {
      var message = new SentMessage(route.source(), destinationId, topicId, new Bytes(payload));
      messageObservers.forEach(observer -> observer.accept(message));
      if (dropFilter != null && dropFilter.test(message)) {
        return;
      }
    }
    KnownTopology known = topologies.get(source);
    sendToPeer(
        source, known == null ? destinationId : known.routes.selectPeer(route), route, payload);
    NodeId second = known == null ? null : known.routes.findSecondPeer(route);
    if (second != null) {
      sendToPeer(source, second, route, payload);
    }
  }

  private void sendToPeer(
      Host source, NodeId peer, MultiplexedNetwork.Route route, byte[] payload) {
    Host destination = hostsByNodeId.get(peer);
    if (destination == null || isBlocked(source, destination) || drawLoss(source, destination)) {
      return;
    }
    Link link = getLink(source, destination);
    NetworkConditions conditions = getConditions(link);
    int copyCount = drawChance(conditions.duplicateProbability()) ? 2 : 1;
    for (int i = 0; i < copyCount; i++) {
      long arrivalNanos = scheduler.getNanos() + drawDelayNanos(source, destination);
      if (drawChance(conditions.reorderProbability())) {
        arrivalNanos += random.nextLong(REORDER_DELAY_FACTOR * conditions.maxDelay().toNanos());
      } else {
        arrivalNanos = Math.max(arrivalNanos, link.lastArrivalNanos);
        link.lastArrivalNanos = arrivalNanos;
      }
      scheduler.schedule(
          arrivalNanos - scheduler.getNanos(),
          () -> deliverMessage(source, destination, route, payload));
    }
  }

  private void deliverMessage(
      Host source, Host destination, MultiplexedNetwork.Route route, byte[] payload) {
    SimulatedProcess process = destination.findProcess();
    if (process == null || isBlocked(source, destination)) {
      return;
    }
    KnownTopology known = topologies.get(destination);
    if (known == null || known.routes.acceptsSource(source.getNodeId(), route.source())) {
      process.deliver(() -> process.getEndpoint().deliver(route, payload.clone()));
    }
  }

  /** Tells {@code destination} that its connection to {@code source} has closed. */
  public void closeConnection(Host source, Host destination) {
    SimulatedProcess process = destination.findProcess();
    NodeId peer = source.getNodeId();
    long inFlightNanos = getLink(source, destination).lastArrivalNanos - scheduler.getNanos();
    if (process != null && !isBlocked(source, destination)) {
      scheduler.schedule(
          Math.max(inFlightNanos, drawDelayNanos(source, destination)),
          () -> process.deliver(() -> process.getEndpoint().reportDisconnect(peer)));
    }
  }

  /** Only the other replicas of a group act on a closed connection. */
  void closeConnections(Host source) {
    NodeId node = source.getNodeId();
    if (node.role() == NodeId.Role.ZONE) {
      NodeId.listReplicas(node.zone()).stream()
          .map(hostsByNodeId::get)
          .filter(Objects::nonNull)
          .forEach(destination -> closeConnection(source, destination));
    }
  }

  @Nullable Host findHost(NodeId node) {
    return hostsByNodeId.get(node);
  }

  void observeResponse(SentResponse response) {
    scheduler.trace(31L * response.body().hashCode() + response.status());
    responseObservers.forEach(observer -> observer.accept(response));
  }

  @Nullable Host findServer(String baseUrl) {
    return hostsByUrl.get(baseUrl);
  }

  boolean isBlocked(Host source, Host destination) {
    return source.getIndex() != destination.getIndex()
        && (isolatedHosts.get(source.getIndex())
            || isolatedHosts.get(destination.getIndex())
            || getLink(source, destination).blocked);
  }

  boolean drawLoss(Host source, Host destination) {
    return drawChance(getConditions(getLink(source, destination)).lossProbability());
  }

  long drawDelayNanos(Host source, Host destination) {
    NetworkConditions conditions = getConditions(getLink(source, destination));
    return random.nextLong(conditions.minDelay().toNanos(), conditions.maxDelay().toNanos() + 1);
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  RandomGenerator getRandom() {
    return random;
  }

  private boolean drawChance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  private NetworkConditions getConditions(Link link) {
    return link.conditions != null ? link.conditions : defaultConditions;
  }

  private Link getLink(Host source, Host destination) {
    // The multiplier spreads the keys; Long.hashCode would XOR the two indexes.
    long key = source.getIndex() * 1_000_000_007L + destination.getIndex();
    return links.computeIfAbsent(key, _ -> new Link());
  }
}
