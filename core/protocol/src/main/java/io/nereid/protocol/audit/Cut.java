package io.nereid.protocol.audit;

import io.nereid.protocol.block.Books;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.protocol.ledger.ZoneAccount.Reclaimed;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The arithmetic of the pool equation. It checks no signature. */
public final class Cut {
  private final LedgerHead ledger;
  private final List<ZonePosition> positions;
  private final List<Books> books;

  /** {@code positions} has one element for each zone of {@code ledger}. */
  public Cut(LedgerHead ledger, List<ZonePosition> positions) {
    this.ledger = ledger;
    this.positions = positions;
    this.books = positions.stream().map(position -> position.getBooks(positions.size())).toList();
  }

  /**
   * Describes something that the ledger or a peer has consumed from {@code zone} and that the
   * zone's position does not contain, or returns null. A later block of the zone may contain it.
   */
  public @Nullable String findDeficit(int zone) {
    if (!isAvailable(zone)) {
      return null;
    }
    ZoneAccount account = ledger.getZone(zone);
    long height = positions.get(zone).getHeight();
    if (height < account.booksHeight()) {
      return "zone %d is at block %d, but the ledger has the books of its block %d"
          .formatted(zone, height, account.booksHeight());
    }
    for (int peer = 0; peer < books.size(); peer++) {
      long count = countInFlight(zone, peer);
      Int128 amount = sumInFlight(zone, peer);
      // Every transfer has a positive amount.
      if (isAvailable(peer)
          && (count < 0
              || Int128.of(count).isGreaterThan(amount)
              || (count == 0 && amount.signum() != 0))) {
        return "the link from zone %d to zone %d has %d transfers of total amount %s in flight"
            .formatted(zone, peer, count, amount);
      }
    }
    Liabilities terms = computeLiabilities(zone);
    if (terms.unpaidWithdrawals().signum() < 0) {
      return "zone %d signed withdrawals of %s, but the ledger paid %s"
          .formatted(zone, books.get(zone).ledger().sentAmount(), account.withdrawalsPaid());
    }
    Int128 owed = terms.titles().add(terms.uncreditedDeposits());
    return owed.signum() < 0
        ? "the titles of zone %d are %s after its exit payouts".formatted(zone, owed)
        : null;
  }

  /**
   * Returns the terms of {@code zone} and of its outgoing links. An unavailable zone has empty
   * books, so its terms and those of its links mean nothing alone, but their sum is its remainder.
   */
  Liabilities computeLiabilities(int zone) {
    ZoneAccount account = ledger.getZone(zone);
    Books own = books.get(zone);
    Int128 inFlight = Int128.ZERO;
    Int128 remainder = Int128.ZERO;
    for (int peer = 0; peer < books.size(); peer++) {
      if (isAvailable(peer)) {
        inFlight = inFlight.add(sumInFlight(zone, peer));
      } else {
        remainder = remainder.add(sumInFlight(zone, peer));
      }
    }
    Liabilities terms =
        new Liabilities(
            own.titlesTotal().subtract(account.exitPayoutsPaid().subtract(own.exitPayoutsSeen())),
            account.depositsTotal().subtract(own.ledger().receivedAmount()),
            inFlight,
            own.ledger().sentAmount().subtract(account.withdrawalsPaid()),
            remainder);
    return isAvailable(zone)
        ? terms
        : new Liabilities(Int128.ZERO, Int128.ZERO, Int128.ZERO, Int128.ZERO, terms.computeTotal());
  }

  private boolean isAvailable(int zone) {
    return !(positions.get(zone) instanceof ZonePosition.Unavailable);
  }

  private long countInFlight(int source, int destination) {
    return books.get(source).getPeer(destination).sentCount()
        - books.get(destination).getPeer(source).receivedCount()
        - getReclaimed(source, destination).count();
  }

  private Int128 sumInFlight(int source, int destination) {
    Int128 sent = books.get(source).getPeer(destination).sentAmount();
    Int128 received = books.get(destination).getPeer(source).receivedAmount();
    return sent.subtract(received).subtract(getReclaimed(source, destination).amount());
  }

  private Reclaimed getReclaimed(int source, int destination) {
    for (Reclaimed reclaimed : ledger.getZone(source).reclaimed()) {
      if (reclaimed.recipientZone() == destination) {
        return reclaimed;
      }
    }
    return new Reclaimed(destination, 0, Int128.ZERO);
  }
}
