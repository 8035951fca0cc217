package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.WINDOW;
import static io.nereid.ledger.LedgerFixture.createKey;
import static io.nereid.ledger.LedgerFixture.toAccount;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Claim;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A seeded history of payments, after which zone 0 is lost with its watchtowers, and later perhaps
 * zone 1. The signed objects are offered in each claim that accepts their shape, in a random order
 * or its reverse, and some of them twice.
 */
final class PayoutHistory {
  private static final List<SigningKey> OWNERS =
      IntStream.range(0, 3).mapToObj(owner -> createKey(10L + owner)).toList();

  /** No more than the debits that a channel's queued claim holds. */
  private static final int CLAIMS_PER_BLOCK = 4;

  final LedgerFixture ledger = new LedgerFixture(6 * WINDOW, (_, _) -> List.of());

  /** Each channel's deposits and incoming transfers, less its outgoing ones. */
  final Map<Address, Long> titles = new LinkedHashMap<>();

  final List<DebitEvidence> debits = new ArrayList<>();

  /** The transfers in the claims that the ledger has answered with queued or done. */
  final Set<Hash> filedIds = new HashSet<>();

  /** Those of them that were filed before the fallback paid their senders. */
  final Set<Hash> provenIds = new HashSet<>();

  /** For each channel, the latest state in those claims. */
  final Map<Address, Long> openedSequences = new HashMap<>();

  /** The transfers that the books of their recipients' zones hold. */
  final Set<Hash> bookedIds = new HashSet<>();

  private final Random random;
  private final Random order;
  private final boolean isReversed;
  private final double evidenceShare;
  private final List<ModelZone> liveZones = new ArrayList<>(ledger.zones);
  private final List<DebitEvidence> inFlight = new ArrayList<>();
  private final Map<Address, CreditEvidence> absorbedCredits = new HashMap<>();

  /**
   * Each claim is offered with the probability {@code evidenceShare}, and a receipt has two
   * chances.
   */
  PayoutHistory(long seed, boolean isReversed, double evidenceShare) {
    this.random = new Random(new Random(seed).nextLong());
    this.order = new Random(random.nextLong());
    this.isReversed = isReversed;
    this.evidenceShare = evidenceShare;
    for (ModelZone zone : ledger.zones) {
      for (SigningKey owner : OWNERS) {
        ledger.fund(zone, owner, 100);
        titles.put(zone.getAddress(owner), 100L);
      }
    }
    makePayments(45);
    ledger.zones.forEach(this::settle);
    makePayments(random.nextBoolean() ? 3 : 15);
    // Their closing totals precede the loss, so that later credits and deliveries top them up.
    ledger.zones.forEach(this::approveExitWithoutBooks);
    loseZone(ledger.zones.get(0));
    if (random.nextBoolean()) {
      loseZone(ledger.zones.get(1));
    } else {
      receiveTransfers(ledger.zones.get(2));
    }
    offerClaims(List.copyOf(liveZones));
  }

  long getPaidTotal(Address channel) {
    return Objects.requireNonNull(ledger.reader.findExit(channel)).paidTotal().toLongExact();
  }

  /** Returns what the exit is worth. A debit that came after its payout makes that less. */
  long getBalance(Address channel) {
    return Objects.requireNonNull(ledger.reader.findExit(channel)).balance().toLongExact();
  }

  boolean isLive(int zone) {
    return liveZones.contains(ledger.zones.get(zone));
  }

  private void makePayments(int count) {
    for (int index = 0; index < count; index++) {
      ModelZone zone = ledger.zones.get(random.nextInt(2));
      SigningKey sender = pick(OWNERS);
      Address channel = zone.getAddress(sender);
      List<CreditEvidence> credits = zone.getChannel(channel).credits;
      Address recipient =
          random.nextInt(10) == 0 ? toAccount(sender) : pick(ledger.zones).getAddress(pick(OWNERS));
      if (!recipient.equals(channel)) {
        int priorIndex = credits.indexOf(absorbedCredits.getOrDefault(channel, credits.getFirst()));
        CreditEvidence absorbed = credits.get(random.nextInt(priorIndex, credits.size()));
        absorbedCredits.put(channel, absorbed);
        recordDebit(zone.signDebit(sender, recipient, random.nextInt(1, 8), absorbed).debit());
      }
      if (random.nextInt(3) == 0) {
        receiveTransfers(pick(ledger.zones));
      }
    }
  }

  private void recordDebit(DebitEvidence debit) {
    debits.add(debit);
    titles.merge(debit.terms().sender(), -debit.terms().amount(), Long::sum);
    titles.computeIfPresent(debit.terms().recipient(), (_, it) -> it + debit.terms().amount());
    if (debit.terms().isSameZone()) {
      ledger.zones.get(debit.terms().sender().zone()).signCredit(debit);
    } else if (!debit.terms().isWithdrawal()) {
      inFlight.add(debit);
    }
  }

  private void receiveTransfers(ModelZone zone) {
    List<DebitEvidence> arrived =
        inFlight.stream()
            .filter(
                it ->
                    it.terms().recipient().zone() == zone.index
                        && isLive(it.terms().sender().zone()))
            .toList();
    arrived.forEach(zone::signCredit);
    inFlight.removeAll(arrived);
  }

  private void settle(ModelZone zone) {
    ledger.acknowledge(zone);
    debits.stream()
        .filter(it -> it.terms().recipient().zone() == zone.index && !inFlight.contains(it))
        .forEach(debit -> bookedIds.add(debit.transfer().id()));
  }

