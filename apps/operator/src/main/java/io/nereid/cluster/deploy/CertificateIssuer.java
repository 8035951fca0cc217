package io.nereid.cluster.deploy;

import io.nereid.cluster.deploy.Deployment.IssuedCertificate;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.tls.CertificateAuthority;
import io.nereid.runtime.tls.Pem;
import io.nereid.runtime.tls.TlsCredentials;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Issues the certificates of a deployment's nodes, and records each for its revocation. */
record CertificateIssuer(Deployment deployment) {
  private record CertificateRegistry(List<IssuedCertificate> certificates) {}

  void revokeCertificates(NodeId node) {
    JsonFiles.write(getRegistryFile(), new CertificateRegistry(markRevoked(List.of(node))));
  }

  Path getAuthorityKeyFile() {
    return deployment.path().resolve("operator/ca.key");
  }

  private Path getRegistryFile() {
    return deployment.path().resolve("operator/certificates.json");
  }

  List<IssuedCertificate> readRegistry() {
    return JsonFiles.read(getRegistryFile(), CertificateRegistry.class).certificates;
  }

  List<String> listRevokedSerials() {
    return readRegistry().stream()
        .filter(IssuedCertificate::revoked)
        .map(IssuedCertificate::serial)
        .toList();
  }

  /** Returns the registry with every certificate of {@code nodes} revoked. */
  List<IssuedCertificate> markRevoked(List<NodeId> nodes) {
    return readRegistry().stream()
        .map(
            old ->
                nodes.contains(old.node())
                    ? new IssuedCertificate(old.node(), old.serial(), old.expiresAt(), true)
                    : old)
        .toList();
  }

  List<IssuedCertificate> issueCertificates(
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
    credentials.forEach(
        (node, next) ->
            deployment.getNodeDirectory(network.topology(), node).writeCredentials(next));
    return issued;
  }
}
