package io.nereid.ledger.contract;

import io.nereid.ledger.contract.Instruction.Dispute;
import io.nereid.protocol.api.AccountView;
import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.api.DepositView;
import io.nereid.protocol.api.ExitPage;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.WithdrawalView;
import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.DebitEvidence;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers questions about a {@link Contract}. A zone out of range is a {@link MalformedException}.
 */
public final class ContractReader {
  /** A healthy zone's books arrive every 5 blocks, plus their wait in a lane of 10 a block. */
  private static final int SILENCE_BLOCKS = 15;

  private final Contract contract;

  public ContractReader(Contract contract) {
    this.contract = contract;
  }

  public int getZoneCount() {
    return contract.zones.size();
  }

  public int getChallengeWindow() {
    return contract.getChallengeWindow();
  }

  public long getPausedBlockCount() {
    return contract.getPausedBlockCount();
  }

  public boolean isSilentOrSealed(int zone) {
    ZoneAuthority authority = getZone(zone).authority;
    long booksAge = contract.getHeight() - authority.getBooks().includedAt();
    return authority.isSealed() || booksAge > SILENCE_BLOCKS + getZoneCount() / 10;
  }

  public AccountView getAccount(PublicKey key) {
    return new AccountView(key, contract.accounts.getBalance(key), contract.getHeight());
  }

  /** Finds a deposit or a bond top-up. */
  public @Nullable DepositView findDeposit(Hash id) {
    return contract.accounts.findOrder(id);
  }

  public @Nullable WithdrawalView findWithdrawal(int zone, long linkSequence) {
    ZoneRecord state = getZone(zone);
    long includedAt = state.withdrawals.findHeight(linkSequence);
    return includedAt == 0
        ? null
        : new WithdrawalView(
            zone, linkSequence, includedAt, !state.payouts.hasWithdrawal(linkSequence));
  }

  public boolean hasExit(Address channel) {
    return getZone(channel.zone()).exits.contains(channel.key());
  }

  public @Nullable ExitView findExit(Address channel) {
    Exits exits = getZone(channel.zone()).exits;
    return hasExit(channel) ? exits.getView(exits.getIndex(channel.key())) : null;
  }

  public int getExitIndex(Address channel) {
    return getZone(channel.zone()).exits.getIndex(channel.key());
  }

  /** Returns whether the fallback can pay the exit of {@code channel} within half a window. */
  public boolean needsHold(Address channel) {
    return contract.needsHold(channel);
  }

  /**
   * Returns the channel of exit {@code index} if a watchtower's request can hold it now. Requests
   * count for one fallback window, so that a faulty watchtower cannot stop a payout for good.
   */
  public @Nullable Address findExitToHold(int zone, int index) {
    ZoneRecord state = getZone(zone);
    Exits.Exit exit = state.exits.get(index);
    Address channel = new Address(zone, exit.owner());
    long dueAt =
        Math.max(exit.includedAt() + getChallengeWindow(), state.authority.getFallbackAt());
    boolean isOverdue =
        state.authority.isInFallback()
            && contract.getHeight() - dueAt >= contract.getFallbackWindow();
    return !isOverdue && needsHold(channel) ? channel : null;
  }

  public int getExitCount(int zone) {
    return getZone(zone).exits.getCount();
  }

  public ExitView getQueuedExit(Dispute exit) {
    return getZone(exit.zone()).exits.getQueuedView(exit);
  }

  /** Returns the balance that {@code exit}, which is not on the ledger yet, shows. */
  public Int128 computeBalance(Dispute exit) {
    return getZone(exit.zone()).exits.evaluateQueued(exit).computeBalance();
  }

  /** Returns whether {@code challenge}, whose exit is on the ledger, must land inside a window. */
  public boolean hasDeadline(Dispute challenge) {
    return getZone(challenge.zone()).exits.hasDeadline(challenge);
  }

  /**
   * Returns whether {@code payment} lowers an exit that the fallback may pay when a window ends.
   */
  public boolean hasDeadline(Instruction.Payment payment) {
    Instruction.Debit debit = payment.debit();
    return getZone(debit.sender().zone()).exits.hasDeadline(debit);
  }

