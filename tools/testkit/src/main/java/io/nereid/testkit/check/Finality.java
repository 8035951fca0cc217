package io.nereid.testkit.check;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.LedgerHeader;
import io.nereid.testkit.check.TransferTable.Flag;
import java.util.LinkedHashMap;
import java.util.Map;

/** P1: a final transfer is never reclaimed, and neither a rebuild nor the ledger drops a block. */
final class Finality extends Invariant {
  private record Generation(int zone, int number) {}

  private final Map<Generation, Long> releasedHeights = new LinkedHashMap<>();
  private final FingerprintArray ledgerHashes = new FingerprintArray();

  Finality(History history) {
    super("P1", history);
  }

  @Override
  void onTransferChanged(Hash id) {
    require(
        !history.transfers.hasFlag(id, Flag.FINAL)
            || !history.transfers.hasFlag(id, Flag.RECLAIMED),
        "transfer %s is both final and reclaimed",
        id);
  }

  @Override
  void onHeaderReleased(BlockHeader header) {
    releasedHeights.merge(
        new Generation(header.zone(), header.generation()), header.height(), Math::max);
  }

  @Override
  void onLedgerHead(LedgerHead head) {
    LedgerHeader header = head.signedHeader().header();
    require(
        ledgerHashes.merge(header.height(), header.computeHash())
            && ledgerHashes.merge(header.height() - 1, header.priorHash()),
        "the ledger's chain has two versions at height %d",
        header.height());
    releasedHeights.forEach(this::checkCuts);
  }

  @Override
  void onFinished() {
    releasedHeights.forEach(this::checkCuts);
  }

  private void checkCuts(Generation generation, long height) {
    require(
        !NoEquivocation.isVoid(history.registry, generation.zone, generation.number, height),
        "a client saw block %d of zone %d, generation %d, but a rebuild cut the chain below it",
        height,
        generation.zone,
        generation.number);
  }
}
