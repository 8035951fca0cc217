package io.nereid.runtime.config;

import io.nereid.protocol.core.Genesis;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The public description of a network, which is all that a wallet needs.
 *
 * @param caCertificate the PEM certificate of the authority behind the nodes' HTTPS certificates
 */
public record ClientConfig(Genesis genesis, Topology topology, String caCertificate) {
  public static final String FILE_NAME = "client.json";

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
    return new ClientConfig(genesis, replacement, caCertificate);
  }
}
