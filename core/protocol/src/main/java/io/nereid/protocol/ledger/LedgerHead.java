package io.nereid.protocol.ledger;

import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.VerificationException;

/** A signed ledger header with the summary that it commits to. */
public record LedgerHead(SignedLedgerHeader signedHeader, LedgerSummary summary) {
  public long getHeight() {
    return signedHeader.header().height();
  }

  public ZoneAccount getZone(int zone) {
    return summary.zones().get(zone);
  }

  public KeyRegistry toRegistry() {
    return new KeyRegistry(
        signedHeader.header().networkId(),
        summary.zones().stream().map(ZoneAccount::keys).toList());
  }

  public void verify(Genesis genesis) {
    signedHeader.verify(genesis);
    if (!summary.computeHash().equals(signedHeader.header().summaryHash())) {
      throw new VerificationException("the summary does not match ledger block " + getHeight());
    }
  }
}
