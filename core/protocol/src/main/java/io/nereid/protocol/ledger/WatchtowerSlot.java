package io.nereid.protocol.ledger;

import io.nereid.protocol.core.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * One of the three positions whose holders may attest a sealed zone. A watchtower and its
 * replacement share a slot, so they never count as two.
 *
 * @param generation counts the slot's keys from 1; 0 until the first is registered
 * @param key absent before the first registration, and while the slot is lost
 * @param lost true from the operator's declaration until the next generation is registered
 */
public record WatchtowerSlot(int generation, @Nullable PublicKey key, boolean lost) {
  public static final int SLOTS_PER_ZONE = 3;
  public static final WatchtowerSlot UNREGISTERED = new WatchtowerSlot(0, null, false);
}
