package io.nereid.testkit.check;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerHead;

/**
 * One rule over the facts that {@link HistoryChecker} extracts from a history. Each hook runs after
 * {@link History} has absorbed the fact, and may run many times for the same fact.
 */
abstract class Invariant {
  private final String promise;
  final History history;

  Invariant(String promise, History history) {
    this.promise = promise;
    this.history = history;
  }

  void onSubmitted(Hash id) {}

  /** A header left a replica, possibly only for a watchtower. */
  void onHeaderSigned(BlockHeader header) {}

  void onDebitSigned(BlockHeader header, SignedTransfer transfer) {}

  void onCreditSigned(BlockHeader header, CreditState state) {}

  /** A header reached a client. So did the facts of all the hooks below. */
  void onHeaderReleased(BlockHeader header) {}

  void onDebit(DebitEvidence debit) {}

  void onStateOpened(Transfer terms, Totals totals) {}

  void onCredit(CreditState state) {}

  /** A zone signed {@code creditStateHash} as the credit for a transfer or a deposit. */
  void onCountersigned(Hash sourceId, Hash creditStateHash) {}

  /** {@link TransferTable} has a new flag for {@code id}. */
  void onTransferChanged(Hash id) {}

  void onView(ReadStart start, ChannelView view) {}

  void onStateHead(ReadStart start, long sequence) {}

  void onCreditHead(ReadStart start, long creditSequence) {}

  void onPendingState(ReadStart start, Transfer terms, boolean isFinalityUnknown) {}

  /** A page or stream of {@code channel} gave this element where {@code expected} was due. */
  void onChainElement(Address channel, long expected, Address owner, long sequence) {}

  void onLedgerHead(LedgerHead head) {}

  /** Runs once for each block, in order of height. */
  void onLedgerBlock(LedgerBlock block) {}

  /** Runs before {@link History} absorbs the fault. */
  void onFaultStarted() {}

  /** The network is idle, and every channel has been read. */
  void onFinished() {}

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of the product.
  final void require(boolean condition, String format, Object... arguments) {
    if (!condition) {
      history.violations.add(
          new Violation(promise, getClass().getSimpleName(), format.formatted(arguments)));
    }
  }
}
