package io.nereid.zone.leader;

import io.nereid.protocol.api.ExitPage;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.ClosingTotals;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneDisputes;
import io.nereid.runtime.ScopedLoop;
import io.nereid.zone.state.Channel;
import io.nereid.zone.state.ZoneState;
import java.util.List;

/**
 * Approves the zone's exits on the ledger, by signing their channels' totals. The zone never debits
 * an exiting channel, so any leader can do that from its state. Owned by the event loop.
 */
final class ClosingPublisher {
  private final ZoneContext context;
  private final ScopedLoop loop;
  private final ZoneState state;
  private final int generation;
  private final SigningKey key;
  private final ReleaseQueue releases;
  private long attemptedLedgerHeight;
  private boolean fetching;

  ClosingPublisher(
      ZoneContext context,
      ScopedLoop loop,
      ZoneState state,
      int generation,
      SigningKey key,
      ReleaseQueue releases) {
    this.context = context;
    this.loop = loop;
    this.state = state;
    this.generation = generation;
    this.key = key;
    this.releases = releases;
  }

  /** Makes one attempt for each ledger block that the zone has consumed. */
  void onReleased(BlockHeader header) {
    LedgerHead head = context.ledger().getHead();
    if (head == null || fetching || header.ledgerHeight() <= attemptedLedgerHeight) {
      return;
    }
    ZoneDisputes disputes = head.getDisputes(context.getZone());
    int firstIndex = disputes.approvedExitCount();
    if (firstIndex < disputes.exitCount()) {
      attemptedLedgerHeight = header.ledgerHeight();
      fetching = true;
      context
          .ledger()
          .fetchExits(
              context.getZone(),
              firstIndex,
              ExitTotals.MAX_PER_CLAIM,
              loop.bind((ExitPage page) -> submitTotals(firstIndex, page)));
    }
  }

  private void submitTotals(int firstIndex, ExitPage page) {
    fetching = false;
    List<ExitTotals> exits =
        page.exits().stream()
            .map(exit -> state.getChannel(exit.channel()))
            .takeWhile(Channel::exiting)
            .map(
                channel ->
                    new ExitTotals(
                        channel.key(),
                        channel.sequence(),
                        channel.totals().debitTotal(),
                        channel.totals().creditTotal()))
            .toList();
    if (!exits.isEmpty()) {
      ClosingTotals totals =
          new ClosingTotals(
              state.getNetworkId(),
              context.getZone(),
              generation,
              state.getHead().height(),
              firstIndex,
              exits);
      // A rebuild may void an unreleased block, and with it a credit or the exit's notice.
      releases.runWhenReleased(() -> context.ledger().submit(totals.sign(key)));
    }
  }
}
