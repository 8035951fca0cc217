package io.nereid.cluster.deploy;

import io.nereid.node.ClusterException;
import io.nereid.node.config.NodeDirectory;
import io.nereid.node.config.ServerDirectory;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.api.SupportAgents;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.WatchtowerCredentials;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.DirectoryLock;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.tls.CertificateAuthority;
import io.nereid.runtime.tls.Pem;
import io.nereid.zone.replica.ReplicaKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's directory: the public files, the operator's secrets and one directory per node.
 */
public record Deployment(Path path) {
  public static final Duration DEFAULT_CERTIFICATE_VALIDITY = Duration.ofDays(365);
  private static final Duration LOCK_POLL_PERIOD = Duration.ofMillis(100);
  private static final Duration RENEWAL_MARGIN = Duration.ofDays(30);

  /** A certificate that was issued; {@code serial} is hexadecimal. */
  public record IssuedCertificate(NodeId node, String serial, String expiresAt, boolean revoked) {}

  /** Generates every key and file of a new network. An invalid {@code spec} writes nothing. */
  public static Deployment create(Path path, NetworkSpec spec, Placement.Isolation isolation)
      throws IOException {
    Deployment deployment = new Deployment(path);
    if (deployment.exists()) {
      throw new ClusterException(
          path + " already holds a network, whose keys would be overwritten");
    }
    Topology topology = Placement.createTopology(spec, isolation);
    SecureRandom random = new SecureRandom();
    SigningKey ledgerKey = SigningKey.generate(random);
    SigningKey operatorKey = SigningKey.generate(random);
    SigningKey treasuryKey = SigningKey.generate(random);
    List<SigningKey> zoneKeys =
        spec.listZones().stream().map(_ -> SigningKey.generate(random)).toList();
    Genesis genesis =
        spec.createGenesis(
            ledgerKey.getPublicKey(),
            operatorKey.getPublicKey(),
            treasuryKey.getPublicKey(),
            zoneKeys.stream().map(SigningKey::getPublicKey).toList());
    checkFallbackWindow(genesis, spec.fallbackWindow());
    CertificateAuthority authority = CertificateAuthority.generate(Instant.now());
    ClientConfig network =
        new ClientConfig(genesis, topology, Pem.encode(authority.getCertificate()))
            .withPermissions(Permissions.INITIAL);

    Files.createDirectories(path);
    SecretFiles.createDirectories(path.resolve("operator"));
    KeyFiles.write(deployment.getOperatorKeyFile(), operatorKey);
    KeyFiles.write(deployment.getTreasuryKeyFile(), treasuryKey);
    SecretFiles.write(
        deployment.getIssuer().getAuthorityKeyFile(),
        Pem.encode(authority.getKey()).getBytes(StandardCharsets.UTF_8));
    topology.getProcesses().keySet().forEach(name -> deployment.createProcess(topology, name));
    for (NodeId ledger : topology.listNames(NodeId.Role.LEDGER)) {
      KeyFiles.write(deployment.getNodeDirectory(topology, ledger).getSigningKeyFile(0), ledgerKey);
    }
    for (int zone = 0; zone < zoneKeys.size(); zone++) {
      deployment.writeZoneKey(topology, zone, 0, new ReplicaKey(zoneKeys.get(zone), 0));
    }
    deployment.listMissingFiles(network, spec.fallbackWindow()).values().forEach(Runnable::run);
    deployment
        .getIssuer()
        .issueCertificates(
            network, topology.listPeerNames(), DEFAULT_CERTIFICATE_VALIDITY, List.of());
    JsonFiles.write(deployment.getGenesisFile(), genesis);
    SecretFiles.writePublic(
        path.resolve("ca.crt"), network.caCertificate().getBytes(StandardCharsets.UTF_8));
    deployment.publish(network);
    return deployment;
  }

  /** Returns true once {@link #create} has completed; it writes the client file last. */
  public boolean exists() {
    return Files.exists(getClientFile());
  }

