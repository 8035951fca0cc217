package io.nereid.zone.replica;

import io.nereid.protocol.core.SigningKey;

/**
 * A zone's signing key. It signs only blocks of one log, so replicas of an older or a newer log can
 * never sign the same height with it.
 *
 * @param logGeneration 0 for the log that a group starts with; each rebuild of the group raises it
 * @param isMoved the key came with its zone from another group, whose chain the log must adopt
 */
public record ReplicaKey(SigningKey signingKey, int logGeneration, boolean isMoved) {
  public ReplicaKey(SigningKey signingKey, int logGeneration) {
    this(signingKey, logGeneration, false);
  }
}
