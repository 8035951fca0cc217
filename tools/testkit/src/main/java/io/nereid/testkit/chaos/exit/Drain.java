package io.nereid.testkit.chaos.exit;

import io.nereid.cluster.ClusterOptions;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Int128;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosOptions;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.load.GeneratedWorkload;
import io.nereid.testkit.load.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Money flows one way until 80% of the shoppers' funds have moved, while the merchants withdraw it.
 * At first books claims are blocked, so the net debit cap must refuse. Afterwards nothing may.
 */
final class Drain implements Scenario {
  private static final int DEFAULT_INTERVAL_MILLIS = 400;

  /** A bond covers five periods between books claims. */
  private static final int BOND_BLOCKS = 25;

  /** The flow is at least three bonds, so only netting can sustain it. */
  private static final int MIN_FLOW_BLOCKS = 3 * BOND_BLOCKS;

  /** Netting may take 10 of a block's 200 claims at 48 zones. */
  private static final int TARGET_CLAIMS = 10;

  private static final int TARGET_ZONES = 48;
  private static final String CAP_REASON = "net_debit_cap";

  /** The misses that a machine which starves a zone can cause. */
  private static final Set<String> STARVATION_REASONS = Set.of("link_down", "expired", "timeout");

  private final ExitOptions options;
  private final Duration interval;
  private final long bond;
  private @Nullable DrainWorkload workload;

  Drain(ExitOptions options) {
    this.options = options;
    this.interval = options.getBlockInterval(DEFAULT_INTERVAL_MILLIS);
    this.bond = DrainWorkload.ZONE_FLOW_PER_SECOND * BOND_BLOCKS * interval.toMillis() / 1_000;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    return options
        .configureLedger(cluster, DEFAULT_INTERVAL_MILLIS, Genesis.DEFAULT_CHALLENGE_WINDOW)
        .withBond(bond);
  }

  @Override
  public boolean needsProxy(NodeId source, NodeId destination) {
    // Proxies between all the nodes of 48 zones would need 22,000 ports.
    return source.equals(NodeId.LEDGER) || destination.equals(NodeId.LEDGER);
  }

  @Override
  public Workload createWorkload(ChaosOptions chaos) {
    if (!(chaos.workload() instanceof GeneratedWorkload requested)) {
      throw new IllegalArgumentException("drain has its own payments, and takes no trace");
    }
    Duration minimum = interval.multipliedBy(MIN_FLOW_BLOCKS);
    workload =
        DrainWorkload.create(requested, Collections.max(List.of(requested.duration(), minimum)));
    return workload;
  }

  @Override
  public void run(ChaosRun run) {
    DrainWorkload flow = Objects.requireNonNull(workload);
    LedgerTally ledger = new LedgerTally(run);
    try (Merchants merchants = new Merchants(run, flow.listMerchants())) {
      blockBooks(run, ledger, flow);
      Map<String, Long> refusals = run.getPayments().getMissCounts();
      drainFunds(run, ledger, flow);
      checkMisses(run, refusals);

      run.recordMeasurement("withdrawals", merchants.finishWithdrawals());
      long moved = run.getPayments().getFinalCount() * flow.getAmount();
      long withdrawn = merchants.sumLedgerBalances();
      run.require(
          withdrawn == moved,
          "Withdrawals",
          "merchants received " + moved + ", but the ledger paid them " + withdrawn);
      run.recordMeasurement("moved", moved);
      run.recordMeasurement(
          "moved_percent", 100 * run.getPayments().getFinalCount() / flow.countFundedPayments());
      run.recordMeasurement("bond", bond);
    }
    ledger.waitForWholeBonds();
  }

  private static void checkMisses(ChaosRun run, Map<String, Long> whileBlocked) {
    Map<String, Long> misses = run.getPayments().getMissCounts();
    String description = "the misses were " + whileBlocked + " at the heal, and then " + misses;
    run.require(
        Objects.equals(misses.get(CAP_REASON), whileBlocked.get(CAP_REASON)),
        "Liquidity",
        description);
    Set<String> otherReasons = new TreeSet<>(misses.keySet());
    otherReasons.remove(CAP_REASON);
    if (!run.getOptions().timingChecks()) {
      otherReasons.removeAll(STARVATION_REASONS);
    }
    run.require(otherReasons.isEmpty(), "CleanRefusal", description);
  }