  /**
   * Runs {@code change} once no other process changes the topology or the certificates. A change
   * rewrites whole files from what it has read, and would undo a concurrent one.
   */
  public <T> T runExclusively(Supplier<T> change) {
    // A wrong path fails here, before the lock creates a directory.
    readNetwork();
    try {
      while (true) {
        Optional<DirectoryLock> lock = DirectoryLock.tryAcquire(path.resolve("operator"));
        if (lock.isPresent()) {
          try (var _ = lock.get()) {
            return change.get();
          }
        }
        LockSupport.parkNanos(LOCK_POLL_PERIOD.toNanos());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the files that {@link #upgradeFiles} would write. */
  public List<Path> listOutdatedFiles(@Nullable Long fallbackWindow) {
    return List.copyOf(listMissingFiles(readNetwork(), fallbackWindow).keySet());
  }

  /**
   * Adds what an earlier release did not write, renews each unedited {@code jvm.options}, and sets
   * {@code fallbackWindow} unless null.
   */
  public void upgradeFiles(@Nullable Long fallbackWindow) {
    listMissingFiles(readNetwork(), fallbackWindow).values().forEach(Runnable::run);
  }

  /** Gives {@code nodes} new TLS keys. Their old certificates stay valid, for a rolling restart. */
  public List<IssuedCertificate> renewCertificates(List<NodeId> nodes, Duration validity) {
    return getIssuer()
        .issueCertificates(readNetwork(), nodes, validity, getIssuer().readRegistry());
  }

  /** Renews the certificates that are not valid both now and after the renewal margin. */
  public void renewExpiringCertificates() {
    Instant now = Instant.now();
    List<NodeId> expiring =
        readNetwork().topology().listPeerNames().stream()
            .filter(
                node -> {
                  X509Certificate certificate = getNodeDirectory(node).readCertificate();
                  return certificate.getNotBefore().toInstant().isAfter(now)
                      || certificate.getNotAfter().toInstant().isBefore(now.plus(RENEWAL_MARGIN));
                })
            .toList();
    if (!expiring.isEmpty()) {
      renewCertificates(expiring, DEFAULT_CERTIFICATE_VALIDITY);
    }
  }

  /** Moves a process to {@code machine} with new TLS keys, and revokes its old certificates. */
  public List<IssuedCertificate> reissueProcess(
      String name, NetworkSpec.Machine machine, Placement.Isolation isolation) {
    ClientConfig previous = readNetwork();
    Topology next = Placement.moveProcess(previous.topology(), name, machine, isolation);
    ClientConfig network =
        previous.withTopology(
            avoidRetiredUrls(next, machine.peerPort(), machine.httpPort(), machine.streamPort()));
    List<NodeId> nodes =
        network.topology().getProcess(name).stream().map(Topology.Node::name).toList();
    List<IssuedCertificate> issued =
        getIssuer()
            .issueCertificates(
                network, nodes, DEFAULT_CERTIFICATE_VALIDITY, getIssuer().markRevoked(nodes));
    if (nodes.getFirst().role() == NodeId.Role.WATCHTOWER) {
      writeNextWatchtowerKey(network, nodes.getFirst());
    }
    publishChange(network);
    return issued;
  }

  /**
   * Changes to {@code next}, which has further nodes, and issues their keys and files. Repeating an
   * interrupted call replaces those, which no node has used yet.
   */
  public void addNodes(Topology next) {
    ClientConfig previous = readNetwork();
    ClientConfig network = previous.withTopology(next);
    Set<NodeId> known = Set.copyOf(previous.topology().listNames());
    List<NodeId> added =
        next.listPeerNames().stream().filter(node -> !known.contains(node)).toList();
    for (NodeId node : added) {
      String process = next.getNode(node).getProcessName();
      if (previous.topology().listServers().contains(process)) {
        updateServer(previous.topology(), next, process);
        getNodeDirectory(next, node).create(node);
      } else {
        createProcess(next, process);
      }
    }
    for (int zone = previous.topology().getZoneCount(); zone < next.getZoneCount(); zone++) {
      writeZoneKey(next, zone, 0, new ReplicaKey(SigningKey.generate(new SecureRandom()), 0));
      next.getWatchtowers(zone).forEach(watchtower -> updateWatchtowerSlots(network, watchtower));
    }
    added.stream()
        .filter(node -> node.role() == NodeId.Role.LEDGER)
        .forEach(copy -> configureLedgerCopy(next, copy));
    added.stream()
        .filter(node -> node.role() == NodeId.Role.WATCHTOWER)
        .forEach(
            node -> {
              writeNextWatchtowerKey(network, node);
              getNodeDirectory(next, node).writeSupportAgents(readSupportAgents());
            });
    getIssuer()
        .issueCertificates(
            network, added, DEFAULT_CERTIFICATE_VALIDITY, getIssuer().readRegistry());
    publishChange(network);
  }

  /** Any copy may lead, so each has the ledger's key and the settings of its rules. */
  private void configureLedgerCopy(Topology topology, NodeId copy) {
    NodeDirectory source = getNodeDirectory(topology, NodeId.LEDGER);
    NodeDirectory directory = getNodeDirectory(topology, copy);
    KeyFiles.write(directory.getSigningKeyFile(0), KeyFiles.read(source.getSigningKeyFile(0)));
    directory.copyLimits(source);
  }

  /**
   * Returns {@code next} without a URL that another node has had, unless the operator has chosen
   * one of {@code requestedPorts}. A client looks for a newer topology only if its old URL is
   * unreachable.
   */
  public Topology avoidRetiredUrls(Topology next, @Nullable Integer... requestedPorts) {
    return Stream.of(requestedPorts).anyMatch(Objects::nonNull)
        ? next
        : Placement.avoidUrls(readNetwork().topology(), next, readRetiredNodes());
  }

  private List<Topology.Node> readRetiredNodes() {
    return Files.exists(getRetiredNodesFile())
        ? List.of(JsonFiles.read(getRetiredNodesFile(), Topology.Node[].class))
        : List.of();
  }

  private Path getRetiredNodesFile() {
    return path.resolve("operator/retired-nodes.json");
  }

  /** Changes to {@code next}, which lacks {@code node}, and revokes that node's certificates. */
  public void removeNode(NodeId node, Topology next) {
    getIssuer().revokeCertificates(node);
    publishChange(readNetwork().withTopology(next));
  }

  /** Signs {@code permissions} into the next revision of the topology. */
  public void changePermissions(Permissions permissions) {
    publishChange(readNetwork().withPermissions(permissions));
  }

  /** Returns true if an earlier topology had {@code node}, and the current one does not. */
  public boolean isRemoved(NodeId node) {
    return !readNetwork().topology().listPeerNames().contains(node)
        && readRetiredNodes().stream().anyMatch(retired -> retired.name().equals(node));
  }

  /**
   * Gives {@code watchtower} a key of a later generation than that of {@code predecessor}, whose
   * slots it can then take. Returns false if it already has one.
   */
  public boolean raiseWatchtowerKey(NodeId watchtower, NodeId predecessor) {
    int generation = getNodeDirectory(predecessor).readWatchtowerCredentials().generation() + 1;
    if (getNodeDirectory(watchtower).readWatchtowerCredentials().generation() >= generation) {
      return false;
    }
    writeWatchtowerKey(readNetwork(), watchtower, generation);
    return true;
  }

  /** Writes {@code next} for {@code node} alone, and unsigned, so that no wallet learns of it. */
  public void stageTopology(NodeId node, Topology next) {
    getNodeDirectory(next, node).writeNetwork(readNetwork().withTopology(next));
  }

  /** Changes to {@code next}, in which {@code watchtower} has further zones. */
  public void assignZones(NodeId watchtower, Topology next) {
    ClientConfig network = readNetwork().withTopology(next);
    updateWatchtowerSlots(network, watchtower);
    publishChange(network);
  }

  /** Moves a group replica's directory to its server in {@code next}, with a new certificate. */
  public void moveReplica(NodeId replica, Topology next) {
    ClientConfig previous = readNetwork();
    NodeDirectory source = getNodeDirectory(previous.topology(), replica);
    // The source stays until the client file is written, so an interrupted move can be repeated.
    source.copyTo(getNodeDirectory(next, replica));
    for (Topology topology : List.of(previous.topology(), next)) {
      String server = topology.getNode(replica).getProcessName();
      if (next.listServers().contains(server)) {
        updateServer(previous.topology(), next, server);
      }
    }
    ClientConfig network = previous.withTopology(next);
    getIssuer()
        .issueCertificates(
            network,
            List.of(replica),
            DEFAULT_CERTIFICATE_VALIDITY,
            getIssuer().markRevoked(List.of(replica)));
    publishChange(network);
    source.deleteFiles();
  }

  void updateServer(Topology previous, Topology next, String server) {
    new ServerDirectory(getProcessDirectory(server))
        .create(server, next.getProcess(server).stream().map(Topology.Node::name).toList());
    JvmOptionsFile options = getJvmOptionsFile(next, server);
    if (previous.listServers().contains(server)) {
      options.renew();
    } else {
      // The directory may remain from a removed server of this name.
      options.reset();
    }
  }

  JvmOptionsFile getJvmOptionsFile(Topology topology, String process) {
    return new JvmOptionsFile(getProcessDirectory(process), topology, process);
  }

  /**
   * Writes {@code key} to the directories of the replicas of {@code zone}, which need no restart.
   */
  public void writeZoneKey(int zone, int generation, ReplicaKey key) {
    writeZoneKey(readNetwork().topology(), zone, generation, key);
  }

  /**
   * Deletes the keys that {@code head} shows to be replaced from the directory of {@code process}.
   */
  public void deleteReplacedKeys(String process, LedgerHead head) {
    Topology topology = readNetwork().topology();
    for (NodeId node : topology.listHostedNodes(process)) {
      if (node.role() == NodeId.Role.ZONE && head.hasZone(node.zone())) {
        getNodeDirectory(topology, node)
            .deleteZoneKeysBefore(node.zone(), head.getZone(node.zone()).getGeneration());
      }
    }
  }

  /**
   * Reads replica 0, which is written first, and so has the key if an interrupted run wrote any.
   */
  public @Nullable ReplicaKey findZoneKey(int zone, int generation) {
    return getNodeDirectory(NodeId.ofReplica(zone, 0)).findZoneKey(zone, generation);
  }

  /** Reads the first watchtower's copy, which is written last, so a change can be repeated. */
  public SupportAgents readSupportAgents() {
    Topology topology = readNetwork().topology();
    return getNodeDirectory(topology, topology.listNames(NodeId.Role.WATCHTOWER).getFirst())
        .readSupportAgents();
  }

  public void writeSupportAgents(SupportAgents agents) {
    Topology topology = readNetwork().topology();
    topology
        .listNames(NodeId.Role.WATCHTOWER)
        .reversed()
        .forEach(node -> getNodeDirectory(topology, node).writeSupportAgents(agents));
  }

  public SigningKey readOperatorKey() {
    SigningKey key = KeyFiles.read(getOperatorKeyFile());
    PublicKey expected = readNetwork().genesis().operatorKey();
    if (!key.getPublicKey().equals(expected)) {
      throw new ClusterException(
          "%s holds the key %s, but the genesis names %s"
              .formatted(getOperatorKeyFile(), key.getPublicKey(), expected));
    }
    return key;
  }

  public ClientConfig readNetwork() {
    return JsonFiles.read(getClientFile(), ClientConfig.class);
  }

  /** For a replica, returns the directory of its group's replica. */
  public NodeDirectory getNodeDirectory(NodeId node) {
    return getNodeDirectory(readNetwork().topology(), node);
  }

  public NodeDirectory getNodeDirectory(Topology topology, NodeId node) {
    Topology.Node peer = topology.getNode(topology.getGroupReplica(node));
    Path directory = getProcessDirectory(peer.getProcessName());
    return peer.server() == null
        ? new NodeDirectory(directory)
        : new ServerDirectory(directory).getReplicaDirectory(peer.name());
  }

  /** Returns the directory that is copied to a host, for {@code nereid node --config}. */
  public Path getProcessDirectory(String name) {
    return path.resolve("nodes").resolve(name);
  }

  public Path getClientFile() {
    return path.resolve(ClientConfig.FILE_NAME);
  }

  public Path getGenesisFile() {
    return path.resolve("genesis.json");
  }

  public Path getOperatorKeyFile() {
    return path.resolve("operator/operator.key");
  }

  public Path getTreasuryKeyFile() {
    return path.resolve("operator/treasury.key");
  }

  private void createProcess(Topology topology, String name) {
    List<Topology.Node> nodes = topology.getProcess(name);
    List<NodeId> names = nodes.stream().map(Topology.Node::name).toList();
    if (nodes.getFirst().server() != null) {
      new ServerDirectory(getProcessDirectory(name)).create(name, names);
    }
    names.forEach(node -> getNodeDirectory(topology, node).create(node));
    getJvmOptionsFile(topology, name).reset();
  }

  void writeZoneKey(Topology topology, int zone, int generation, ReplicaKey key) {
    for (NodeId replica : NodeId.listReplicas(zone)) {
      Path file = getNodeDirectory(topology, replica).getZoneKeyFile(zone, generation);
      KeyFiles.write(file, key.signingKey(), key.logGeneration(), key.isMoved());
    }
  }

  /** Returns each file to write, with the step that writes it. */
  private Map<Path, Runnable> listMissingFiles(
      ClientConfig network, @Nullable Long fallbackWindow) {
    checkFallbackWindow(network.genesis(), fallbackWindow);
    Map<Path, Runnable> steps = new LinkedHashMap<>();
    for (NodeId node : network.topology().listPeerNames()) {
      NodeDirectory directory = getNodeDirectory(network.topology(), node);
      if (node.role() == NodeId.Role.WATCHTOWER && directory.findWatchtowerCredentials() == null) {
        steps.put(directory.getWatchtowerKeyFile(), () -> writeNextWatchtowerKey(network, node));
      } else if (node.role() == NodeId.Role.LEDGER
          && fallbackWindow != null
          && !fallbackWindow.equals(directory.readSettings().fallbackWindow())) {
        steps.put(directory.getSettingsFile(), () -> directory.writeFallbackWindow(fallbackWindow));
      }
    }
    for (String process : network.topology().getProcesses().keySet()) {
      JvmOptionsFile options = getJvmOptionsFile(network.topology(), process);
      if (options.readState() == JvmOptionsFile.State.OUTDATED) {
        steps.put(options.getPath(), options::renew);
      }
    }
    return steps;
  }

  private static void checkFallbackWindow(Genesis genesis, @Nullable Long blocks) {
    if (blocks != null) {
      Ranges.require("fallback_window", blocks, genesis.challengeWindow(), Integer.MAX_VALUE);
    }
  }

  /** The new key's registration revokes the earlier one, so the two never count as two. */
  private void writeNextWatchtowerKey(ClientConfig network, NodeId watchtower) {
    WatchtowerCredentials previous =
        getNodeDirectory(network.topology(), watchtower).findWatchtowerCredentials();
    writeWatchtowerKey(network, watchtower, previous == null ? 1 : previous.generation() + 1);
  }

  private void writeWatchtowerKey(ClientConfig network, NodeId watchtower, int generation) {
    JsonFiles.writeSecret(
        getNodeDirectory(network.topology(), watchtower).getWatchtowerKeyFile(),
        WatchtowerCredentials.create(
            network.genesis().computeNetworkId(),
            KeyFiles.read(getOperatorKeyFile()),
            network.topology().getSlots(watchtower),
            generation,
            new SecureRandom()));
  }

  private void updateWatchtowerSlots(ClientConfig network, NodeId watchtower) {
    getJvmOptionsFile(network.topology(), watchtower.toString()).renew();
    NodeDirectory directory = getNodeDirectory(network.topology(), watchtower);
    JsonFiles.writeSecret(
        directory.getWatchtowerKeyFile(),
        directory
            .readWatchtowerCredentials()
            .withSlots(
                network.genesis().computeNetworkId(),
                readOperatorKey(),
                network.topology().getSlots(watchtower)));
  }

  CertificateIssuer getIssuer() {
    return new CertificateIssuer(this);
  }

  /** Signs the topology as its next revision, which the nodes pass on to peers and wallets. */
  void publishChange(ClientConfig network) {
    List<Topology.Node> retiredNodes = new ArrayList<>(readNetwork().topology().listPeers());
    retiredNodes.addAll(readRetiredNodes());
    retiredNodes.removeAll(network.topology().listPeers());
    JsonFiles.write(getRetiredNodesFile(), retiredNodes.stream().distinct().toList());
    publish(network.signTopology(readOperatorKey(), getIssuer().listRevokedSerials()));
  }

  /** Writes the topology and the revocations to every node's directory, then the client file. */
  private void publish(ClientConfig network) {
    List<String> revokedSerials = getIssuer().listRevokedSerials();
    for (NodeId node : network.topology().listPeerNames()) {
      NodeDirectory directory = getNodeDirectory(network.topology(), node);
      directory.writeRevokedSerials(revokedSerials);
      directory.writeNetwork(network);
    }
    PrometheusTargets.write(path, network.topology());
    JsonFiles.write(getClientFile(), network);
  }
}
