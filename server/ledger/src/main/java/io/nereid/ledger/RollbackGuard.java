package io.nereid.ledger;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import java.util.function.LongSupplier;

/**
 * Stops the ledger once a follower shows a signed header that the log lacks. It stores that header,
 * so that a restart cannot continue the fork. Owned by the event loop.
 */
final class RollbackGuard {
  private static final String FILE_NAME = "lost-header";
  private static final Codec<SignedLedgerHeader> CODEC =
      Codec.of(SignedLedgerHeader.class).withVersion(1);

  private final Disk disk;
  private final Genesis genesis;
  private final BlockStore store;
  private final LongSupplier durableHeight;
  private final AtomicFile file;

  /** Throws if the log still lacks a header that stopped an earlier process. */
  RollbackGuard(
      Disk disk,
      FileIdentity identity,
      Genesis genesis,
      BlockStore store,
      LongSupplier durableHeight) {
    this.disk = disk;
    this.genesis = genesis;
    this.store = store;
    this.durableHeight = durableHeight;
    this.file = new AtomicFile(disk, FILE_NAME, identity.resolve(FILE_NAME));
    file.read().map(CODEC::decode).ifPresent(this::requireRestored);
  }

  /**
   * Runs {@code onConfirmed} if the log holds {@code known}. It never runs if the log cannot be
   * read now, so the follower repeats its request.
   */
  void checkHeader(LedgerLeader leader, SignedLedgerHeader known, Runnable onConfirmed) {
    if (known.header().height() <= durableHeight.getAsLong()) {
      compareHeader(known, onConfirmed);
    } else {
      // A deposed leader lacks its successor's blocks, and commits nothing.
      leader.runWhenCommitted(() -> compareHeader(known, onConfirmed));
    }
  }

  private void compareHeader(SignedLedgerHeader known, Runnable onConfirmed) {
    long height = known.header().height();
    if (height < 1 || height > durableHeight.getAsLong()) {
      haltIfSigned(known);
      return;
    }
    store.tryReadBlocks(
        height,
        1,
        blocks -> {
          for (LedgerBlock block : blocks) {
            if (block.head().signedHeader().header().equals(known.header())) {
              onConfirmed.run();
            } else {
              haltIfSigned(known);
            }
          }
        });
  }

  private void requireRestored(SignedLedgerHeader lost) {
    long height = lost.header().height();
    if (height > durableHeight.getAsLong() || !store.readHeader(height).equals(lost.header())) {
      throw createFailure(lost);
    }
    disk.delete(FILE_NAME);
    disk.syncDirectory();
  }

  private void haltIfSigned(SignedLedgerHeader known) {
    try {
      known.verify(genesis);
    } catch (VerificationException _) {
      return;
    }
    file.write(CODEC.encode(known));
    throw createFailure(known);
  }

  private CorruptDataException createFailure(SignedLedgerHeader lost) {
    return new CorruptDataException(
        "a follower holds block %d with hash %s, recorded in %s/%s, but the log %s, which ends at block %d, lacks it: the disk is old or empty"
            .formatted(
                lost.header().height(),
                lost.header().computeHash(),
                disk,
                FILE_NAME,
                store,
                durableHeight.getAsLong()));
  }
}
