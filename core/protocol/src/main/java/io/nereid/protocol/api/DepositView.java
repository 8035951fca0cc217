package io.nereid.protocol.api;

import io.nereid.protocol.core.Hash;

/** A deposit that the ledger block {@code includedAt} executed, or with 0, a queued one. */
public record DepositView(Hash id, long includedAt) {}
