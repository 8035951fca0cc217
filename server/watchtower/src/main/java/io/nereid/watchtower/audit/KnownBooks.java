package io.nereid.watchtower.audit;

import io.nereid.peer.watchtower.CheckpointBooks;
import io.nereid.protocol.audit.ZonePosition;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.CheckpointEvidence;

/** The books in a zone's last report, which an idle zone's next reports omit. */
record KnownBooks(Hash hash, Books books) {
  static final KnownBooks NONE = new KnownBooks(Hash.ZERO, CheckpointBooks.OMITTED);

  /** Returns {@code report} for a receiver that has the books with {@code knownHash}. */
  static ZoneReport omitBooks(ZoneReport report, Hash knownHash) {
    return replaceBooks(report, knownHash, CheckpointBooks.OMITTED);
  }

  ZoneReport restoreBooks(ZoneReport report) {
    return replaceBooks(report, hash, books);
  }

  /** Returns the books in {@code report}, or these if it has none. */
  KnownBooks updateFrom(ZoneReport report) {
    ZonePosition position = report.position();
    BlockHeader header = position == null ? null : position.findHeader();
    if (position == null || header == null || header.booksHash().equals(hash)) {
      return this;
    }
    // The header's hash is not trusted, or wrong books would enter other senders' reports.
    Books reported = position.getBooks(1);
    return new KnownBooks(reported.computeHash(), reported);
  }

  private static ZoneReport replaceBooks(ZoneReport report, Hash hash, Books books) {
    if (report.position()
            instanceof
            ZonePosition.Checkpoint(
                CheckpointEvidence(SignedHeader block, Entry.Checkpoint checkpoint))
        && block.header().booksHash().equals(hash)) {
      CheckpointEvidence replaced =
          new CheckpointEvidence(block, CheckpointBooks.withBooks(checkpoint, books));
      return new ZoneReport(
          new ZonePosition.Checkpoint(replaced), report.closedEpoch(), report.exits());
    } else if (report.position() instanceof ZonePosition.LatestBlock(SignedHeader block, _)
        && block.header().booksHash().equals(hash)) {
      return new ZoneReport(
          new ZonePosition.LatestBlock(block, books), report.closedEpoch(), report.exits());
    }
    return report;
  }
}
