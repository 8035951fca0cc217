package io.nereid.protocol.channel;

import io.nereid.protocol.core.Hash;

/** The private part of a state. {@code salt} keeps the payee from guessing {@code totals}. */
public record StateOpening(Totals totals, Hash salt) {}
