package io.nereid.protocol.api;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.grant.ActivePolicy;
import org.jspecify.annotations.Nullable;

/** A channel's policy at a released block, if it has one. No signature covers it. */
public record PolicyView(@Nullable ActivePolicy policy) {
  public long computeNextNumber() {
    return policy == null ? 1 : policy.terms().number() + 1;
  }

  public Hash computePriorHash() {
    return policy == null ? Hash.ZERO : policy.terms().computeHash();
  }
}
