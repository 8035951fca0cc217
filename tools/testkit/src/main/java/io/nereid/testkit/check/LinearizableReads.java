package io.nereid.testkit.check;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.channel.Transfer;

/** P1: a read reflects every payment to the channel, and every block, that anyone saw before it. */
final class LinearizableReads extends Invariant {
  LinearizableReads(History history) {
    super("P1", history);
  }

  @Override
  void onView(ReadStart start, ChannelView view) {
    require(
        view.channel().equals(start.channel()),
        "a read of %s returned %s",
        start.channel(),
        view.channel());
    require(
        view.blockHeight() >= start.blockHeight(),
        "a read of %s returned block_height %d after a client saw block %d",
        start.channel(),
        view.blockHeight(),
        start.blockHeight());
    require(
        !start.finalIncome().isGreaterThan(view.totals().creditTotal()),
        "a read of %s returned credit_total %s after payments of %s were final",
        start.channel(),
        view.totals().creditTotal(),
        start.finalIncome());
  }

  @Override
  void onPendingState(ReadStart start, Transfer terms, boolean isFinalityUnknown) {
    long ordinal = history.getChannel(terms.sender()).finalOrdinals.get(terms.sequence());
    require(
        ordinal == 0 || ordinal > start.finalCount(),
        "a read of %s returned state %d as pending after a client held its receipt, %s",
        start.channel(),
        terms.sequence(),
        isFinalityUnknown
            ? "with nereid-finality: unknown outside any fault"
            : "without nereid-finality: unknown");
  }

  @Override
  void onCreditHead(ReadStart start, long creditSequence) {
    require(
        creditSequence >= start.creditSequence(),
        "a read of %s returned credit_sequence %d after a client saw credit %d",
        start.channel(),
        creditSequence,
        start.creditSequence());
  }
}
