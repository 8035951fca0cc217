package io.nereid.protocol.block;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;

/**
 * What a zone signs, once per block. Its bytes depend on the committed log alone.
 *
 * @param generation which of the zone's keys signs it
 * @param height from 1; the {@code priorHash} of height 1 is zero
 * @param epoch the highest ledger height that the zone had seen
 * @param ledgerHeight the highest ledger block that the zone has consumed
 * @param time Unix milliseconds, never below the prior block's
 * @param booksHash the hash of the {@link Books} after this block
 */
public record BlockHeader(
    Hash networkId,
    int zone,
    int generation,
    long height,
    Hash priorHash,
    long epoch,
    long ledgerHeight,
    long time,
    int entryCount,
    Hash entriesRoot,
    Hash booksHash) {
  public BlockHeader {
    Ranges.require("zone", zone, 0, Genesis.MAX_ZONES - 1);
    Ranges.requirePositive("height", height);
    Ranges.requireNonNegative(
        "generation, epoch, ledger_height, time or entry_count",
        generation | epoch | ledgerHeight | time | entryCount);
  }

  public Hash computeHash() {
    return Domain.BLOCK_HEADER.hash(this);
  }

  public SignedHeader sign(SigningKey key) {
    return new SignedHeader(this, key.sign(Domain.BLOCK_HEADER, this));
  }
}
