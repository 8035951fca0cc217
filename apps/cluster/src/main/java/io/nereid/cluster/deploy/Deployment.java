package io.nereid.cluster.deploy;

import io.nereid.cluster.ClusterException;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.WatchtowerCredentials;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.tls.CertificateAuthority;
import io.nereid.runtime.tls.Pem;
import io.nereid.runtime.tls.TlsCredentials;
import java.io.IOException;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's directory: the public files, the operator's secrets and one directory per node.
 */
public record Deployment(Path path) {
  public static final Duration DEFAULT_CERTIFICATE_VALIDITY = Duration.ofDays(365);
  private static final Duration RENEWAL_MARGIN = Duration.ofDays(30);

  /** A certificate that was issued; {@code serial} is hexadecimal. */
  public record IssuedCertificate(NodeId node, String serial, String expiresAt, boolean revoked) {}

  private record CertificateRegistry(List<IssuedCertificate> certificates) {}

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
        spec.zones().stream().map(_ -> SigningKey.generate(random)).toList();
    Genesis genesis =
        spec.createGenesis(
            ledgerKey.getPublicKey(),
            operatorKey.getPublicKey(),
            treasuryKey.getPublicKey(),
            zoneKeys.stream().map(SigningKey::getPublicKey).toList());
    checkFallbackWindow(genesis, spec.fallbackWindow());
    CertificateAuthority authority = CertificateAuthority.generate(Instant.now());
    ClientConfig network =
        new ClientConfig(genesis, topology, Pem.encode(authority.getCertificate()));

    Files.createDirectories(path);
    SecretFiles.createDirectories(path.resolve("operator"));
    KeyFiles.write(deployment.getOperatorKeyFile(), operatorKey);
    KeyFiles.write(deployment.getTreasuryKeyFile(), treasuryKey);
    SecretFiles.write(
        deployment.getAuthorityKeyFile(),
        Pem.encode(authority.getKey()).getBytes(StandardCharsets.UTF_8));
    List<NodeId> names = topology.listNames();
    names.forEach(name -> deployment.getNodeDirectory(name).create(name));
    KeyFiles.write(deployment.getNodeDirectory(NodeId.LEDGER).getSigningKeyFile(0), ledgerKey);
    for (int zone = 0; zone < zoneKeys.size(); zone++) {
      deployment.writeZoneKey(zone, 0, zoneKeys.get(zone));
    }
    deployment.listMissingFiles(network, spec.fallbackWindow()).values().forEach(Runnable::run);
    deployment.issueCertificates(network, names, DEFAULT_CERTIFICATE_VALIDITY, List.of());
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

  /** Returns the files that {@link #upgradeFiles} would write. */
  public List<Path> listOutdatedFiles(@Nullable Long fallbackWindow) {
    return List.copyOf(listMissingFiles(readNetwork(), fallbackWindow).keySet());
  }

  /** Adds what an earlier release did not write, and sets {@code fallbackWindow} unless null. */
  public void upgradeFiles(@Nullable Long fallbackWindow) {
    listMissingFiles(readNetwork(), fallbackWindow).values().forEach(Runnable::run);
  }

  /** Gives {@code nodes} new TLS keys. Their old certificates stay valid, for a rolling restart. */
  public List<IssuedCertificate> renewCertificates(List<NodeId> nodes, Duration validity) {
    return issueCertificates(readNetwork(), nodes, validity, readRegistry());
  }

