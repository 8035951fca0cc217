package io.nereid.runtime.config;

import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.api.SignedTopology;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.SigningKey;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The public description of a network, which is all that a wallet needs.
 *
 * @param caCertificate the PEM certificate of the authority behind the nodes' HTTPS certificates
 * @param signedTopology what nodes tell clients and peers with an older file; absent until the
 *     first change
 * @param permissions absent in a network of an earlier release, until its operator sets them
 */
public record ClientConfig(
    Genesis genesis,
    Topology topology,
    String caCertificate,
    @Nullable SignedTopology signedTopology,
    @Nullable Permissions permissions) {
  public static final String FILE_NAME = "client.json";

  public ClientConfig(Genesis genesis, Topology topology, String caCertificate) {
    this(genesis, topology, caCertificate, null, null);
  }

  /**
   * Reads a {@code client.json}. Also accepts the {@code cluster.json} of a local cluster, which
   * has one beside it, or the directory that holds it.
   */
  public static ClientConfig load(Path path) {
    if (Files.isDirectory(path)) {
      return JsonFiles.read(path.resolve(FILE_NAME), ClientConfig.class);
    }
    ClusterReference reference = JsonFiles.read(path, ClusterReference.class);
    return JsonFiles.read(
        reference.client == null ? path : path.resolveSibling(reference.client),
        ClientConfig.class);
  }

  /** The field of {@code cluster.json} that names the client file. */
  private record ClusterReference(@Nullable String client) {}

  public ClientConfig withTopology(Topology replacement) {
    return new ClientConfig(genesis, replacement, caCertificate, signedTopology, permissions);
  }

  public ClientConfig withPermissions(Permissions replacement) {
    return new ClientConfig(genesis, topology, caCertificate, signedTopology, replacement);
  }

  public Permissions resolvePermissions() {
    return permissions == null ? Permissions.NONE : permissions;
  }

  /** A further field of the signed JSON. */
  private record SignedPermissions(@Nullable Permissions permissions) {}

  /** Returns this network with the topology of {@code signed}, which the caller has verified. */
  public ClientConfig withSignedTopology(SignedTopology signed) {
    byte[] json = signed.terms().json().getBytes(StandardCharsets.UTF_8);
    return new ClientConfig(
        genesis,
        Topology.fromSigned(signed),
        caCertificate,
        signed,
        Json.decode(json, SignedPermissions.class).permissions);
  }

  /**
   * Returns this network with its topology signed as the next revision.
   *
   * @param revokedSerials those of all revoked certificates, in hexadecimal. They are a further
   *     field of the signed JSON, which wallets ignore.
   */
  public ClientConfig signTopology(SigningKey operatorKey, List<String> revokedSerials) {
    ObjectNode fields = Json.MAPPER.valueToTree(topology);
    fields.putPOJO("revoked_serials", revokedSerials);
    fields.putPOJO("permissions", resolvePermissions());
    String json = new String(Json.encode(fields), StandardCharsets.UTF_8);
    return withSignedTopology(
        new SignedTopology.Terms(genesis.computeNetworkId(), getRevision() + 1, json)
            .sign(operatorKey));
  }

  /** Returns the serial numbers of the certificates that the signed topology revokes. */
  public List<BigInteger> listRevokedSerials() {
    List<BigInteger> serials = new ArrayList<>();
    if (signedTopology != null) {
      Json.MAPPER
          .readTree(signedTopology.terms().json())
          .path("revoked_serials")
          .forEach(serial -> serials.add(new BigInteger(serial.asString(), 16)));
    }
    return serials;
  }

  public long getRevision() {
    return signedTopology == null ? 0 : signedTopology.terms().revision();
  }
}
