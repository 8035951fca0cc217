package io.nereid.protocol.api;

import io.nereid.protocol.evidence.StateRecord;
import java.util.List;

/** Consecutive elements of a state chain, whose head was {@code headSequence} at the read. */
public record StatePage(List<StateRecord> states, long headSequence) {}
