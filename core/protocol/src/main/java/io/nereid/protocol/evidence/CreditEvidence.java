package io.nereid.protocol.evidence;

import io.nereid.protocol.channel.CreditState;

/** A credit state that the channel's zone signed, with its totals. Private to the owner. */
public record CreditEvidence(CreditState state, Inclusion inclusion) {}
