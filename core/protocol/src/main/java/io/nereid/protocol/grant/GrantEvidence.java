package io.nereid.protocol.grant;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.evidence.Inclusion;

/** The zone's signature on {@link Entry.Granted}: the proof that {@code grants} was logged. */
public record GrantEvidence(GrantChain grants, Inclusion inclusion) {}