  /** Returns whether the books of both zones cover {@code payment}, so that nothing delivers it. */
  public boolean isSettled(Instruction.Payment payment) {
    return contract.deliveries.isInBothBooks(payment.debit());
  }

  /** Returns whether the ledger may come to deliver the verified {@code debit}. */
  public boolean isUnsettled(DebitEvidence debit) {
    return !debit.terms().isWithdrawal()
        && !contract.deliveries.isInBothBooks(Instruction.Debit.of(debit));
  }

  /** Returns the payments of {@code claim} that would take effect now. */
  public List<Instruction.Payment> listEffective(Instruction.Payments claim) {
    return claim.payments().stream().filter(contract.deliveries::checkPayment).toList();
  }

  /** Returns the payments of {@code claim} that take effect now only if a watchtower files them. */
  public List<Instruction.Payment> listAwaitingWitness(Instruction.Payments claim) {
    return claim.payments().stream().filter(contract.deliveries::awaitsWitness).toList();
  }

  /**
   * Returns the lowest height of a countersignature whose receipt can raise the payout of {@code
   * channel}. Without an exit it needs only its newest receipt, which lets its owner file one.
   */
  public long findMinReceiptHeight(Address channel) {
    ZoneRecord zone = getZone(channel.zone());
    if (hasExit(channel)) {
      return zone.exits.findMinReceiptHeight(channel.key());
    }
    return zone.readIncomes(channel.key()).findLastReceiptHeight();
  }

  /** Returns the state after which a debit can lower the payout of {@code channel}. */
  public long findOpenedSequence(Address channel) {
    return hasExit(channel)
        ? getZone(channel.zone()).exits.findOpenedSequence(channel.key())
        : Long.MAX_VALUE;
  }

  /**
   * Returns whether the ledger has given a transfer to its payee, or the frozen books of the
   * payee's zone hold it.
   */
  public boolean isDelivered(Hash id, int senderZone, int recipientZone, long linkSequence) {
    ZoneRecord recipient = getZone(recipientZone);
    NettedLink link = getZone(senderZone).links.get(recipientZone);
    if (linkSequence <= link.getTotals().receivedCount()) {
      return recipient.authority.isFrozen();
    }
    // Version 1 of the rules returned transfers to their payers, but on no link that is closed.
    return link.isClosed(recipient.authority.getBooks().ledgerHeight())
        ? link.isFinished(linkSequence)
        : recipient.incomes.isDelivered(id);
  }

  public ExitPage listExits(int zone, long fromIndex, int limit) {
    Exits exits = getZone(zone).exits;
    int start = (int) Math.min(fromIndex, exits.getCount());
    int end = Math.min(start + Math.min(limit, ExitPage.MAX_EXITS), exits.getCount());
    List<ExitView> views = IntStream.range(start, end).mapToObj(exits::getView).toList();
    return new ExitPage(views, exits.getCount(), contract.getHeight());
  }

  public CursorView getCursors(int zone) {
    ZoneRecord state = getZone(zone);
    List<CursorView.Link> links = new ArrayList<>();
    for (ZoneRecord peer : contract.zones) {
      NettedLink outgoing = state.links.get(peer.zone);
      NettedLink incoming = peer.links.get(zone);
      LinkTotals sent = outgoing.getTotals();
      LinkTotals received = incoming.getTotals();
      links.add(
          new CursorView.Link(
              new LinkTotals(
                  sent.sentCount(),
                  sent.sentAmount(),
                  received.receivedCount(),
                  received.receivedAmount()),
              sent.receivedCount(),
              outgoing.getProvenCount(),
              incoming.getNettedCount(),
              contract.pool.getDebt(zone, peer.zone)));
    }
    return new CursorView(zone, contract.getHeight(), state.withdrawals.getNextSequence(), links);
  }

  private ZoneRecord getZone(int zone) {
    return contract.zones.get((int) Ranges.require("zone", zone, 0, getZoneCount() - 1));
  }
}
