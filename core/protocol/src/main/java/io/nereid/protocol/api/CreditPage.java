package io.nereid.protocol.api;

import io.nereid.protocol.evidence.CreditRecord;
import java.util.List;

/** Consecutive elements of a credit chain, whose head was {@code headSequence} at the read. */
public record CreditPage(List<CreditRecord> credits, long headSequence) {}
