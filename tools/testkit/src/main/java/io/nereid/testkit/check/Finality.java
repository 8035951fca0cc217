package io.nereid.testkit.check;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.LedgerHeader;
import io.nereid.testkit.check.TransferTable.Flag;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** P1: a transfer reaches its payee once, and neither a rebuild nor the ledger drops a block. */
final class Finality extends Invariant {
  private record Generation(int zone, int number) {}

  private final Map<Generation, Long> releasedHeights = new LinkedHashMap<>();
  private final Set<Hash> deliveredIds = new HashSet<>();
  private final FingerprintArray ledgerHashes = new FingerprintArray();

  Finality(History history) {
    super("P1", history);
  }

  @Override
  void onTransferChanged(Hash id) {
    LedgerEvent.PaymentDelivered delivery = history.deliveries.get(id);
    require(
        delivery == null || !delivery.asDeposit() || !history.transfers.hasFlag(id, Flag.FINAL),
        "transfer %s is both final and delivered as a deposit",
        id);
  }

  @Override
  void onLedgerBlock(LedgerBlock block) {
    for (LedgerEvent event : block.events()) {
      if (event instanceof LedgerEvent.PaymentDelivered delivery) {
        require(
            deliveredIds.add(delivery.transferId()),
            "transfer %s was delivered twice",
            delivery.transferId());
      }
    }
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
