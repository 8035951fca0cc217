package io.nereid.ledger;

import io.nereid.ledger.contract.ClaimVerifier;
import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.Instruction;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.DatedOrder;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Verifies claims on worker threads and offers them to the queue. HTTP clients and nodes each have
 * their own instance, so that a public flood cannot shed a watchtower's challenges. Owned by the
 * event loop.
 */
final class ClaimIntake {
  private static final ClaimResult DEPOSED =
      new ClaimResult(ClaimResult.Status.QUEUE_FULL, "this copy of the ledger no longer leads");

  private final EventLoop loop;
  private final Genesis genesis;
  private final int topologyZoneCount;

  private final Map<ClaimResult.Status, Long> resultCounts =
      new EnumMap<>(ClaimResult.Status.class);
  private ClaimVerifier verifier;
  private int claimsInFlight;
  private long shedCount;

  /** {@code source} is the value of the metrics' label. */
  ClaimIntake(
      Environment environment, Genesis genesis, Topology topology, Chain chain, String source) {
    this.loop = environment.loop();
    this.genesis = genesis;
    this.topologyZoneCount = topology.getZoneCount();

    LedgerHead head = chain.getHead();
    this.verifier =
        new ClaimVerifier(
            genesis, head == null ? KeyRegistry.fromGenesis(genesis) : head.toRegistry());
    chain.addListener(this::updateKeys);
    for (ClaimResult.Status status : ClaimResult.Status.values()) {
      environment
          .metrics()
          .registerCounter(
              "nereid_ledger_claims_total",
              "Submitted claims, by result",
              () -> resultCounts.getOrDefault(status, 0L),
              "source",
              source,
              "result",
              status.name().toLowerCase(Locale.ROOT));
    }
    environment
        .metrics()
        .registerCounter(
            "nereid_ledger_shed_requests_total",
            "Submissions refused before verification",
            () -> shedCount,
            "source",
            source);
  }

  /** Returns whether the caller may {@link #submit} now, and counts a refusal. */
  boolean tryAdmit(LedgerLeader leader) {
    if (claimsInFlight >= LedgerLimits.MAX_CLAIMS_IN_FLIGHT || leader.isBacklogged()) {
      shedCount++;
      return false;
    }
    return true;
  }

  /** The results for {@code callback} hold only after {@link LedgerLeader#runWhenCommitted}. */
  void submit(
      LedgerLeader leader,
      List<Claim> claims,
      boolean fromWatchtower,
      Consumer<List<ClaimResult>> callback) {
    claimsInFlight += claims.stream().mapToInt(ClaimIntake::getWeight).sum();
    submitSlice(leader, claims, fromWatchtower, new ArrayList<>(), callback);
  }

  /** Verifies and offers the next of the claims that lack a result. */
  private void submitSlice(
      LedgerLeader leader,
      List<Claim> claims,
      boolean fromWatchtower,
      List<ClaimResult> results,
      Consumer<List<ClaimResult>> callback) {
    if (results.size() == claims.size()) {
      callback.accept(results);
      return;
    }
    int end = results.size();
    for (int weight = 0; end < claims.size() && weight < LedgerLimits.MAX_SLICE_WEIGHT; end++) {
      weight += getWeight(claims.get(end));
    }
    List<Claim> slice = claims.subList(results.size(), end);
    ClaimVerifier currentVerifier = verifier;
    loop.compute(
        () -> slice.stream().map(claim -> verify(currentVerifier, claim, fromWatchtower)).toList(),
        offers -> {
          applyOffers(leader, slice, offers, results);
          submitSlice(leader, claims, fromWatchtower, results, callback);
        });
  }

  private void applyOffers(
      LedgerLeader leader,
      List<Claim> slice,
      List<Function<LedgerLeader, ClaimResult>> offers,
      List<ClaimResult> results) {
    claimsInFlight -= slice.stream().mapToInt(ClaimIntake::getWeight).sum();
    for (Function<LedgerLeader, ClaimResult> offer : offers) {
      results.add(leader.isDeposed() ? DEPOSED : offer.apply(leader));
      resultCounts.merge(results.getLast().status(), 1L, Long::sum);
    }
  }

  /**
   * Returns {@code result}, having kept the terms of the debits that a delivery may follow, and the
   * other receipts and debits of payees whose zone may be lost.
   */
  private static ClaimResult storeTransfers(
      LedgerLeader leader, Claim verified, ClaimResult result) {
    ContractReader reader = leader.getReader();
    // The payee must learn of a debit without a receipt, also if it cannot raise the exit.
    if (verified instanceof Claim.Payments payments) {
      payments.debits().stream()
          .filter(debit -> !debit.terms().isWithdrawal() && !reader.isUnsettled(debit))
          .filter(debit -> reader.isSilentOrSealed(debit.terms().recipient().zone()))
          .forEach(debit -> leader.addTransfer(TransferStore.Addition.ofDebit(debit, true)));
    }
    if (result.status() == ClaimResult.Status.QUEUED) {
      listReceipts(verified)
          .filter(receipt -> reader.isSilentOrSealed(receipt.terms().recipient().zone()))
          .filter(receipt -> !reader.isUnsettled(receipt.debit()))
          .forEach(receipt -> leader.addTransfer(TransferStore.Addition.ofReceipt(receipt)));
      listDebits(verified)
          .filter(reader::isUnsettled)
          .forEach(debit -> leader.addTransfer(TransferStore.Addition.ofDebit(debit, false)));
    }
    return result;
  }

