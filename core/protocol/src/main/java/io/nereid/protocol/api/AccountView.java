package io.nereid.protocol.api;

import io.nereid.protocol.core.PublicKey;

/** A ledger account at block {@code height}. An unknown key has a balance of 0. */
public record AccountView(PublicKey key, long balance, long height) {}
