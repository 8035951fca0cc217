package io.nereid.protocol.ledger;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.VerificationException;

/** A ledger header with the ledger's signature. */
public record SignedLedgerHeader(LedgerHeader header, Signature signature) {
  public void verify(Genesis genesis) {
    if (!header.networkId().equals(genesis.computeNetworkId())
        || !genesis.ledgerKey().verify(Domain.LEDGER_HEADER, header, signature)) {
      throw new VerificationException(
          "ledger block " + header.height() + " is not signed by this network's ledger");
    }
  }
}
