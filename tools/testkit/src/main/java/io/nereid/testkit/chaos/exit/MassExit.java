package io.nereid.testkit.chaos.exit;

import io.nereid.cluster.ClusterOptions;
import io.nereid.ledger.contract.Contract;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.chaos.exit.CrowdWorkload.Crowd;
import io.nereid.testkit.load.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Destroys a zone under load. Its owners fetch their evidence from the watchtowers and all exit at
 * once, some with their first state and first credit.
 */
class MassExit extends CrowdScenario {
  private static final int DEFAULT_EXITS = 250_000;
  private static final int DEFAULT_INTERVAL_MILLIS = 25;

  /** 250,000 exits and 25,000 challenges must land within 1,550 blocks. */
  private static final int TARGET_CLAIMS = 275_000;

  private static final int TARGET_BLOCKS = 1_550;

  /** Last books restart the windows a few blocks after the seal. */
  private static final int PAYOUT_SLACK_BLOCKS = 100;

  private final ExitOptions options;

  MassExit(ExitOptions options) {
    super(createCrowd(options));
    this.options = options;
  }

  private static Crowd createCrowd(ExitOptions options) {
    int exitCount = options.getChannelCount(DEFAULT_EXITS);
    int staleCount = (int) Math.round(exitCount * options.staleShare());
    return new Crowd(exitCount, Workload.DEFAULT_BALANCE, staleCount);
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    int intervalMillis =
        options.filingOnly() ? Genesis.DEFAULT_BLOCK_INTERVAL_MILLIS : DEFAULT_INTERVAL_MILLIS;
    return options.configureLedger(cluster, intervalMillis, Genesis.DEFAULT_CHALLENGE_WINDOW);
  }

  @Override
  public boolean endsIdle() {
    return !options.filingOnly();
  }

  @Override
  public void run(ChaosRun run) {
    Owners owners = new Owners(run);
    List<Address> channels = owners.listChannels(ZONE, getCrowd().channelCount());
    List<Address> staleChannels = channels.subList(0, getCrowd().spenderCount());
    runSpenders(run, staleChannels);
    run.waitUntilHealthy();

    // The zone never returns, so the fault is never closed.
    var _ = run.beginReplicaFault("destroy-zone", "zone " + ZONE);
    Zones.destroyReplicas(run, ZONE);
    silenceZone(ZONE);
    run.getClients().readNextAudit();

    List<Claim> claims = new ArrayList<>(owners.prepareStaleExits(staleChannels, true));
    claims.addAll(
        owners.prepareLatestExits(channels.subList(staleChannels.size(), channels.size())));
    Collections.shuffle(claims, run.getRandom());
    impairWatchtowers(run);
    LedgerTally ledger = new LedgerTally(run);
    fileExits(run, ledger, claims, Set.copyOf(staleChannels));
    claims.clear();
    Zones.waitForOtherZones(run, ledger, ZONE);
    if (options.filingOnly()) {
      return;
    }

    run.printProgress("Waiting for the seal and the window");
    ledger.waitForPayouts();
    requirePunctualPayouts(run, ledger);
    ledger.waitForDeliveries(ZONE);
    Zones.waitForOtherZones(run, ledger, ZONE);
    ledger.waitForWholeBonds();
    run.recordMeasurement("deliveries", ledger.getDeliveryCount());
    run.recordMeasurement("paused_blocks", ledger.readStatus().pausedBlockCount());
  }

  @Override
  public void checkResult(ChaosRun run) {
    requireExactPayouts(run, getCrowd().channelCount());
  }

  /** Runs once the owners have their evidence, before the first exit. */
  void impairWatchtowers(ChaosRun run) {}

  void submitExits(ChaosRun run, LedgerTally ledger, List<Claim> claims) {
    new Owners(run).fileClaims(claims);
  }

  /** Returns false if only the attestations can correct the stale exits in time. */
  boolean challengesBeforeSeal() {
    return true;
  }

  /** No approval may delay a payout, and none may come from the fallback. */
  private static void requirePunctualPayouts(ChaosRun run, LedgerTally ledger) {
    LedgerHead head = ledger.update();
    long dueAt = head.getZone(ZONE).sealedAt() + ledger.getWindow();
    long paidAt =
        ledger.getExits().values().stream().mapToLong(it -> it.paidAt).max().orElseThrow();
    long payoutBlocks = Math.ceilDiv(ledger.getExits().size(), Contract.MAX_PAYOUTS_PER_BLOCK);
    run.recordMeasurement("payout_blocks", paidAt - dueAt + 1);
    run.require(head.getDisputes(ZONE).fallbackAt() == 0, "Attestation", "the fallback has begun");
    run.requireTiming(
        paidAt <= dueAt + payoutBlocks + PAYOUT_SLACK_BLOCKS,
        "InsideWindow",
        "the windows ended in block %d, and the last payout was in block %d"
            .formatted(dueAt, paidAt));
  }

  private void fileExits(
      ChaosRun run, LedgerTally ledger, List<Claim> claims, Set<Address> staleChannels) {
    run.printProgress(
        "Filing " + claims.size() + " exits, " + staleChannels.size() + " of them stale");
    long start = System.nanoTime();
    submitExits(run, ledger, claims);
    run.recordMeasurement("intake_ms", Waits.measureMillis(start));
    ledger.waitUntil(
        "every exit and challenge on the ledger",
        ledger.getWindow() * (challengesBeforeSeal() ? 1L : 2L),
        _ ->
            ledger.getExits().size() == claims.size()
                && ledger.getChallengeCount() >= staleChannels.size()
                && ledger.countChallengedExits(staleChannels::contains) == staleChannels.size());

    Collection<LedgerTally.Exit> exits = ledger.getExits().values();
    long first = exits.iterator().next().includedAt;
    long last =
        exits.stream()
            .mapToLong(it -> Math.max(it.includedAt, challengesBeforeSeal() ? it.challengedAt : 0))
            .max()
            .orElseThrow();
    long blocksUsed = last - first + 1;
    run.printProgress("All exits and challenges landed in " + blocksUsed + " blocks");
    run.recordMeasurement("exits", claims.size());
    run.recordMeasurement("stale_exits", staleChannels.size());
    run.recordMeasurement("challenges", ledger.getChallengeCount());
    run.recordMeasurement("blocks_used", blocksUsed);
    run.recordMeasurement("challenge_window", ledger.getWindow());
    run.recordMeasurement("filing_ms", Waits.measureMillis(start));
    String description = "the exits and their challenges took " + blocksUsed + " blocks";
    run.require(blocksUsed <= ledger.getWindow(), "InsideWindow", description);
    run.requireTiming(
        blocksUsed <= TARGET_BLOCKS || claims.size() + staleChannels.size() > TARGET_CLAIMS,
        "BlockSpace",
        description);
  }
}
