package io.nereid.node;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.net.NodeId;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the node whose data a directory holds. A node that started on another node's data would
 * cast that node's votes a second time.
 *
 * <p>The first two releases read this file before any other, and refuse to start if its top-level
 * {@code network_id} is not theirs. That is the only check that stops both before they change data.
 */
final class IdentityFile {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityFile.class);

  /** The top-level {@code network_id}, which no genesis hashes to. */
  private static final Hash UPGRADED_NETWORK_ID = Hash.parse("f".repeat(2 * Hash.BYTES));

  private record Owner(NodeId node, Hash networkId) {}

  /** Earlier releases wrote the fields of the owner at the top level. */
  private record Content(@Nullable Owner owner, @Nullable NodeId node, @Nullable Hash networkId) {
    Owner getOwner() {
      if (owner != null) {
        return owner;
      } else if (node == null || networkId == null || networkId.equals(UPGRADED_NETWORK_ID)) {
        throw new MalformedException("owner is missing");
      }
      return new Owner(node, networkId);
    }
  }

  private IdentityFile() {}

  /** Fails if {@code dataDirectory} belongs to another node or network. */
  static void claimDirectory(Path dataDirectory, NodeId node, Hash networkId) {
    Path file = dataDirectory.resolve("identity.json");
    Content expected = new Content(new Owner(node, networkId), node, UPGRADED_NETWORK_ID);
    try {
      if (Files.exists(file)) {
        Content stored = JsonFiles.read(file, Content.class);
        requireOwner(file, stored.getOwner(), expected.getOwner());
        if (stored.equals(expected)) {
          return;
        }
      }
    } catch (MalformedException | UncheckedIOException e) {
      // The stored files name their network too.
      LOG.warn("Replacing the damaged {}: {}", file, e.getMessage());
    }
    JsonFiles.write(file, expected);
  }

  private static void requireOwner(Path file, Owner stored, Owner expected) {
    if (!stored.equals(expected)) {
      throw new ClusterException(
          "%s says that its directory holds the data of %s in network %s, but this is %s in network %s"
              .formatted(file, stored.node, stored.networkId, expected.node, expected.networkId));
    }
  }
}
