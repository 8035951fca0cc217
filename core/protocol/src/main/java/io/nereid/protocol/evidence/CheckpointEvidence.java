package io.nereid.protocol.evidence;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedHeader;

/** A checkpoint with the signed header of the block that holds it. */
public record CheckpointEvidence(SignedHeader block, Entry.Checkpoint checkpoint) {}
