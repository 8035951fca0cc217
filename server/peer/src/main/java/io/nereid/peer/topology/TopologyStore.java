package io.nereid.peer.topology;

import io.nereid.protocol.api.SignedTopology;
import io.nereid.protocol.codec.Codec;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the newest fetched topology with a node's data, since its configuration directory may be
 * read-only. Calls block and are thread-safe.
 */
public final class TopologyStore {
  private static final Logger LOG = LoggerFactory.getLogger(TopologyStore.class);
  private static final Codec<SignedTopology> CODEC = Codec.of(SignedTopology.class).withVersion(1);

  private final AtomicFile file;
  private final ClientConfig installed;

  /** {@code installed} is the node's {@code client.json}. */
  public TopologyStore(Disk disk, ClientConfig installed) {
    this.installed = installed;
    this.file =
        new AtomicFile(
            disk, "topology", new FileIdentity(installed.genesis().computeNetworkId(), "node"));
  }

  /** Returns the installed network, with the stored topology if that has a higher revision. */
  public ClientConfig readNewest() {
    try {
      return file.read()
          .map(CODEC::decode)
          .filter(stored -> stored.terms().revision() > installed.getRevision())
          .map(installed::withSignedTopology)
          .orElse(installed);
    } catch (CorruptDataException e) {
      LOG.warn("Ignored the corrupt topology file, which a peer replaces: {}", e.getMessage());
      return installed;
    }
  }

  void write(SignedTopology topology) {
    file.write(CODEC.encode(topology));
  }
}
