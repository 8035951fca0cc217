package io.nereid.protocol.ledger;

import io.nereid.protocol.core.Backports;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;
import java.time.Duration;
import java.util.List;

/**
 * The public state that version 2 of the ledger's rules adds to a {@link LedgerSummary}. It has its
 * own signature, so that clients that predate it still verify every head.
 *
 * @param headerHash the ledger block that it describes
 * @param fallbackWindow how many blocks a sealed zone waits for attestations
 */
public record DisputeSummary(Hash headerHash, long fallbackWindow, List<ZoneDisputes> zones) {
  private static final Duration DEFAULT_FALLBACK_DELAY = Duration.ofDays(7);

  /** A summary with the ledger's signature. */
  public record Signed(DisputeSummary summary, Signature signature) {}

  public static long getDefaultFallbackWindow(Genesis genesis) {
    return Math.max(
        genesis.challengeWindow(),
        Backports.ceilDiv(DEFAULT_FALLBACK_DELAY.toMillis(), genesis.blockIntervalMillis()));
  }

  public Signed sign(SigningKey ledgerKey) {
    return new Signed(this, ledgerKey.sign(Domain.DISPUTE_SUMMARY, this));
  }
}
