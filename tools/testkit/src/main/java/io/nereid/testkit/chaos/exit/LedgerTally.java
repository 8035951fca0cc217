package io.nereid.testkit.chaos.exit;

import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.api.LedgerBlockPage;
import io.nereid.protocol.api.LedgerStatus;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.ScenarioFailure;
import io.nereid.testkit.chaos.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Follows the ledger's verified blocks on a scenario's thread, and counts their events. */
final class LedgerTally {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final int PAGE_SIZE = 50;

  /** The ledger blocks in which an exit was included, last lowered and first paid; 0 if none. */
  static final class Exit {
    long includedAt;
    long challengedAt;
    long paidAt;
    long openedSequence;
  }

  private final ChaosRun run;
  private final Genesis genesis;
  private final Map<Address, Exit> exits = new LinkedHashMap<>();
  private final List<Address> includedChannels = new ArrayList<>();
  private LedgerHead head;
  private long booksCount;
  private long challengeCount;
  private long deliveryCount;

  /** Counts the blocks after the current head. */
  LedgerTally(ChaosRun run) {
    this.run = run;
    this.genesis = run.getCluster().getClientConfig().genesis();
    this.head = run.getClients().call(network -> network.getLedger().getHead(TIMEOUT));
  }

  /** Counts the new blocks, and returns the last one's head. */
  LedgerHead update() {
    LedgerBlockPage page;
    do {
      long from = head.getHeight() + 1;
      page = run.getClients().call(it -> it.getLedger().readBlocks(from, PAGE_SIZE, TIMEOUT));
      for (LedgerBlock block : page.blocks()) {
        head = block.head();
        block.events().forEach(this::countEvent);
      }
    } while (head.getHeight() < page.headHeight());
    return head;
  }

  /** Fails unless {@code condition} holds within {@code blockCount} blocks and a grace period. */
  LedgerHead waitUntil(String expectation, long blockCount, Predicate<LedgerHead> condition) {
    long lastHeight = update().getHeight() + blockCount;
    while (!condition.test(head)) {
      long height = head.getHeight();
      if (height >= lastHeight) {
        Waits.waitUntil(expectation, () -> condition.test(update()));
        break;
      }
      Waits.waitUntil("a ledger block after " + height, () -> update().getHeight() > height);
    }
    return head;
  }

  void waitForHeight(long height) {
    waitUntil("ledger block " + height, height - head.getHeight(), it -> it.getHeight() >= height);
  }

  /** Waits until every exit so far is due and paid. A silent zone takes two windows. */
  void waitForPayouts() {
    long blockCount = 2L * getWindow() + (exits.size() + challengeCount) / 100;
    waitUntil(
        "the payout of every exit",
        blockCount,
        it -> it.summary().zones().stream().allMatch(zone -> zone.openExitCount() == 0));
  }

  /**
   * Waits until the ledger has delivered every transfer that the sealed {@code zone} never booked.
   */
  void waitForDeliveries(int zone) {
    waitUntil(
        "the freeze of zone " + zone, getFallbackWindow(), it -> it.getDisputes(zone).isFrozen());
    Waits.waitUntil(
        "the delivery of every transfer pending to zone " + zone, () -> hasDeliveredAll(zone));
    update();
  }

  private boolean hasDeliveredAll(int zone) {
    return IntStream.range(0, genesis.zones().size())
        .filter(source -> source != zone)
        .mapToObj(source -> readCursors(source).links().get(zone))
        .allMatch(
            link ->
                link.provenCount() >= link.totals().sentCount() && link.unsettled().signum() == 0);
  }

  private long getFallbackWindow() {
    return Objects.requireNonNull(head.disputes()).summary().fallbackWindow();
  }

  /** Waits until no slice is negative and no payout waits, which needs the debtors' books. */
  void waitForWholeBonds() {
    waitUntil(
        "whole bonds",
        0,
        it ->
            it.summary().zones().stream()
                .allMatch(
                    zone -> zone.slice().signum() >= 0 && zone.payoutsWaiting().signum() == 0));
  }

  LedgerStatus readStatus() {
    return run.getClients().call(network -> network.getLedger().getStatus(TIMEOUT));
  }

  int getWindow() {
    return genesis.challengeWindow();
  }

  Map<Address, Exit> getExits() {
    return exits;
  }

  /** Returns the exiting channels in the order of inclusion. The list grows. */
  List<Address> getIncludedChannels() {
    return includedChannels;
  }

  long countChallengedExits(Predicate<Address> filter) {
    return exits.entrySet().stream()
        .filter(it -> it.getValue().challengedAt > 0 && filter.test(it.getKey()))
        .count();
  }

  long getBooksCount() {
    return booksCount;
  }

  /** Returns the claims that raised an exit's state. */
  long getChallengeCount() {
    return challengeCount;
  }

  long getDeliveryCount() {
    return deliveryCount;
  }

  CursorView readCursors(int zone) {
    String path = "/v1/zones/" + zone + "/cursors";
    return run.getClients()
        .call(it -> it.getLedgerNodes().getJson(path, Map.of(), CursorView.class, TIMEOUT));
  }

  private void countEvent(LedgerEvent event) {
    switch (event) {
      case LedgerEvent.ExitUpdated update -> countExitUpdate(update);
      case LedgerEvent.ExitPaid payout -> {
        Exit exit = Objects.requireNonNull(exits.get(payout.channel()));
        exit.paidAt = exit.paidAt == 0 ? head.getHeight() : exit.paidAt;
      }
      case LedgerEvent.PaymentDelivered _ -> deliveryCount++;
      case LedgerEvent.BooksSettled _ -> booksCount++;
      default -> {}
    }
  }

  private void countExitUpdate(LedgerEvent.ExitUpdated update) {
    Exit exit = exits.computeIfAbsent(update.channel(), _ -> new Exit());
    if (exit.includedAt == 0) {
      exit.includedAt = head.getHeight();
      includedChannels.add(update.channel());
    } else if (update.openedSequence() > exit.openedSequence) {
      exit.challengedAt = head.getHeight();
      challengeCount++;
      if (exit.paidAt > 0) {
        throw new ScenarioFailure(
            "%s was paid in block %d and challenged in block %d"
                .formatted(update.channel(), exit.paidAt, exit.challengedAt));
      }
    }
    exit.openedSequence = update.openedSequence();
  }
}
