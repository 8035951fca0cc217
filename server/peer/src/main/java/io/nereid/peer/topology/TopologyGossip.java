package io.nereid.peer.topology;

import io.nereid.protocol.api.SignedTopology;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.Topic;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads the operator's newest signed topology, with its revocations, among the nodes. Each node
 * tells one peer its revision in every period, and whichever has the higher one sends it. Only the
 * signature and the revision count, so no sender is trusted. Owned by the event loop.
 */
public final class TopologyGossip {
  private static final Logger LOG = LoggerFactory.getLogger(TopologyGossip.class);
  static final Topic<Message> TOPIC = Topic.ofGateways(70, Message.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);

  sealed interface Message {}

  @Variant(1)
  record Revision(long revision) implements Message {}

  @Variant(2)
  record Update(SignedTopology topology) implements Message {}

  /** Asks for an {@link Answer}, also if the receiver has nothing newer. */
  @Variant(3)
  record Query(long nonce) implements Message {}

  @Variant(4)
  record Answer(long nonce, long revision) implements Message {}

  private final Environment env;
  private final TopologyStore store;
  private final Consumer<ClientConfig> onChange;
  private ClientConfig current;
  private List<NodeId> peers = List.of();
  private long unstoredRevision;
  private boolean isWriting;
  private @Nullable RevocationFetch fetch;

  private TopologyGossip(
      Environment env, TopologyStore store, ClientConfig newest, Consumer<ClientConfig> onChange) {
    this.env = env;
    this.store = store;
    this.current = newest;
    this.onChange = onChange;
  }

  /**
   * Starts with {@code newest}, from {@link TopologyStore#readNewest}. {@code onChange} gets that
   * network at once, and then each later one.
   */
  public static TopologyGossip start(
      Environment env, TopologyStore store, ClientConfig newest, Consumer<ClientConfig> onChange) {
    TopologyGossip gossip = new TopologyGossip(env, store, newest, onChange);
    gossip.apply(newest);
    env.network().subscribe(TOPIC, gossip::onMessage);
    TopologyRoutes.add(env.router(), gossip);
    // A replacement's quorum must cut off its predecessor, and a node with an empty disk must learn
    // of revocations, before either counts.
    gossip.listQuorumPeers().forEach(gossip::sendRevision);
    env.loop().scheduleRepeating(PERIOD, gossip::pollPeer);
    return gossip;
  }

  /**
   * Runs {@code onCurrent} once this node has every revocation that had reached the watchtowers.
   */
  public void fetchRevocations(Runnable onCurrent) {
    fetch = RevocationFetch.start(env, () -> current, onCurrent);
  }

  /** Applies a changed {@code client.json}, unless this node knows a higher revision. */
  public void install(ClientConfig installed) {
    apply(installed.getRevision() >= current.getRevision() ? installed : current);
  }

  ClientConfig getCurrent() {
    return current;
  }

  /**
   * Adopts {@code topology} if it has a higher revision.
   *
   * @throws VerificationException if it has, and the operator has not signed it
   */
  void offer(SignedTopology topology) {
    if (topology.terms().revision() > current.getRevision()) {
      topology.verify(current.genesis());
      apply(current.withSignedTopology(topology));
      LOG.info("Adopted revision {} of the topology", current.getRevision());
      unstoredRevision = current.getRevision();
      writeCurrent();
    }
  }

  private void apply(ClientConfig network) {
    current = network;
    // Gateways need no connections to each other, and do not know more than the nodes they ask.
    peers =
        network.topology().listPeerNames().stream()
            .filter(node -> node.role() != NodeId.Role.GATEWAY && !node.equals(getLocalNode()))
            .toList();
    onChange.accept(network);
  }

  private void writeCurrent() {
    if (isWriting) {
      return;
    }
    isWriting = true;
    SignedTopology written = Objects.requireNonNull(current.signedTopology());
    env.loop()
        .runBlocking(
            () -> store.write(written),
            () -> {
              isWriting = false;
              if (unstoredRevision > written.terms().revision()) {
                writeCurrent();
              }
            });
  }

  private List<NodeId> listQuorumPeers() {
    Topology topology = current.topology();
    NodeId local = getLocalNode();
    List<NodeId> quorum =
        local.role() == NodeId.Role.ZONE
            ? NodeId.listReplicas(local.zone())
            : topology.listAssignedZones(local).stream()
                .flatMap(zone -> topology.getWatchtowers(zone).stream())
                .toList();
    return Stream.concat(quorum.stream(), NodeId.LEDGER_COPIES.stream())
        .filter(peers::contains)
        .distinct()
        .toList();
  }

  private void pollPeer() {
    if (!peers.isEmpty()) {
      sendRevision(peers.get(env.loop().getRandom().nextInt(peers.size())));
    }
  }

  private void sendRevision(NodeId peer) {
    env.network().send(peer, TOPIC, new Revision(current.getRevision()));
  }

  private void onMessage(NodeId sender, Message message) {
    switch (message) {
      case Revision(long revision) -> {
        SignedTopology topology = current.signedTopology();
        if (revision > current.getRevision()) {
          sendRevision(sender);
        } else if (topology != null && revision < current.getRevision()) {
          env.network().send(sender, TOPIC, new Update(topology));
        }
      }
      case Query(long nonce) ->
          env.network().send(sender, TOPIC, new Answer(nonce, current.getRevision()));
      case Answer answer -> {
        if (answer.revision() > current.getRevision()) {
          sendRevision(sender);
        } else if (fetch != null) {
          fetch.receiveAnswer(sender, answer.nonce());
        }
      }
      case Update(SignedTopology topology) -> {
        try {
          offer(topology);
        } catch (VerificationException e) {
          LOG.warn("Dropped a topology from {}: {}", sender, e.getMessage());
        }
      }
    }
  }

  private NodeId getLocalNode() {
    return env.network().getLocalNode();
  }
}
