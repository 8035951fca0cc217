package io.nereid.replication;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;

/**
 * Identifies one replicated log. Its messages and files carry the id, so a replica never joins or
 * loads another log.
 *
 * @param name unique in the network, and never reused: a log that is rebuilt gets a new one
 */
public record LogId(Hash networkId, String name) {
  Hash computeHash() {
    return Domain.hashUntagged(out -> Codec.of(LogId.class).write(out, this));
  }
}
