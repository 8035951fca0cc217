package io.nereid.testkit.check;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.testkit.check.TransferTable.Flag;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The compact record of what clients have learned. It passes each new fact to the invariants. */
final class History {
  static final long NOT_HEALED = Long.MAX_VALUE;

  final Genesis genesis;
  final Hash networkId;
  final LongSupplier clockMillis;
  final Violations violations = new Violations();

  /** By transfer id. */
  final Map<Hash, LedgerEvent.PaymentDelivered> deliveries = new HashMap<>();

  final TransferTable transfers = new TransferTable();
  final Map<Address, ChannelRecord> channels = new LinkedHashMap<>();
  final Set<Integer> lostZones = new HashSet<>();
  final long[] releasedHeights;
  final TimelyResolution resolution = new TimelyResolution(this);
  final Conservation conservation = new Conservation(this);
  final GrantLimits grantLimits = new GrantLimits(this);
  final DrawnOnce drawnOnce = new DrawnOnce(this);
  final FaultWindow anyFault;

  /** Faults of the ledger, the watchtowers or the network, which an audit needs. */
  final FaultWindow auditFault;

  private final List<Invariant> invariants;

  KeyRegistry registry;
  @Nullable LedgerHead newestHead;
  long ledgerBlockCount;
  long finalCount;
  Int128 withdrawalsSigned = Int128.ZERO;

  /** When the last fault ended. */
  long healedAt;

  History(Genesis genesis, LongSupplier clockMillis) {
    this.genesis = genesis;
    this.networkId = genesis.computeNetworkId();
    this.clockMillis = clockMillis;
    this.releasedHeights = new long[Genesis.MAX_ZONES];
    this.registry = KeyRegistry.fromGenesis(genesis);
    this.healedAt = clockMillis.getAsLong();
    this.anyFault = new FaultWindow(clockMillis);
    this.auditFault = new FaultWindow(clockMillis);
    this.invariants =
        List.of(
            new Finality(this),
            new LinearizableReads(this),
            new NoEquivocation(this),
            new Solvency(this),
            conservation,
            new GaplessChains(this),
            new ReadYourWrites(this),
            new AbandonedNeverApplied(this),
            new KnownErrorHasNoEffect(this),
            resolution,
            grantLimits,
            drawnOnce,
            new AtomicSplits(this),
            new ExactExits(this));
  }

  ChannelRecord getChannel(Address address) {
    return channels.computeIfAbsent(address, ChannelRecord::new);
  }

  boolean isSealed(int zone) {
    return newestHead != null && newestHead.isSealed(zone);
  }

  void notifyInvariants(Consumer<Invariant> hook) {
    invariants.forEach(hook);
  }

  void addSubmission(SignedTransfer transfer) {
    Hash id = transfer.id();
    Transfer terms = transfer.terms();
    if (!transfers.addFlag(id, Flag.SUBMITTED)
        || transfers.hasFlag(id, Flag.DEBITED)
        || transfers.hasFlag(id, Flag.ABANDONED)) {
      return;
    }
    getChannel(terms.sender()).undecided.put(id, terms);
    notifyInvariants(it -> it.onSubmitted(id));
    if (transfers.hasFlag(terms.priorStateHash(), Flag.ABANDONED_STATE)) {
      addAbandonment(id, terms);
    }
  }

  void addHeader(BlockHeader header) {
    releasedHeights[header.zone()] = Math.max(releasedHeights[header.zone()], header.height());
    notifyInvariants(it -> it.onHeaderSigned(header));
    notifyInvariants(it -> it.onHeaderReleased(header));
  }

  void addDebit(DebitEvidence debit) {
    Hash id = debit.transfer().id();
    Transfer terms = debit.terms();
    addHeader(debit.inclusion().header());
    ChannelRecord sender = getChannel(terms.sender());
    sender.sequence = Math.max(sender.sequence, terms.sequence());
    sender.undecided.remove(id);
    if (addFlag(id, Flag.DEBITED)) {
      sender.debitIds.merge(terms.sequence(), id);
      sender.spent = sender.spent.add(terms.amount());
      if (terms.isWithdrawal()) {
        withdrawalsSigned = withdrawalsSigned.add(terms.amount());
        // A withdrawal has no third signature.
        addFlag(id, Flag.FINAL);
      } else {
        ChannelRecord recipient = getChannel(terms.recipient());
        recipient.debitedIncome = recipient.debitedIncome.add(terms.amount());
      }
    }
    notifyInvariants(it -> it.onDebitSigned(debit.inclusion().header(), debit.transfer()));
    notifyInvariants(it -> it.onDebit(debit));
  }

  void addOpening(Transfer terms, Totals totals) {
    ChannelRecord sender = getChannel(terms.sender());
    sender.totals = sender.totals.merge(totals);
    notifyInvariants(it -> it.onStateOpened(terms, totals));
  }

