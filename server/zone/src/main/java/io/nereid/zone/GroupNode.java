package io.nereid.zone;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.peer.watchtower.ReleaseJournal;
import io.nereid.peer.watchtower.WatchtowerClient;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.api.KeyApi;
import io.nereid.zone.api.ZoneApi;
import io.nereid.zone.leader.Leader;
import io.nereid.zone.leader.LinkUpdate;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.leader.ZoneMetrics;
import io.nereid.zone.leader.ZoneOptions;
import io.nereid.zone.replica.ReadinessProbe;
import io.nereid.zone.replica.RecoveryProbe;
import io.nereid.zone.replica.Replica;
import io.nereid.zone.replica.ReplicaKey;
import io.nereid.zone.replica.ZoneKeys;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A zone replica's process: it runs the newest key generation whose key it holds. */
public final class GroupNode {
  private static final Logger LOG = LoggerFactory.getLogger(GroupNode.class);
  private static final Codec<Integer> GENERATION_CODEC = Codec.of(Integer.class).withVersion(1);

  private final ZoneContext context;
  private final IntFunction<@Nullable SigningKey> keyOfGeneration;
  private final AtomicFile generationFile;
  private @Nullable Replica replica;

  private GroupNode(ZoneContext context, IntFunction<@Nullable SigningKey> keyOfGeneration) {
    this.context = context;
    this.keyOfGeneration = keyOfGeneration;
    generationFile =
        new AtomicFile(
            context.env().disk(),
            "generation",
            new FileIdentity(context.genesis().computeNetworkId(), "zone-" + context.getZone()));
  }

  /**
   * Starts the replica on the event loop's thread.
   *
   * @param keys returns null for a key that this node does not hold; it is asked again at every
   *     ledger block, so a new key needs no restart
   */
  public static GroupNode start(
      Environment env, Genesis genesis, Topology topology, ZoneOptions options, ZoneKeys keys) {
    IntFunction<@Nullable SigningKey> keyOfGeneration =
        generation -> {
          ReplicaKey key = keys.findKey(env.network().getLocalNode().zone(), generation);
          return key == null ? null : key.signingKey();
        };
    ZoneContext context =
        new ZoneContext(
            env,
            genesis,
            topology,
            options,
            new LedgerClient(env, genesis),
            new WatchtowerClient(
                env, topology, new ReleaseJournal(env, genesis.computeNetworkId(), topology)),
            new ZoneMetrics(env.metrics()),
            new HashMap<>(),
            new LinkedHashSet<>(topology.listNames(NodeId.Role.GATEWAY)));
    GroupNode node = new GroupNode(context, keyOfGeneration);
    new ZoneApi(context, () -> node.replica).addRoutes();
    KeyApi.addRoute(env.router(), keyOfGeneration);
    ReadinessProbe.start(context, () -> node.replica);
    RecoveryProbe.start(context, () -> node.replica);
    env.metrics()
        .registerHealthCheck(
            HealthCheck.DIVERGED,
            () -> node.replica == null ? null : node.replica.findDivergence());
    env.network().subscribe(LinkUpdate.TOPIC, node::onLinkUpdate);
    int generation = node.readGeneration();
    node.startGeneration(
        generation, generation == 0 ? genesis.zones().get(context.getZone()).key() : null);
    context.ledger().followHead(node::onLedgerHead);
    return node;
  }

  /** Hands the leadership to another replica if this one leads, then runs {@code onDone}. */
  public void prepareShutdown(Runnable onDone) {
    if (replica == null) {
      onDone.run();
    } else {
      replica.getLog().transferLeadership(onDone);
    }
  }

  private Optional<Leader> findLeader() {
    return Optional.ofNullable(replica).map(Replica::getLeader);
  }

  /** The file is a hint for starting without the ledger, which corrects a missing or old one. */
  private int readGeneration() {
    try {
      return generationFile.read().map(GENERATION_CODEC::decode).orElse(0);
    } catch (CorruptDataException e) {
      LOG.warn("Ignored the corrupt generation file: {}", e.getMessage());
      return 0;
    }
  }

  private void onLinkUpdate(NodeId sender, LinkUpdate update) {
    if (sender.role() == NodeId.Role.ZONE) {
      context.peerLeaders().put(sender.zone(), sender);
      findLeader().ifPresent(leader -> leader.onLinkUpdate(sender, update));
    }
  }

  private void onLedgerHead(LedgerHead head) {
    ZoneAccount account = head.getZone(context.getZone());
    if (replica == null || replica.getGeneration() < account.getGeneration()) {
      if (replica != null) {
        replica.stop();
        replica = null;
      }
      if (startGeneration(account.getGeneration(), account.keys().getLast().key())) {
        generationFile.write(GENERATION_CODEC.encode(account.getGeneration()));
      }
    }
    findLeader().ifPresent(leader -> leader.onLedgerHead(head));
  }

  private boolean startGeneration(int generation, @Nullable PublicKey registeredKey) {
    SigningKey key = keyOfGeneration.apply(generation);
    if (key == null || (registeredKey != null && !registeredKey.equals(key.getPublicKey()))) {
      LOG.warn("This replica does not hold the registered key of generation {}", generation);
      return false;
    }
    startReplica(generation, key);
    return true;
  }

  private void startReplica(int generation, SigningKey key) {
    replica =
        new Replica(
            context,
            generation,
            key,
            discarded -> {
              // A later generation may have started while the files were closed.
              if (discarded.equals(replica)) {
                startReplica(generation, key);
              }
            });
  }
}
