package io.nereid.protocol.evidence;

import io.nereid.protocol.core.Hash;

/** The recipient zone's signature on a transfer. */
public record Countersignature(Hash creditStateHash, Inclusion inclusion) {}