  /** Watchtowers post overdue books, so they must lose the ledger too. */
  private void blockBooks(ChaosRun run, LedgerTally ledger, DrainWorkload flow) {
    int shopperZones = flow.getShopperZoneCount();
    List<NodeId> ledgerNode = List.of(NodeId.LEDGER);
    try (var _ = run.beginFault("block-books", "all nodes from the ledger")) {
      run.getProxies().partitionNodes(Zones.listOtherNodes(run, ledgerNode), ledgerNode);
      Waits.waitUntil(
          "a refusal by the net debit cap",
          () -> run.getPayments().getMissCounts().containsKey(CAP_REASON));
      Waits.sleep(Duration.ofSeconds(1));
      for (int zone = 0; zone < shopperZones; zone++) {
        Int128 titles = Zones.readLeaderStatus(run, zone).titlesTotal();
        long outflow = ledger.update().getZone(zone).slice().subtract(titles).toLongExact();
        run.recordMeasurement("highest_unsettled_outflow", outflow);
        run.require(
            outflow <= bond,
            "NetDebitCap",
            "zone %d has an unsettled outflow of %d, above its bond %d"
                .formatted(zone, outflow, bond));
      }
      run.getProxies().healAll();
    }
    long healTime = System.nanoTime();
    long height = ledger.update().getHeight();
    for (int zone = 0; zone < shopperZones; zone++) {
      waitForResumption(run, ledger, zone, height);
    }
    run.recordMeasurement("resume_ms", Waits.measureMillis(healTime));
    // Each sender's outcomes are in order, so this follows the refusals that were still in flight.
    long offeredCount = run.getPayments().getOfferedCount();
    Waits.waitUntil(
        "the outcomes of the blocked payments",
        () -> run.getPayments().getFinalCount() + countMisses(run) >= offeredCount);
  }

  /** The cap lifts when the zone consumes the ledger block that holds its new books. */
  private static void waitForResumption(ChaosRun run, LedgerTally ledger, int zone, long height) {
    long includedAt =
        ledger
            .waitUntil(
                "books of zone " + zone, 0, it -> it.getZone(zone).booksIncludedAt() > height)
            .getZone(zone)
            .booksIncludedAt();
    Waits.waitUntil(
        "zone " + zone + " at ledger block " + includedAt,
        () -> Zones.readLeaderStatus(run, zone).ledgerHeight() >= includedAt);
  }

  private static void drainFunds(ChaosRun run, LedgerTally ledger, DrainWorkload flow) {
    long firstHeight = ledger.update().getHeight();
    long firstBooksCount = ledger.getBooksCount();
    long targetCount = (long) Math.ceil(flow.countFundedPayments() * DrainWorkload.DRAINED_SHARE);
    run.printProgress("Books flow again; draining");
    // Offers are counted, not receipts, so that a backlog cannot overdraw a shopper.
    Waits.tryWaitUntil(
        flow.getDuration().plus(Waits.RECOVERY_TIMEOUT),
        () -> run.getPayments().getOfferedCount() - countMisses(run) >= targetCount);
    long missCountAtStop = countMisses(run);
    run.getClients().stopLoad();
    long blockCount = Math.max(1, ledger.update().getHeight() - firstHeight);
    long booksCount = ledger.getBooksCount() - firstBooksCount;
    run.getClients().waitForLoad();
    long finalCount = run.getPayments().getFinalCount();
    // Only the payments that were outstanding when the load stopped cannot be made up for.
    run.require(
        finalCount + countMisses(run) - missCountAtStop >= targetCount,
        "Liquidity",
        finalCount + " payments, expected " + targetCount);

    run.recordMeasurement("books_claims", booksCount);
    run.recordMeasurement("netting_blocks", blockCount);
    run.recordMeasurement(
        "netting_basis_points", 10_000 * booksCount / (blockCount * Genesis.CLAIMS_PER_BLOCK));
    // Each zone's first claim belongs to a period that began before the interval.
    long limit = flow.zoneCount() * (Math.ceilDiv(blockCount * TARGET_CLAIMS, TARGET_ZONES) + 1);
    run.requireTiming(
        booksCount <= limit,
        "NettingShare",
        "%d blocks hold %d books claims, expected at most %d"
            .formatted(blockCount, booksCount, limit));
  }

  private static long countMisses(ChaosRun run) {
    return run.getPayments().getMissCounts().values().stream().mapToLong(Long::longValue).sum();
  }
}
