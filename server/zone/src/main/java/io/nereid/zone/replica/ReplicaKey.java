package io.nereid.zone.replica;

import io.nereid.protocol.core.SigningKey;

/**
 * A zone's signing key. It signs only blocks of one log, so replicas of an older or a newer log can
 * never sign the same height with it.
 *
 * @param logGeneration 0 for the log that a group starts with; each rebuild of the group raises it
 */
public record ReplicaKey(SigningKey signingKey, int logGeneration) {}
