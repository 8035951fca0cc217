package io.nereid.zone.state;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.Map;
import javax.crypto.Cipher;
import javax.crypto.spec.ChaCha20ParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A collision-resistant digest of a set, with the parameters of LtHash16. An element's hash is a
 * ChaCha20 key, whose first 2,048 bytes of keystream are 1,024 little-endian numbers. These vectors
 * are added modulo 2^16. One thread at a time uses it.
 */
final class LatticeHash {
  private static final int DIMENSION = 1_024;
  private static final int MAX_PENDING_COUNT = 256;
  private static final byte[] ZEROS = new byte[DIMENSION * Short.BYTES];
  private static final ChaCha20ParameterSpec ZERO_NONCE =
      new ChaCha20ParameterSpec(new byte[12], 0);

  private final Cipher cipher;
  private final byte[] bytes = new byte[ZEROS.length];
  private final ShortBuffer numbers =
      ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asShortBuffer();
  private final short[] vector = new short[DIMENSION];
  private final short[] sum = new short[DIMENSION];

  /** An element that is soon removed again, such as a busy channel's row, needs no vector. */
  private final Map<Hash, Integer> pendingFactors = new HashMap<>();

  private @Nullable Hash cachedHash;

  LatticeHash() {
    try {
      cipher = Cipher.getInstance("ChaCha20");
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has ChaCha20", e);
    }
  }

  void addMultiple(Hash element, int factor) {
    pendingFactors.merge(
        element, factor, (prior, added) -> prior + added == 0 ? null : prior + added);
    cachedHash = null;
    if (pendingFactors.size() == MAX_PENDING_COUNT) {
      addPending();
    }
  }

  void addPending() {
    pendingFactors.forEach(this::addVector);
    pendingFactors.clear();
  }

  private void addVector(Hash element, int factor) {
    try {
      // Encryption would reject the same key twice in a row.
      cipher.init(
          Cipher.DECRYPT_MODE, new SecretKeySpec(element.toBytes(), "ChaCha20"), ZERO_NONCE);
      cipher.update(ZEROS, 0, ZEROS.length, bytes);
    } catch (GeneralSecurityException e) {
      throw new AssertionError("a hash is a valid ChaCha20 key", e);
    }
    numbers.get(0, vector);
    short shortFactor = (short) factor;
    for (int i = 0; i < DIMENSION; i++) {
      sum[i] = (short) (sum[i] + shortFactor * vector[i]);
    }
  }

  Hash toHash() {
    if (cachedHash == null) {
      addPending();
      numbers.put(0, sum);
      cachedHash = Domain.LATTICE_SUM.hashWith(out -> out.writeRaw(bytes, 0, bytes.length));
    }
    return cachedHash;
  }
}
