package io.nereid.runtime.disk;

import io.nereid.protocol.codec.NewerVersionException;
import io.nereid.protocol.core.Hash;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The stored form of a small value: magic number, format version, network id, hash of the role,
 * content, CRC32C of all five. Version 1 has no network id and no role.
 */
final class Envelope {
  static final int FIRST_VERSION = 1;
  static final int VERSION = 2;

  private static final int PREFIX_BYTES = 2 * Integer.BYTES;
  private static final int IDENTITY_BYTES = Hash.BYTES + Long.BYTES;

  private final int magic;
  private final Hash networkId;
  private final String role;
  private final long roleHash;

  Envelope(int magic, FileIdentity identity) {
    this.magic = magic;
    this.networkId = identity.networkId();
    this.role = identity.role();
    this.roleHash = identity.hashRole();
  }

  static int getOverheadBytes(int version) {
    return PREFIX_BYTES + (version == FIRST_VERSION ? 0 : IDENTITY_BYTES) + Integer.BYTES;
  }

  /** Returns the format version that {@code file} states, without verifying it. */
  static int peekVersion(DiskFile file) {
    ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
    file.read(0, prefix);
    return prefix.getInt(Integer.BYTES);
  }

  byte[] wrap(int version, byte[] content) {
    ByteBuffer buffer = ByteBuffer.allocate(getOverheadBytes(version) + content.length);
    buffer.putInt(magic).putInt(version);
    if (version != FIRST_VERSION) {
      buffer.put(networkId.toBytes()).putLong(roleHash);
    }
    return buffer.put(content).putInt(computeChecksum(buffer.array())).array();
  }

  /** Verifies the first {@code byteCount} bytes of {@code file} and returns their content. */
  byte[] read(DiskFile file, long byteCount, String path) {
    long size = file.size();
    if (byteCount > Math.min(size, Integer.MAX_VALUE - 8)
        || byteCount < getOverheadBytes(peekVersion(file))) {
      throw new CorruptDataException(path + " has an invalid size of " + size + " bytes");
    }
    ByteBuffer buffer = ByteBuffer.allocate((int) byteCount);
    file.read(0, buffer);
    int checksumOffset = buffer.capacity() - Integer.BYTES;
    if (buffer.flip().getInt() != magic
        || buffer.getInt(checksumOffset) != computeChecksum(buffer.array())) {
      throw new CorruptDataException(path + " has an invalid magic number or checksum");
    }
    int version = buffer.getInt();
    if (version == VERSION) {
      verifyIdentity(buffer, path);
    } else if (version != FIRST_VERSION) {
      throw new NewerVersionException(
          path + " has format version " + version + ", expected " + VERSION);
    }
    byte[] content = new byte[checksumOffset - buffer.position()];
    buffer.get(content);
    return content;
  }

  private void verifyIdentity(ByteBuffer buffer, String path) {
    byte[] storedId = new byte[Hash.BYTES];
    buffer.get(storedId);
    if (!Hash.fromBytes(storedId).equals(networkId)) {
      throw new ForeignDataException(path, Hash.fromBytes(storedId), networkId);
    }
    if (buffer.getLong() != roleHash) {
      throw new CorruptDataException(path + " was not written as '" + role + "'");
    }
  }

  private static int computeChecksum(byte[] envelope) {
    CRC32C checksum = new CRC32C();
    checksum.update(envelope, 0, envelope.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
