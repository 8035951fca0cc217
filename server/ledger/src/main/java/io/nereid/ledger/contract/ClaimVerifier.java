package io.nereid.ledger.contract;

import static io.nereid.protocol.core.VerificationException.require;

import io.nereid.ledger.contract.Instruction.Debit;
import io.nereid.ledger.contract.Instruction.Dispute;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Attestation;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ClosingTotals;
import io.nereid.protocol.ledger.DatedOrder;
import io.nereid.protocol.ledger.DepositBatch;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.protocol.ledger.WatchtowerSlot;
import io.nereid.protocol.ledger.ZoneKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the checks of a claim that need no contract state but the zones' keys. Thread-safe. */
public final class ClaimVerifier {
  private final PublicKey operatorKey;
  private final KeyRegistry registry;
  private final EvidenceVerifier verifier;

  public ClaimVerifier(Genesis genesis, KeyRegistry registry) {
    this.operatorKey = genesis.operatorKey();
    this.registry = registry;
    this.verifier = new EvidenceVerifier(registry.acceptRetiredKeys());
  }

  public KeyRegistry getRegistry() {
    return registry;
  }

  /**
   * Returns the instruction that {@code claim} authorizes.
   *
   * @throws VerificationException if the claim is invalid
   * @throws MalformedException if a field is out of range
   */
  public Instruction verify(Claim claim) {
    return switch (claim) {
      case Claim.Order order -> verifyOrder(order, null);
      case Claim.Expiring(long signedAt, Claim.Order order) -> verifyOrder(order, signedAt);
      case Claim.Settlement settlement -> verifySettlement(settlement);
      case Claim.LastBooks(SignedHeader block, Books books) ->
          new Instruction.LastBooks(verifySettlement(new Claim.Settlement(block, books)));
      case Claim.Withdrawal(DebitEvidence debit) -> verifyWithdrawal(debit);

      case Claim.Close(DebitEvidence debit) -> new Instruction.Close(verifyCrossZone(debit));
      case Claim.Received(Receipt receipt) -> verifyPayments(List.of(), List.of(receipt));
      case Claim.Challenge challenge -> verifyChallenge(challenge);
      case Claim.HeaderEquivocation proof -> verifyHeaderEquivocation(proof);
      case Claim.StateEquivocation proof -> verifyStateEquivocation(proof);
      case Claim.Closing closing -> verifyClosing(closing);
      case Claim.Attested attested -> verifyAttestation(attested);
      case Claim.Payments payments -> verifyPayments(payments.debits(), payments.receipts());
    };
  }

  public boolean hasValidSignature(Claim.Expiring claim) {
    try {
      requireOrderSignature(claim.claim(), claim.signedAt());
      return true;
    } catch (VerificationException _) {
      return false;
    }
  }

  /** {@code signedAt} is null for an order that does not expire. */
  private Instruction verifyOrder(Claim.Order claim, @Nullable Long signedAt) {
    requireOrderSignature(claim, signedAt);
    return switch (claim) {
      case Claim.Deposit deposit -> toDeposit(deposit.order());
      case Claim.Deposits deposits ->
          new Instruction.Deposits(
              deposits.batch().toOrders().stream().map(this::toDeposit).toList());
      case Claim.Exit exit -> verifyExit(exit);
      case Claim.Operator operator -> verifyOperatorOrder(operator);
    };
  }

  private void requireOrderSignature(Claim.Order claim, @Nullable Long signedAt) {
    record Message(PublicKey key, Domain domain, Record order) {}
    Message message =
        switch (claim) {
          case Claim.Deposit(DepositOrder order, _) ->
              new Message(order.account(), Domain.DEPOSIT_ORDER, order);
          case Claim.Deposits(DepositBatch batch, _) ->
              new Message(batch.account(), Domain.DEPOSIT_BATCH, batch);
          case Claim.Exit exit ->
              new Message(exit.order().channel().key(), Domain.EXIT_ORDER, exit.order());
          case Claim.Operator(OperatorOrder order, _) ->
              new Message(operatorKey, Domain.OPERATOR_ORDER, order);
        };
    if (signedAt == null) {
      requireSignature(message.key, message.domain, message.order, claim.signature());
    } else {
      DatedOrder dated = new DatedOrder(claim.computeOrderId(), signedAt);
      requireSignature(message.key, Domain.DATED_ORDER, dated, claim.signature());
    }
  }

  private Instruction.Deposit toDeposit(DepositOrder order) {
    Address recipient = order.recipient();
    registry.requireNetwork(order.networkId());
    if (!recipient.isLedgerAccount()) {
      requireZone(recipient.zone());
    }
    require(recipient.key().isValid(), "recipient %s is not a valid Ed25519 key", recipient);
    return new Instruction.Deposit(order.computeId(), order.account(), recipient, order.amount());
  }

