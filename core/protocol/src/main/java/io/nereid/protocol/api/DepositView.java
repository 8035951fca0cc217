package io.nereid.protocol.api;

import io.nereid.protocol.core.Hash;

/** A deposit that the ledger block {@code includedAt} executed. */
public record DepositView(Hash id, long includedAt) {}
