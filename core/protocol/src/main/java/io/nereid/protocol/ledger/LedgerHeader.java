package io.nereid.protocol.ledger;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;

/** What the ledger signs, once per block. Heights start at 1, whose {@code priorHash} is zero. */
public record LedgerHeader(
    Hash networkId,
    long height,
    Hash priorHash,
    long time,
    int claimCount,
    Hash claimsRoot,
    Hash eventsHash,
    Hash summaryHash) {
  public Hash computeHash() {
    return Domain.LEDGER_HEADER.hash(this);
  }
}