  private Instruction.Settlement verifySettlement(Claim.Settlement claim) {
    BlockHeader header = claim.block().header();
    verifier.verifyBooks(claim.block(), claim.books());
    require(
        claim.books().isBalanced() && claim.books().getPeer(header.zone()).equals(LinkTotals.ZERO),
        "the books of block %d of zone %d do not balance",
        header.height(),
        header.zone());
    return new Instruction.Settlement(header, claim.books());
  }

  private Instruction verifyWithdrawal(DebitEvidence debit) {
    Address recipient = debit.terms().recipient();
    require(recipient.isLedgerAccount(), "recipient is %s, expected a ledger account", recipient);
    return new Instruction.Withdrawal(verifyLinkDebit(debit));
  }

  private Instruction verifyPayments(List<DebitEvidence> debits, List<Receipt> receipts) {
    verifier.verifyAll(debits, EvidenceVerifier::verifyDebit);
    verifier.verifyAll(receipts, EvidenceVerifier::verifyReceipt);
    List<Instruction.Payment> payments = new ArrayList<>();
    debits.forEach(debit -> payments.add(new Instruction.Payment(toDebit(debit), null, 0)));
    for (Receipt receipt : receipts) {
      Inclusion credit = receipt.credit().inclusion();
      payments.add(
          new Instruction.Payment(
              toDebit(receipt.debit()), Provenance.of(credit.header()), credit.index()));
    }
    for (Instruction.Payment payment : payments) {
      Address recipient = payment.debit().recipient();
      require(!recipient.isLedgerAccount(), "recipient is %s, expected a channel", recipient);
    }
    return new Instruction.Payments(List.copyOf(payments));
  }

  private Instruction verifyClosing(Claim.Closing claim) {
    ClosingTotals totals = claim.totals();
    registry.requireNetwork(totals.networkId());
    requireZone(totals.zone());
    List<ZoneKey> keys = registry.zones().get(totals.zone());
    Ranges.require("generation", totals.generation(), 0, keys.size() - 1L);
    requireSignature(
        keys.get(totals.generation()).key(), Domain.CLOSING_TOTALS, totals, claim.signature());
    return new Instruction.Closing(
        new Provenance(totals.zone(), totals.generation(), totals.height()),
        totals.firstExitIndex(),
        totals.exits());
  }

  private Instruction verifyAttestation(Claim.Attested claim) {
    Attestation attestation = claim.attestation();
    registry.requireNetwork(attestation.networkId());
    requireZone(attestation.zone());
    requireSignature(attestation.key(), Domain.ATTESTATION, attestation, claim.signature());
    return new Instruction.Attested(attestation);
  }

  private Debit verifyCrossZone(DebitEvidence debit) {
    Transfer terms = debit.terms();
    require(
        !terms.isWithdrawal() && !terms.isSameZone(),
        "recipient is %s, expected a channel of another zone",
        terms.recipient());
    return verifyLinkDebit(debit);
  }

  private Debit verifyLinkDebit(DebitEvidence debit) {
    Debit checked = toDebit(debit);
    verifier.verifyDebit(debit);
    return checked;
  }

  /** Checks the fields that only a stolen key signs out of range, but no signature. */
  private Debit toDebit(DebitEvidence debit) {
    Transfer terms = debit.terms();
    if (!terms.isWithdrawal()) {
      requireZone(terms.recipient().zone());
    }
    require(
        terms.isSameZone() ? debit.linkSequence() == 0 : debit.linkSequence() > 0,
        "link_sequence is %d, expected %s",
        debit.linkSequence(),
        terms.isSameZone() ? "0" : "1 or more");
    return Debit.of(debit);
  }

  private Instruction verifyExit(Claim.Exit exit) {
    Address channel = exit.order().channel();
    registry.requireNetwork(exit.order().networkId());
    return verifyDispute(new Claim.Challenge(channel, exit.state(), exit.credit(), null), true);
  }

  private Instruction verifyChallenge(Claim.Challenge claim) {
    require(
        claim.state() != null || claim.credit() != null || claim.unopened() != null,
        "state, credit and unopened are all absent");
    return verifyDispute(claim, false);
  }

