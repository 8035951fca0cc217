package io.nereid.protocol.ledger;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import java.util.List;

/**
 * The public state of the contract after a block.
 *
 * @param pool the money that the contract holds for channels: all slices, without bonds
 */
public record LedgerSummary(Int128 pool, List<ZoneAccount> zones) {
  public Hash computeHash() {
    return Domain.LEDGER_SUMMARY.hash(this);
  }
}
