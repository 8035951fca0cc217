package io.nereid.protocol.block;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.LedgerEvent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Folds a zone's entries into its {@link Books}. Zones and watchtowers both use it. */
public final class BooksAccumulator {
  private LinkTotals[] peers;
  private LinkTotals ledger;
  private Int128 titlesTotal;
  private Int128 exitPayoutsSeen;

  /** Null until its first use, since computing it visits every link. */
  private @Nullable Int128 netOutflow;

  public BooksAccumulator(Books initial) {
    peers = initial.peers().toArray(LinkTotals[]::new);
    ledger = initial.ledger();
    titlesTotal = initial.titlesTotal();
    exitPayoutsSeen = initial.exitPayoutsSeen();
  }

  public void apply(Entry entry) {
    if (entry instanceof Entry.Debit debit) {
      applyDebit(debit.transfer().terms());
    } else if (entry instanceof Entry.Credit credit) {
      applyCredit(credit.transfer().terms());
    } else if (entry instanceof Entry.LedgerCredit credit) {
      ledger = ledger.addReceived(credit.event().amount());
      titlesTotal = titlesTotal.add(credit.event().amount());
    } else if (entry instanceof Entry.LedgerNotice notice
        && notice.event() instanceof LedgerEvent.ExitPaid paid) {
      exitPayoutsSeen = exitPayoutsSeen.add(paid.amount());
      titlesTotal = titlesTotal.subtract(paid.amount());
    }
  }

  /** Returns the totals of the link with {@code zone}, which may be {@link Address#LEDGER_ZONE}. */
  public LinkTotals getLink(int zone) {
    if (zone < peers.length) {
      return peers[zone];
    }
    return zone == Address.LEDGER_ZONE ? ledger : LinkTotals.ZERO;
  }

  /** Returns {@link Books#computeNetOutflow} without visiting every link. */
  public Int128 getNetOutflow() {
    if (netOutflow == null) {
      netOutflow = toBooks().computeNetOutflow();
    }
    return netOutflow;
  }

  public Books toBooks() {
    return new Books(titlesTotal, exitPayoutsSeen, ledger, List.of(peers));
  }

  private void setPeer(int zone, LinkTotals totals) {
    int priorCount = peers.length;
    if (zone >= priorCount) {
      peers = Arrays.copyOf(peers, zone + 1);
      Arrays.fill(peers, priorCount, zone, LinkTotals.ZERO);
    }
    peers[zone] = totals;
  }

  private void applyDebit(Transfer terms) {
    titlesTotal = titlesTotal.subtract(terms.amount());
    if (terms.isWithdrawal()) {
      ledger = ledger.addSent(terms.amount());
    } else if (!terms.isSameZone()) {
      int peer = terms.recipient().zone();
      setPeer(peer, getLink(peer).addSent(terms.amount()));
      netOutflow = netOutflow == null ? null : netOutflow.add(terms.amount());
    }
  }

  private void applyCredit(Transfer terms) {
    titlesTotal = titlesTotal.add(terms.amount());
    if (!terms.isSameZone()) {
      int peer = terms.sender().zone();
      setPeer(peer, getLink(peer).addReceived(terms.amount()));
      netOutflow = netOutflow == null ? null : netOutflow.subtract(terms.amount());
    }
  }
}
