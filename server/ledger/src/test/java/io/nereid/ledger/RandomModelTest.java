package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.BOND;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static io.nereid.ledger.LedgerFixture.createKey;
import static io.nereid.ledger.LedgerFixture.toAccount;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerSummary;
import io.nereid.protocol.ledger.WatchtowerSlot;
import io.nereid.protocol.ledger.ZoneAccount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random payments, withdrawals, stale exits, replayed claims, rebuilds and lost zones, with
 * watchtowers that act every few blocks, or are lost with their zone. In the end everyone exits,
 * and must hold exactly what they were paid minus what they paid.
 */
class RandomModelTest {
  private static final List<SigningKey> USERS =
      IntStream.range(0, 5).mapToObj(user -> createKey(10L + user)).toList();

  private final LedgerFixture ledger = new LedgerFixture(3 * WINDOW, (_, _) -> List.of());
  private final Map<PublicKey, Long> expectedBalances = new HashMap<>();
  private final List<Claim> history = new ArrayList<>();
  private final List<Claim.Deposit> deposits = new ArrayList<>();
  private final List<DebitEvidence> withdrawals = new ArrayList<>();
  private final List<DebitEvidence> inFlight = new ArrayList<>();
  private final Set<ModelZone> lostZones = new HashSet<>();
  private final Set<ModelZone> zonesWithoutWatchtowers = new LinkedHashSet<>();
  private final List<Receipt> receipts = new ArrayList<>();
  private RandomGenerator random = new SplittableRandom(0);

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("nereid.model.runs", 25));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void moneyIsConservedAndNobodyIsPaidTwice(int seed) {
    random = new SplittableRandom(seed);
    ledger.zones.forEach(ledger::registerWatchtowers);
    for (int block = 0; block < 4 * WINDOW; block++) {
      IntStream.range(0, 6).forEach(_ -> takeRandomStep());
      runBlock();
    }
    for (int block = 0; block < 10 * WINDOW; block++) {
      if (block % 10 == 0) {
        ledger.zones.forEach(zone -> USERS.forEach(user -> fileExit(zone, user, true)));
        zonesWithoutWatchtowers.forEach(this::fileOwnersEvidence);
      }
      deliverTransfers();
      submit(pick(history));
      runBlock();
    }

    for (Claim.Deposit deposit : deposits) {
      if (ledger.reader.findDeposit(deposit.order().computeId()) != null) {
        expectedBalances.merge(
            deposit.order().recipient().key(), deposit.order().amount(), Long::sum);
      }
    }
    for (SigningKey user : USERS) {
      assertThat(ledger.getBalance(user))
          .isEqualTo(expectedBalances.getOrDefault(user.getPublicKey(), 0L));
    }
    assertThat(ledger.contract.summarize().pool()).isEqualTo(Int128.ZERO);
    assertThat(ledger.zones)
        .allMatch(
            zone -> ledger.getSlice(zone.index) == 0 || ledger.getDisputes(zone).isInFallback());
  }

  private void takeRandomStep() {
    ModelZone zone = pick(ledger.zones);
    SigningKey user = pick(USERS);
    int choice = random.nextInt(1_000);
    if (choice < 100 || history.isEmpty()) {
      deposits.add(ledger.signDeposit(zone.getAddress(user), random.nextLong(1, 3 * BOND)));
      submit(deposits.getLast());
    } else if (choice < 550) {
      pay(zone, user, pick(ledger.zones).getAddress(pick(USERS)));
    } else if (choice < 600) {
      pay(zone, user, toAccount(pick(USERS)));
    } else if (choice < 750) {
      deliverTransfers();
    } else if (choice < 980) {
      submit(pick(history));
    } else if (choice < 994) {
      fileExit(zone, user, false);
    } else if (choice < 996) {
      if (lostZones.add(zone) && random.nextBoolean()) {
        zonesWithoutWatchtowers.add(zone);
      }
    } else if (isRunning(zone)) {
      ledger.retireKey(zone);
      ledger.registerKey(zone);
    }
  }

  private void pay(ModelZone zone, SigningKey sender, Address recipient) {
    ModelZone.Channel channel = zone.getChannel(zone.getAddress(sender));
    long balance = channel.totals.computeBalance().toLongExact();
    if (!isRunning(zone)
        || channel.exiting
        || balance == 0
        || recipient.equals(zone.getAddress(sender))) {
      return;
    }
    DebitEvidence debit =
        zone.signDebit(sender, recipient, random.nextLong(1, balance + 1)).debit();
    recordPayment(debit);
    if (recipient.isLedgerAccount()) {
      withdrawals.add(debit);
    } else if (recipient.zone() == zone.index) {
      receipts.add(zone.signReceipt(debit));
    } else {
      inFlight.add(debit);
    }
  }

  private void deliverTransfers() {
    ModelZone zone = pick(ledger.zones);
    if (isRunning(zone)) {
      List<DebitEvidence> arrived =
          inFlight.stream()
              .filter(debit -> debit.terms().recipient().zone() == zone.index)
              .filter(debit -> !zone.closedLinks.contains(debit.terms().sender().zone()))
              .toList();
      inFlight.removeAll(arrived);
      arrived.forEach(debit -> receipts.add(zone.signReceipt(debit)));
    }
  }

  private void recordPayment(DebitEvidence debit) {
    Transfer terms = debit.terms();
    expectedBalances.merge(terms.sender().key(), -terms.amount(), Long::sum);
    expectedBalances.merge(terms.recipient().key(), terms.amount(), Long::sum);
  }

  private void fileExit(ModelZone zone, SigningKey user, boolean latest) {
    ModelZone.Channel channel = zone.getChannel(zone.getAddress(user));
    if (!ledger.reader.hasExit(zone.getAddress(user))) {
      submit(
          latest
              ? ledger.signExit(zone, user, findLast(channel.states), findLast(channel.credits))
              : ledger.signExit(
                  zone, user, pickOrNull(channel.states), pickOrNull(channel.credits)));
    }
  }

  private void runBlock() {
    for (ModelZone zone : ledger.zones) {
      if (isRunning(zone) && random.nextBoolean()) {
        zone.consume(ledger.blocks);
      }
      if ((ledger.contract.getHeight() + zone.index) % 7 == 0
          && !zonesWithoutWatchtowers.contains(zone)) {
        runWatchtower(zone);
      }
    }
    ledger.runBlocks(1);
    if (zonesWithoutWatchtowers.isEmpty()) {
      checkAuditEquation();
    }
  }

  private void runWatchtower(ModelZone zone) {
    if (ledger.getAccount(zone.index).isSealed()
        && ledger.getAccount(zone.index).booksHeight() == zone.height) {
      submit(ledger.signAttestation(zone, random.nextInt(WatchtowerSlot.SLOTS_PER_ZONE)));
    } else {
      submit(zone.signBooks());
    }
    ledger.signClosing(zone).ifPresent(this::submit);
    withdrawals.removeIf(debit -> submit(new Claim.Withdrawal(debit)).equals(ClaimResult.DONE));
    inFlight.stream()
        .filter(debit -> debit.terms().sender().zone() == zone.index)
        .forEach(this::requestDelivery);
    for (ExitView exit : ledger.reader.listExits(zone.index, 0, USERS.size()).exits()) {
      ModelZone.Channel channel = zone.getChannel(exit.channel());
      submit(
          new Claim.Challenge(
              exit.channel(), findLast(channel.states), findLast(channel.credits), null));
      StateEvidence receipt = pickOrNull(channel.states);
      if (receipt != null) {
        submit(new Claim.Challenge(exit.channel(), null, null, receipt.debit()));
      }
    }
  }

  /**
   * Files what the wallets of a zone without watchtowers keep, and those of their counterparties.
   */
  private void fileOwnersEvidence(ModelZone zone) {
    long booksHeight = ledger.getAccount(zone.index).booksHeight();
    for (SigningKey user : USERS) {
      Address address = zone.getAddress(user);
      ModelZone.Channel channel = zone.getChannel(address);
      List<CreditEvidence> covered =
          channel.credits.stream()
              .filter(it -> it.inclusion().header().height() <= booksHeight)
              .toList();
      submit(ledger.signExit(zone, user, findLast(channel.states), findLast(channel.credits)));
      submit(new Claim.Challenge(address, null, findLast(covered), null));
    }
    withdrawals.removeIf(debit -> submit(new Claim.Withdrawal(debit)).equals(ClaimResult.DONE));
    inFlight.stream()
        .filter(debit -> debit.terms().sender().zone() == zone.index)
        .forEach(this::requestDelivery);
    receipts.stream()
        .filter(
            it ->
                isAboveBooks(it.debit().inclusion(), zone)
                    || isAboveBooks(it.credit().inclusion(), zone))
        .gather(Gatherers.windowFixed(Claim.Payments.MAX_PAYMENTS))
        .forEach(batch -> submit(new Claim.Payments(List.of(), batch)));
  }

  private boolean isAboveBooks(Inclusion inclusion, ModelZone zone) {
    return inclusion.header().zone() == zone.index
        && inclusion.header().height() > ledger.getAccount(zone.index).booksHeight();
  }

  private void requestDelivery(DebitEvidence debit) {
    submit(new Claim.Payments(List.of(debit), List.of()));
    if (ledger.getAccount(debit.terms().recipient().zone()).unacknowledgedSince() == 0) {
      submit(new Claim.Close(debit));
    }
  }

  /** The model zones' books at one instant are a consistent cut. */
  private void checkAuditEquation() {
    LedgerSummary summary = ledger.contract.summarize();
    Int128 total = Int128.ZERO;
    for (ModelZone zone : ledger.zones) {
      Books books = zone.books.toBooks();
      ZoneAccount account = summary.zones().get(zone.index);
      List<Int128> terms = new ArrayList<>();
      terms.add(
          books
              .titlesTotal()
              .add(account.depositsTotal().subtract(books.ledger().receivedAmount()))
              .subtract(account.exitPayoutsPaid().subtract(books.exitPayoutsSeen())));
      terms.add(books.ledger().sentAmount().subtract(account.withdrawalsPaid()));
      for (ModelZone peer : ledger.zones) {
        terms.add(
            account.reclaimed().stream()
                .filter(reclaimed -> reclaimed.recipientZone() == peer.index)
                .map(ZoneAccount.Reclaimed::amount)
                .reduce(
                    books
                        .peers()
                        .get(peer.index)
                        .sentAmount()
                        .subtract(peer.books.getLink(zone.index).receivedAmount()),
                    Int128::subtract));
      }
      assertThat(terms).allMatch(term -> term.signum() >= 0);
      total = terms.stream().reduce(total, Int128::add);
    }
    assertThat(total).isEqualTo(summary.pool());
  }

  private boolean isRunning(ModelZone zone) {
    return !lostZones.contains(zone) && !ledger.getAccount(zone.index).isSealed();
  }

  private ClaimResult submit(Claim claim) {
    history.add(claim);
    return ledger.submit(claim);
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private <T> @Nullable T pickOrNull(List<T> values) {
    return random.nextInt(values.size() + 1) == 0 ? null : pick(values);
  }

  private static <T> @Nullable T findLast(List<T> values) {
    return values.isEmpty() ? null : values.getLast();
  }
}