  private Dispute verifyDispute(Claim.Challenge claim, boolean signedByOwner) {
    Address channel = claim.channel();
    requireZone(channel.zone());
    List<Observation> observations = new ArrayList<>();
    List<Debit> debits = new ArrayList<>();
    StateEvidence state = claim.state();
    if (state != null) {
      Transfer terms = state.debit().terms();
      requireChannel("state", terms.sender(), channel);
      verifier.verifyState(state);
      observations.add(
          Observation.of(
              state.debit().inclusion(), true, terms.sequence(), state.opening().totals()));
      debits.add(toDebit(state.debit()));
    }
    CreditEvidence credit = claim.credit();
    if (credit != null) {
      CreditOpening opening = credit.state().opening();
      requireChannel("credit", credit.state().channel(), channel);
      verifier.verifyCredit(credit);
      Observation observation =
          Observation.of(credit.inclusion(), true, opening.stateSequence(), opening.totals());
      // Only this form tells a credit from a state. The owner's signature adds the other.
      observations.add(observation.withoutFixedDebits());
      if (signedByOwner) {
        observations.add(observation);
      }
    }
    DebitEvidence unopened = claim.unopened();
    if (unopened != null) {
      requireChannel("unopened", unopened.terms().sender(), channel);
      debits.add(verifyLinkDebit(unopened));
    }
    return new Dispute(channel, signedByOwner, List.copyOf(observations), List.copyOf(debits));
  }

  private Instruction verifyHeaderEquivocation(Claim.HeaderEquivocation proof) {
    BlockHeader first = proof.first().header();
    BlockHeader second = proof.second().header();
    require(
        first.height() == second.height() && !first.equals(second),
        "the headers of heights %d and %d do not conflict",
        first.height(),
        second.height());
    verifier.verifyHeader(proof.first());
    verifier.verifyHeader(proof.second());
    return retireCommonKey(first, second);
  }

  private Instruction verifyStateEquivocation(Claim.StateEquivocation proof) {
    verifier.verifyDebit(proof.first());
    verifier.verifyConflict(proof.first().transfer(), proof.second());
    return retireCommonKey(proof.first().inclusion().header(), proof.second().inclusion().header());
  }

  /**
   * One key must have signed both, or an attacker with an old key could retire each of its
   * successors.
   */
  private static Instruction retireCommonKey(BlockHeader first, BlockHeader second) {
    require(
        first.zone() == second.zone() && first.generation() == second.generation(),
        "the signers are generation %d of zone %d and generation %d of zone %d, expected one key",
        first.generation(),
        first.zone(),
        second.generation(),
        second.zone());
    return new Instruction.RetireKey(first.zone(), first.generation());
  }

  private Instruction verifyOperatorOrder(Claim.Operator claim) {
    OperatorOrder order = claim.order();
    registry.requireNetwork(order.networkId());
    if (!(order.action() instanceof OperatorOrder.AddZone)) {
      requireZone(order.zone());
    }
    return switch (order.action()) {
      case OperatorOrder.RetireKey(int generation) ->
          new Instruction.RetireKey(order.zone(), generation);
      case OperatorOrder.RegisterKey register -> {
        require(register.key().isValid(), "key %s is not a valid Ed25519 key", register.key());
        yield new Instruction.RegisterKey(order.zone(), register);
      }
      case OperatorOrder.RegisterWatchtower(int slot, int generation, PublicKey key) -> {
        require(key.isValid(), "key %s is not a valid Ed25519 key", key);
        yield new Instruction.SetSlot(
            order.zone(), slot, new WatchtowerSlot(generation, key, false));
      }
      case OperatorOrder.DeclareSlotLost(int slot, int generation) ->
          new Instruction.SetSlot(order.zone(), slot, new WatchtowerSlot(generation, null, true));
      case OperatorOrder.AddZone(PublicKey key, long bond) -> {
        Ranges.require("zone", order.zone(), 0, Genesis.MAX_ZONES - 1);
        require(key.isValid(), "key %s is not a valid Ed25519 key", key);
        yield new Instruction.AddZone(order.zone(), Domain.OPERATOR_ORDER.hash(order), key, bond);
      }
      case OperatorOrder.TopUpBond topUp ->
          new Instruction.TopUpBond(
              order.zone(), Domain.OPERATOR_ORDER.hash(order), topUp.amount());
    };
  }

  private void requireZone(int zone) {
    int zoneCount = registry.getZoneCount();
    require(zone >= 0 && zone < zoneCount, "zone is %d, expected 0 to %d", zone, zoneCount - 1);
  }

  private static void requireChannel(String field, Address actual, Address expected) {
    require(actual.equals(expected), "%s is of channel %s, expected %s", field, actual, expected);
  }

  private static void requireSignature(
      PublicKey key, Domain domain, Record message, Signature signature) {
    require(key.verify(domain, message, signature), "signature is not valid for key %s", key);
  }
}