  void addCountersignature(SignedTransfer transfer, Countersignature credit) {
    addHeader(credit.inclusion().header());
    ChannelRecord sender = getChannel(transfer.terms().sender());
    if (addFlag(transfer.id(), Flag.FINAL)) {
      sender.finalOrdinals.set(transfer.terms().sequence(), ++finalCount);
      ChannelRecord recipient = getChannel(transfer.terms().recipient());
      recipient.finalIncome = recipient.finalIncome.add(transfer.terms().amount());
      if (deliveries.containsKey(transfer.id())) {
        recipient.deliveredIncome = recipient.deliveredIncome.subtract(transfer.terms().amount());
      }
    }
    notifyInvariants(it -> it.onCountersigned(transfer.id(), credit.creditStateHash()));
  }

  void addCredit(CreditEvidence credit) {
    CreditState state = credit.state();
    CreditOpening opening = state.opening();
    addHeader(credit.inclusion().header());
    mergeHeads(
        state.channel(), opening.stateSequence(), opening.creditSequence(), opening.totals());
    notifyInvariants(it -> it.onCreditSigned(credit.inclusion().header(), state));
    notifyInvariants(it -> it.onCredit(state));
    Hash hash = state.computeHash();
    notifyInvariants(it -> it.onCountersigned(state.sourceId(), hash));
  }

  void addView(ReadStart start, ChannelView view) {
    int zone = start.channel().zone();
    releasedHeights[zone] = Math.max(releasedHeights[zone], view.blockHeight());
    mergeHeads(start.channel(), view.sequence(), view.creditSequence(), view.totals());
    notifyInvariants(it -> it.onStateHead(start, view.sequence()));
    notifyInvariants(it -> it.onCreditHead(start, view.creditSequence()));
    notifyInvariants(it -> it.onView(start, view));
  }

  void mergeHeads(Address address, long sequence, long creditSequence, Totals totals) {
    ChannelRecord channel = getChannel(address);
    channel.sequence = Math.max(channel.sequence, sequence);
    channel.creditSequence = Math.max(channel.creditSequence, creditSequence);
    channel.totals = channel.totals.merge(totals);
  }

  /** Abandons the transfer, and every submitted one that was pipelined on it. */
  void addAbandonment(Hash id, Transfer terms) {
    Map<Hash, Transfer> undecided = getChannel(terms.sender()).undecided;
    abandonTransfer(id, terms);
    undecided.entrySet().stream()
        .map(entry -> Map.entry(entry.getKey(), entry.getValue()))
        .sorted(Comparator.comparingLong(entry -> entry.getValue().sequence()))
        .toList()
        .forEach(
            entry -> {
              if (transfers.hasFlag(entry.getValue().priorStateHash(), Flag.ABANDONED_STATE)) {
                abandonTransfer(entry.getKey(), entry.getValue());
              }
            });
  }

  void abandonUndecided(int zone) {
    for (ChannelRecord channel : channels.values()) {
      if (channel.address.zone() == zone) {
        new LinkedHashMap<>(channel.undecided).forEach(this::abandonTransfer);
      }
    }
  }

  void addLedgerHead(LedgerHead head) {
    if (newestHead == null || head.getHeight() > newestHead.getHeight()) {
      newestHead = head;
      registry = head.toRegistry();
    }
    notifyInvariants(it -> it.onLedgerHead(head));
  }

  void addLedgerBlock(LedgerBlock block) {
    ledgerBlockCount++;
    for (LedgerEvent event : block.events()) {
      switch (event) {
        case LedgerEvent.Credited credited -> {
          ChannelRecord channel = getChannel(credited.channel());
          channel.deposited = channel.deposited.add(credited.amount());
        }
        case LedgerEvent.PaymentDelivered delivery -> addDelivery(delivery);
        case LedgerEvent.ExitUpdated exit -> getChannel(exit.channel()).exiting = true;
        case LedgerEvent.ExitPaid payout -> {
          ChannelRecord channel = getChannel(payout.channel());
          channel.exitPayouts = channel.exitPayouts.add(payout.amount());
        }
        default -> {}
      }
    }
    notifyInvariants(it -> it.onLedgerBlock(block));
  }

  /** A delivery as a deposit has a {@link LedgerEvent.Credited} event too, which counts it. */
  private void addDelivery(LedgerEvent.PaymentDelivered delivery) {
    Hash id = delivery.transferId();
    deliveries.put(id, delivery);
    if (!delivery.asDeposit() && !transfers.hasFlag(id, Flag.FINAL)) {
      ChannelRecord payee = getChannel(delivery.channel());
      payee.deliveredIncome = payee.deliveredIncome.add(delivery.amount());
    }
    transfers.addFlag(id, Flag.DELIVERED);
    notifyInvariants(it -> it.onTransferChanged(id));
  }

  /** Returns true if the flag is new. */
  boolean addFlag(Hash id, Flag flag) {
    boolean isNew = transfers.addFlag(id, flag);
    if (isNew) {
      notifyInvariants(it -> it.onTransferChanged(id));
    }
    return isNew;
  }

  private void abandonTransfer(Hash id, Transfer terms) {
    getChannel(terms.sender()).undecided.remove(id);
    transfers.addFlag(terms.nextStateHash(), Flag.ABANDONED_STATE);
    addFlag(id, Flag.ABANDONED);
  }
}
