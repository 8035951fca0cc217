package io.nereid.protocol.api;

import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateRecord;
import org.jspecify.annotations.Nullable;

/** The latest element of each chain: all that an exit needs. */
public record ChannelEvidence(@Nullable StateRecord state, @Nullable CreditRecord credit) {}
