package io.nereid.protocol.api;

import io.nereid.protocol.evidence.StateRecord;
import java.util.List;

/** Consecutive elements of a state chain, whose head was {@code headSequence} at the read. */
public record StatePage(List<StateRecord> states, long headSequence) {
  /** The highest sequence of either chain that a read may name. */
  public static final long MAX_SEQUENCE = Long.MAX_VALUE / 2;
}