  /** Renews the certificates that are not valid both now and after the renewal margin. */
  public void renewExpiringCertificates() {
    Instant now = Instant.now();
    List<NodeId> expiring =
        readNetwork().topology().listNames().stream()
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

  /** Moves {@code node} to {@code machine} with a new TLS key, and revokes its old certificates. */
  public IssuedCertificate reissueNode(
      NodeId node, NetworkSpec.Machine machine, Placement.Isolation isolation) {
    ClientConfig previous = readNetwork();
    ClientConfig network =
        previous.withTopology(Placement.moveNode(previous.topology(), node, machine, isolation));
    List<IssuedCertificate> registry =
        readRegistry().stream()
            .map(
                old ->
                    old.node.equals(node)
                        ? new IssuedCertificate(node, old.serial, old.expiresAt, true)
                        : old)
            .toList();
    IssuedCertificate issued =
        issueCertificates(network, List.of(node), DEFAULT_CERTIFICATE_VALIDITY, registry)
            .getFirst();
    if (node.role() == NodeId.Role.WATCHTOWER) {
      writeNextWatchtowerKey(network, node);
    }
    publish(network);
    return issued;
  }

  /** Adds a gateway on {@code machine}. Running nodes accept it without a restart. */
  public Topology.Node addGateway(NetworkSpec.Machine machine) {
    ClientConfig previous = readNetwork();
    ClientConfig network =
        previous.withTopology(Placement.addGateway(previous.topology(), machine));
    Topology.Node gateway = network.topology().nodes().getLast();
    getNodeDirectory(gateway.name()).create(gateway.name());
    issueCertificates(
        network, List.of(gateway.name()), DEFAULT_CERTIFICATE_VALIDITY, readRegistry());
    publish(network);
    return gateway;
  }

  /**
   * Writes {@code key} to the directories of the replicas of {@code zone}, which need no restart.
   */
  public void writeZoneKey(int zone, int generation, SigningKey key) {
    NodeId.listReplicas(zone)
        .forEach(
            replica ->
                KeyFiles.write(getNodeDirectory(replica).getSigningKeyFile(generation), key));
  }

  public ClientConfig readNetwork() {
    return JsonFiles.read(getClientFile(), ClientConfig.class);
  }

  public NodeDirectory getNodeDirectory(NodeId node) {
    return new NodeDirectory(path.resolve("nodes").resolve(node.toString()));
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

  /** Returns each file to write, with the step that writes it. */
  private Map<Path, Runnable> listMissingFiles(
      ClientConfig network, @Nullable Long fallbackWindow) {
    checkFallbackWindow(network.genesis(), fallbackWindow);
    Map<Path, Runnable> steps = new LinkedHashMap<>();
    for (NodeId node : network.topology().listNames()) {
      NodeDirectory directory = getNodeDirectory(node);
      if (node.role() == NodeId.Role.WATCHTOWER && directory.findWatchtowerCredentials() == null) {
        steps.put(directory.getWatchtowerKeyFile(), () -> writeNextWatchtowerKey(network, node));
      } else if (node.equals(NodeId.LEDGER)
          && fallbackWindow != null
          && !fallbackWindow.equals(directory.readSettings().fallbackWindow())) {
        steps.put(directory.getSettingsFile(), () -> directory.writeFallbackWindow(fallbackWindow));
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
    NodeDirectory directory = getNodeDirectory(watchtower);
    WatchtowerCredentials previous = directory.findWatchtowerCredentials();
    JsonFiles.writeSecret(
        directory.getWatchtowerKeyFile(),
        WatchtowerCredentials.create(
            network.genesis().computeNetworkId(),
            KeyFiles.read(getOperatorKeyFile()),
            network.topology().getSlots(watchtower),
            previous == null ? 1 : previous.generation() + 1,
            new SecureRandom()));
  }

  private Path getAuthorityKeyFile() {
    return path.resolve("operator/ca.key");
  }

  private Path getRegistryFile() {
    return path.resolve("operator/certificates.json");
  }

  private List<IssuedCertificate> readRegistry() {
    return JsonFiles.read(getRegistryFile(), CertificateRegistry.class).certificates;
  }

  private List<IssuedCertificate> issueCertificates(
      ClientConfig network,
      List<NodeId> nodes,
      Duration validity,
      List<IssuedCertificate> registry) {
    CertificateAuthority authority =
        new CertificateAuthority(
            Pem.parseCertificate(network.caCertificate()),
            Pem.parsePrivateKey(
                new String(SecretFiles.read(getAuthorityKeyFile()), StandardCharsets.UTF_8)));
    Map<NodeId, TlsCredentials> credentials = new LinkedHashMap<>();
    List<IssuedCertificate> issued = new ArrayList<>();
    for (NodeId node : nodes) {
      List<String> hosts = new ArrayList<>(List.of(network.topology().getNode(node).host()));
      if (node.role() == NodeId.Role.GATEWAY) {
        hosts.addAll(network.topology().listPublicHosts());
      }
      TlsCredentials next = authority.issue(node, hosts, Instant.now(), validity);
      credentials.put(node, next);
      issued.add(
          new IssuedCertificate(
              node,
              next.certificate().getSerialNumber().toString(16),
              next.certificate().getNotAfter().toInstant().toString(),
              false));
    }
    // Recorded first, so that no certificate exists that a later revocation would miss.
    JsonFiles.write(
        getRegistryFile(),
        new CertificateRegistry(Stream.concat(registry.stream(), issued.stream()).toList()));
    credentials.forEach((node, next) -> getNodeDirectory(node).writeCredentials(next));
    return issued;
  }

  /** Writes the topology and the revocations to every node's directory, then the client file. */
  private void publish(ClientConfig network) {
    List<String> revokedSerials =
        readRegistry().stream()
            .filter(IssuedCertificate::revoked)
            .map(IssuedCertificate::serial)
            .toList();
    for (Topology.Node node : network.topology().nodes()) {
      getNodeDirectory(node.name()).writeRevokedSerials(revokedSerials);
      getNodeDirectory(node.name()).writeNetwork(network);
    }
    PrometheusTargets.write(path, network.topology());
    JsonFiles.write(getClientFile(), network);
  }
}
