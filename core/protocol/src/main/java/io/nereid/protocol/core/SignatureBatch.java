package io.nereid.protocol.core;

import io.nereid.crypto.Ed25519;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Signatures that are verified together, which costs less than verifying each. */
public final class SignatureBatch {
  private final List<byte[]> keys = new ArrayList<>();
  private final List<byte[]> messages = new ArrayList<>();
  private final List<byte[]> signatures = new ArrayList<>();

  /**
   * Verifies, as one batch, the signatures that {@code collector} adds for each group. A group is
   * valid if all its signatures are, and {@code collector} throws no {@link VerificationException}.
   */
  public static <G> boolean[] verifyGroups(
      List<G> groups, BiConsumer<G, SignatureBatch> collector) {
    SignatureBatch batch = new SignatureBatch();
    boolean[] valid = new boolean[groups.size()];
    int[] ends = new int[groups.size()];
    for (int i = 0; i < ends.length; i++) {
      try {
        collector.accept(groups.get(i), batch);
        valid[i] = true;
      } catch (VerificationException e) {
        valid[i] = false;
      }
      ends[i] = batch.size();
    }
    boolean[] results = batch.verify();
    int index = 0;
    for (int i = 0; i < ends.length; i++) {
      while (index < ends[i]) {
        valid[i] &= results[index++];
      }
    }
    return valid;
  }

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

  /** Like {@link #verify}, if every key is a zone's. See {@link Ed25519#verifyRecurringKeys}. */
  public boolean[] verifyRecurringKeys() {
    return Ed25519.verifyRecurringKeys(
        keys.toArray(byte[][]::new),
        messages.toArray(byte[][]::new),
        signatures.toArray(byte[][]::new));
  }
}