  private static Stream<Receipt> listReceipts(Claim claim) {
    return switch (claim) {
      case Claim.Payments payments -> payments.receipts().stream();
      case Claim.Received received -> Stream.of(received.receipt());
      default -> Stream.empty();
    };
  }

  private static Stream<DebitEvidence> listDebits(Claim claim) {
    return switch (claim instanceof Claim.Expiring expiring ? expiring.claim() : claim) {
      case Claim.Payments payments ->
          Stream.concat(
              payments.debits().stream(), payments.receipts().stream().map(Receipt::debit));
      case Claim.Received received -> Stream.of(received.receipt().debit());
      case Claim.Exit exit -> Stream.ofNullable(exit.state()).map(StateEvidence::debit);
      case Claim.Challenge challenge ->
          Stream.concat(
              Stream.ofNullable(challenge.state()).map(StateEvidence::debit),
              Stream.ofNullable(challenge.unopened()));
      default -> Stream.empty();
    };
  }

  /**
   * Returns the cost of {@code claim}, where one with a few signatures counts as 1. Validating a
   * recipient's key costs about a quarter of that, and hashing and looking up an exit's totals a
   * sixteenth.
   */
  private static int getWeight(Claim claim) {
    return switch (claim instanceof Claim.Expiring expiring ? expiring.claim() : claim) {
      case Claim.Deposits deposits -> 1 + deposits.batch().items().size() / 4;
      case Claim.Payments payments -> payments.debits().size() + payments.receipts().size();
      case Claim.Closing closing -> 1 + closing.totals().exits().size() / 16;
      case Claim.Attested attested -> 1 + attested.attestation().exits().size() / 16;
      default -> 1;
    };
  }

  /** Runs on a worker, and returns the step that remains for the event loop. */
  private Function<LedgerLeader, ClaimResult> verify(
      ClaimVerifier verifier, Claim claim, boolean fromWatchtower) {
    try {
      Instruction instruction = verifier.verify(claim);
      VerificationException.require(
          !(instruction instanceof Instruction.AddZone) || instruction.zone() < topologyZoneCount,
          "zone is %d, but the ledger started with a topology of %d zones",
          instruction.zone(),
          topologyZoneCount);
      if (claim instanceof Claim.Expiring expiring) {
        return admitOrder(
            expiring,
            leader -> storeTransfers(leader, claim, leader.getQueue().offer(instruction)),
            leader -> leader.getQueue().lookUp(instruction));
      }
      return leader ->
          storeTransfers(leader, claim, leader.getQueue().offer(instruction, fromWatchtower));
    } catch (VerificationException | MalformedException e) {
      ClaimResult rejection = ClaimResult.ofRejection(e);
      if (claim instanceof Claim.Expiring expiring && verifier.hasValidSignature(expiring)) {
        // With other evidence, or after a registration, the same signature would be accepted.
        Function<LedgerLeader, ClaimResult> reject =
            leader ->
                expiring.claim() instanceof Claim.Exit exit
                        && leader.getQueue().findQueuedExit(exit.order().channel()) != null
                    ? ClaimResult.QUEUED
                    : rejection;
        return admitOrder(expiring, reject, reject);
      }
      return _ -> rejection;
    }
  }

  private static Function<LedgerLeader, ClaimResult> admitOrder(
      Claim.Expiring claim,
      Function<LedgerLeader, ClaimResult> offer,
      Function<LedgerLeader, ClaimResult> lookup) {
    DatedOrder order = new DatedOrder(claim.claim().computeOrderId(), claim.signedAt());
    return leader -> {
      ClaimResult repeat =
          claim.claim() instanceof Claim.Deposit deposit
              ? leader.getQueue().findDepositInOtherZone(deposit.order())
              : null;
      return leader
          .getExpiringOrders()
          .admit(
              order,
              () -> repeat != null ? repeat : offer.apply(leader),
              () -> repeat != null ? repeat : lookup.apply(leader));
    };
  }

  private void updateKeys(LedgerHead head) {
    KeyRegistry registry = head.toRegistry();
    if (!registry.equals(verifier.getRegistry())) {
      verifier = new ClaimVerifier(genesis, registry);
    }
  }
}
