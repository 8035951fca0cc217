package io.nereid.protocol.evidence;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedHeader;

/** A checkpoint with the signed header of the block that holds it. */
public record CheckpointEvidence(
    SignedHeader block, @JsonTypeInfo(use = JsonTypeInfo.Id.NONE) Entry.Checkpoint checkpoint) {}
