package io.nereid.protocol.core;

import io.nereid.crypto.Ed25519;
import java.util.ArrayList;
import java.util.List;

/** Signatures that are verified together, which costs less than verifying each. */
public final class SignatureBatch {
  private final List<byte[]> keys = new ArrayList<>();
  private final List<byte[]> messages = new ArrayList<>();
  private final List<byte[]> signatures = new ArrayList<>();

  /** Adds a signature over {@code message}, which {@link Domain#encode} produced. */
  public void add(PublicKey key, byte[] message, Signature signature) {
    keys.add(key.toBytes());
    messages.add(message);
    signatures.add(signature.toBytes());
  }

  public int size() {
    return keys.size();
  }

  /** Returns the validity of each signature, in the order of {@link #add}. */
  public boolean[] verify() {
    return Ed25519.verifyBatch(
        keys.toArray(byte[][]::new),
        messages.toArray(byte[][]::new),
        signatures.toArray(byte[][]::new));
  }
}
