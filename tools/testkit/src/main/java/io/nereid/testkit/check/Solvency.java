package io.nereid.testkit.check;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;

/** P3: no balance is negative, and the pool is what was deposited minus what was paid out. */
final class Solvency extends Invariant {
  private Int128 depositsLessExits = Int128.ZERO;
  private Int128 withdrawalsPaid = Int128.ZERO;

  Solvency(History history) {
    super("P3", history);
  }

  @Override
  void onStateOpened(Transfer terms, Totals totals) {
    require(
        totals.computeBalance().signum() >= 0,
        "state %d of %s was signed with the balance %s",
        terms.sequence(),
        terms.sender(),
        totals.computeBalance());
  }

  @Override
  void onView(ReadStart start, ChannelView view) {
    Int128 title = view.totals().computeBalance();
    require(
        view.balance().signum() >= 0
            && (view.exiting()
                ? !view.balance().isGreaterThan(title)
                : view.balance().equals(title)),
        "%s has the balance %s with %s",
        view.channel(),
        view.balance(),
        view.totals());
  }

  @Override
  void onLedgerBlock(LedgerBlock block) {
    for (LedgerEvent event : block.events()) {
      if (event instanceof LedgerEvent.Credited credited) {
        depositsLessExits = depositsLessExits.add(credited.amount());
      } else if (event instanceof LedgerEvent.PaymentDelivered delivery && delivery.asDeposit()) {
        depositsLessExits = depositsLessExits.subtract(delivery.amount());
      } else if (event instanceof LedgerEvent.ExitPaid payout) {
        depositsLessExits = depositsLessExits.subtract(payout.amount());
      }
    }
    LedgerHead head = block.head();
    withdrawalsPaid = Int128.ZERO;
    for (ZoneAccount account : head.summary().zones()) {
      withdrawalsPaid = withdrawalsPaid.add(account.withdrawalsPaid());
      require(
          account.slice().add(account.bond()).signum() >= 0,
          "ledger block %d has the slice %s with the bond %s",
          head.getHeight(),
          account.slice(),
          account.bond());
    }
    Int128 expected = depositsLessExits.subtract(withdrawalsPaid);
    require(
        head.summary().pool().equals(expected),
        "ledger block %d has the pool %s, expected %s",
        head.getHeight(),
        head.summary().pool(),
        expected);
    int claimCount = head.signedHeader().header().claimCount();
    require(
        claimCount <= Genesis.CLAIMS_PER_BLOCK,
        "ledger block %d has %d claims",
        head.getHeight(),
        claimCount);
  }

  @Override
  void onFinished() {
    require(
        withdrawalsPaid.equals(history.withdrawalsSigned),
        "the ledger paid withdrawals of %s, but zones signed %s",
        withdrawalsPaid,
        history.withdrawalsSigned);
  }
}
