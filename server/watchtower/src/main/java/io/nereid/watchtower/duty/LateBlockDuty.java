package io.nereid.watchtower.duty;

import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.Claim;
import io.nereid.watchtower.history.read.ZoneHistory;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Completes the exits of a zone whose books froze below this watchtower's head. The ledger cannot
 * add deliveries to a credit total above the books, so it needs each channel's last credit that
 * they cover, and the receipt of every later one.
 */
final class LateBlockDuty {
  private static final int BATCH_SIZE = Claim.Payments.MAX_PAYMENTS;

  /** The entries of block {@code height} from {@code firstIndex}, as many as one claim carries. */
  private record Batch(long height, int firstIndex) {}

  private final DutyContext context;
  private final ExitDuty exits;
  private final ClaimSubmitter<Batch> receipts;
  private final ClaimSubmitter<Address> coveredCredits;
  private long enqueuedHeight;
  private int enqueuedExitCount;
  private boolean reading;

  LateBlockDuty(DutyContext context, ExitDuty exits) {
    this.context = context;
    this.exits = exits;
    Duration retryPeriod = context.schedule().getRetryPeriod();
    this.receipts =
        new ClaimSubmitter<>(
            context,
            "late_receipts",
            retryPeriod,
            (batches, callback) ->
                context.readClaims(batches, LateBlockDuty::buildReceipts, callback));
    this.coveredCredits =
        new ClaimSubmitter<>(
            context,
            "covered_credit",
            retryPeriod,
            (channels, callback) -> {
              long booksHeight = context.getAccount().booksHeight();
              context.readClaims(
                  channels,
                  (history, channel) -> buildCoveredCredit(history, channel, booksHeight),
                  callback);
            });
  }

  void checkDue() {
    long booksHeight = context.getAccount().booksHeight();
    long headHeight = context.archive().getStatus().actionableHeight();
    if (!context.getDisputes().isFrozen() || headHeight <= booksHeight) {
      return;
    }
    List<Address> channels = exits.listChannels(enqueuedExitCount);
    channels.forEach(
        channel ->
            coveredCredits.add(
                channel, context.schedule().getDelay(channel.key().value().word0())));
    enqueuedExitCount += channels.size();
    long fromHeight = Math.max(enqueuedHeight, booksHeight) + 1;
    if (!reading && fromHeight <= headHeight) {
      reading = true;
      context
          .archive()
          .<List<ProvenBlock>>read(
              history -> history.readBlocks(fromHeight, headHeight),
              blocks -> {
                reading = false;
                if (blocks != null) {
                  blocks.forEach(block -> enqueueBatches(block.getHeader()));
                }
              });
    }
  }

  private void enqueueBatches(BlockHeader header) {
    enqueuedHeight = header.height();
    for (int index = 0; index < header.entryCount(); index += BATCH_SIZE) {
      receipts.add(new Batch(header.height(), index), context.schedule().getDelay(header.height()));
    }
  }

  private static @Nullable Claim buildReceipts(ZoneHistory history, Batch batch) {
    ProvenBlock block = history.readBlocks(batch.height, batch.height).getFirst();
    List<Receipt> receipts =
        IntStream.range(
                batch.firstIndex,
                Math.min(batch.firstIndex + BATCH_SIZE, block.getHeader().entryCount()))
            .filter(index -> block.getEntry(index) instanceof Entry.Credit)
            .mapToObj(index -> Objects.requireNonNull(block.getCreditRecord(index).toReceipt()))
            .toList();
    return receipts.isEmpty() ? null : new Claim.Payments(List.of(), receipts);
  }

  /** A credit chain ascends in height, so a binary search finds the last covered credit. */
  private static @Nullable Claim buildCoveredCredit(
      ZoneHistory history, Address channel, long booksHeight) {
    CreditEvidence covered = null;
    long low = 1;
    long high = history.findCreditHead(channel);
    while (low <= high) {
      long middle = (low + high) / 2;
      CreditEvidence credit =
          history.readCredits(PageQuery.ofSingle(channel, middle)).credits().getFirst().credit();
      if (credit.inclusion().header().height() <= booksHeight) {
        covered = credit;
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return covered == null ? null : new Claim.Challenge(channel, null, covered, null);
  }
}
