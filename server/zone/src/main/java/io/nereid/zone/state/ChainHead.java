package io.nereid.zone.state;

import io.nereid.protocol.core.Hash;

/** Where a zone's chain of blocks stands. */
public record ChainHead(long height, Hash hash, long time, long epoch, long ledgerHeight) {
  static final ChainHead INITIAL = new ChainHead(0, Hash.ZERO, 0, 0, 0);

  ChainHead withLedgerHeight(long newLedgerHeight) {
    return new ChainHead(height, hash, time, epoch, newLedgerHeight);
  }
}
