package io.nereid.protocol.evidence;

import io.nereid.protocol.channel.StateOpening;

/** A state that the owner and their zone signed, with its totals. Private to the owner. */
public record StateEvidence(DebitEvidence debit, StateOpening opening) {}