  private void approveExitWithoutBooks(ModelZone zone) {
    SigningKey owner = pick(OWNERS);
    ModelZone.Channel channel = zone.getChannel(zone.getAddress(owner));
    StateEvidence state = channel.states.isEmpty() ? null : channel.states.getLast();
    Claim exit = ledger.signExit(zone, owner, state, null);
    ledger.include(exit);
    recordFiled(exit);
    zone.consume(ledger.blocks);
    ledger.include(ledger.signClosing(zone).orElseThrow());
    openedSequences.put(zone.getAddress(owner), channel.sequence);
  }

  private void loseZone(ModelZone zone) {
    liveZones.remove(zone);
    // This exit starts the countdown, before which the ledger keeps no settled payment.
    SigningKey stranger = createKey(20);
    ledger.fund(zone, stranger, 1);
    ledger.include(ledger.signExit(zone, stranger, null, null));
    runBlocks(order.nextInt(WINDOW));
    offerClaims(List.of(zone));
    while (!ledger.getDisputes(zone).isInFallback()) {
      runBlocks(1);
    }
  }

  private void offerClaims(List<ModelZone> zones) {
    List<Claim> claims = new ArrayList<>();
    for (ModelZone zone : zones) {
      OWNERS.forEach(owner -> claims.addAll(listDisputes(zone, owner)));
    }
    for (DebitEvidence debit : debits) {
      List<Integer> parties =
          List.of(debit.terms().sender().zone(), debit.terms().recipient().zone());
      if (zones.stream().anyMatch(zone -> parties.contains(zone.index))) {
        listPaymentClaims(debit)
            .filter(claim -> isOffered() || (claim instanceof Claim.Received && isOffered()))
            .forEach(claims::add);
      }
    }
    List.copyOf(claims).stream().filter(_ -> order.nextInt(10) == 0).forEach(claims::add);
    Collections.shuffle(claims, order);
    Deque<Claim> pending = new ArrayDeque<>(isReversed ? claims.reversed() : claims);
    for (int attempt = 1; !pending.isEmpty(); attempt++) {
      Claim claim = pending.removeFirst();
      ClaimResult result = ledger.submit(claim);
      if (result.status() == ClaimResult.Status.REJECTED) {
        assertThat(result.message()).contains("no exit to challenge");
        pending.addLast(claim);
      } else {
        recordFiled(claim);
      }
      runBlocks(attempt % CLAIMS_PER_BLOCK == 0 ? 1 : 0);
    }
    runBlocks(2 * WINDOW);
  }

  /** Every owner exits, with any evidence. */
  private List<Claim> listDisputes(ModelZone zone, SigningKey owner) {
    Address address = zone.getAddress(owner);
    ModelZone.Channel channel = zone.getChannel(address);
    List<Claim> claims = new ArrayList<>();
    for (StateEvidence state : channel.states) {
      claims.add(LedgerFixture.createChallenge(state));
      claims.add(new Claim.Challenge(address, null, null, state.debit()));
    }
    for (CreditEvidence credit : channel.credits) {
      claims.add(new Claim.Challenge(address, null, credit, null));
    }
    claims.removeIf(_ -> !isOffered());
    if (!isOffered() && !channel.states.isEmpty()) {
      // Only the wallet's own evidence survives: its latest state, and the credit that it has read.
      return List.of(
          ledger.signExit(zone, owner, channel.states.getLast(), absorbedCredits.get(address)));
    }
    claims.add(
        ledger.signExit(zone, owner, pickOrNull(channel.states), pickOrNull(channel.credits)));
    return claims;
  }

  /** A credit whose source is the transfer has the shape of a countersignature, a deposit too. */
  private Stream<Claim> listPaymentClaims(DebitEvidence debit) {
    if (debit.terms().isWithdrawal()) {
      return Stream.of(new Claim.Withdrawal(debit));
    }
    Address payee = debit.terms().recipient();
    return Stream.concat(
        Stream.of(new Claim.Payments(List.of(debit), List.of())),
        ledger.zones.get(payee.zone()).getChannel(payee).credits.stream()
            .filter(credit -> credit.state().sourceId().equals(debit.transfer().id()))
            .map(credit -> PayoutRulesTest.createReceiptClaim(debit, credit)));
  }

  private void recordFiled(Claim claim) {
    switch (claim) {
      case Claim.Exit exit -> recordState(exit.state());
      case Claim.Challenge challenge -> {
        recordState(challenge.state());
        recordFiled(challenge.unopened());
      }
      case Claim.Withdrawal withdrawal -> recordFiled(withdrawal.debit());
      case Claim.Received received -> recordFiled(received.receipt().debit());
      case Claim.Payments payments -> payments.debits().forEach(this::recordFiled);
      default -> throw new IllegalArgumentException("no history offers " + claim);
    }
  }

  private void recordState(@Nullable StateEvidence state) {
    if (state != null) {
      recordFiled(state.debit());
      openedSequences.merge(
          state.debit().terms().sender(), state.debit().terms().sequence(), Math::max);
    }
  }

  private void recordFiled(@Nullable DebitEvidence debit) {
    if (debit != null) {
      filedIds.add(debit.transfer().id());
      if (!ledger.getDisputes(ledger.zones.get(debit.terms().sender().zone())).isInFallback()) {
        provenIds.add(debit.transfer().id());
      }
    }
  }

  /** The live zones post books and closing totals every ten blocks. */
  private void runBlocks(int count) {
    for (int index = 0; index < count; index++) {
      ledger.runBlocks(1);
      if (ledger.contract.getHeight() % 10 == 0) {
        liveZones.forEach(this::settle);
      }
    }
  }

  private boolean isOffered() {
    return random.nextDouble() < evidenceShare;
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private <T> @Nullable T pickOrNull(List<T> values) {
    return values.isEmpty() || random.nextInt(4) == 0 ? null : pick(values);
  }
}
