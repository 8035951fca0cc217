package io.nereid.runtime.disk;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import java.nio.charset.StandardCharsets;

/**
 * What a file's checksums cover besides its content, so that an intact file is valid only where it
 * was written. A file of another network throws {@link ForeignDataException}, and one with another
 * {@code role} throws {@link CorruptDataException}. Files of format version 1 have no identity.
 *
 * @param role the file's purpose in its network, such as {@code zone-3/generation-1/log}
 */
public record FileIdentity(Hash networkId, String role) {
  /** For a file that belongs to no network. */
  public static final FileIdentity NONE = new FileIdentity(Hash.ZERO, "");

  public FileIdentity resolve(String name) {
    return new FileIdentity(networkId, role + "/" + name);
  }

  long hashRole() {
    return Domain.hashUntagged(out -> out.writeRaw(role.getBytes(StandardCharsets.UTF_8))).word0();
  }
}
