package io.nereid.testkit.chaos.exit;

import io.nereid.client.rpc.Chain;
import io.nereid.cluster.ClusterOptions;
import io.nereid.protocol.api.ClaimBatchFormat;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.chaos.exit.CrowdWorkload.Crowd;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Dust channels of a live zone exit with no state, and their owners then challenge their own exits
 * with a stale one. Meanwhile the zone and its watchtowers lose the ledger, until a quarter of a
 * window after the first challenges, so that no closing totals make those challenges moot and they
 * fill whole blocks. Rich channels exit stale too. Every correction must still precede its payout.
 */
final class ExitFlood extends CrowdScenario {
  private static final int DEFAULT_EXITS = 50_000;
  private static final long DUST_BALANCE = CrowdWorkload.PAYMENTS_PER_SPENDER + 1;
  private static final int WAVE_COUNT = 10;

  /** The dust exits that precede the first challenges. The bound keeps the partition short. */
  private static final int MAX_INITIAL_EXITS = 4 * ClaimBatchFormat.MAX_CLAIMS;

  private final ExitOptions options;

  ExitFlood(ExitOptions options) {
    int count = options.getChannelCount(DEFAULT_EXITS);
    super(new Crowd(count, DUST_BALANCE, count));
    this.options = options;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    return options.configureLedger(cluster, 100, 120);
  }

  @Override
  public boolean needsProxy(NodeId source, NodeId destination) {
    return true;
  }

  @Override
  public void run(ChaosRun run) {
    Owners owners = new Owners(run);
    List<Address> channels = owners.listChannels(ZONE, getCrowd().channelCount());
    runSpenders(run, channels);
    // The background load's accounts come first, and are the rich ones.
    int backgroundCount = run.getOptions().workload().getAccountCount();
    int richCount =
        Math.min(channels.size(), Math.ceilDiv(backgroundCount, run.getOptions().zoneCount()));
    List<Claim> exits = owners.prepareStaleExits(channels, false);
    Map<Address, Claim> staleChallenges = prepareStaleChallenges(owners, channels);

    LedgerTally ledger = new LedgerTally(run);
    try (var _ = run.beginFault("exit-flood", "zone " + ZONE)) {
      List<NodeId> defenders = new ArrayList<>(NodeId.listReplicas(ZONE));
      defenders.addAll(Zones.listWatchtowers(run, ZONE));
      run.getProxies().partitionNodes(defenders, List.of(NodeId.LEDGER));
      int initialCount = Math.min(exits.size() - richCount, MAX_INITIAL_EXITS);
      owners.fileClaims(exits.subList(richCount, richCount + initialCount));
      // The ledger queues a batch atomically, and a full one exceeds the capacity of a block.
      int batchSize = Math.min(initialCount, ClaimBatchFormat.MAX_CLAIMS);
      int answeredCount = challengeExits(owners, ledger, staleChallenges, 0, batchSize);
      Thread healingThread =
          Thread.startVirtualThread(
              () -> {
                Waits.sleep(options.getBlockInterval(100).multipliedBy(ledger.getWindow() / 4));
                run.getProxies().healAll();
              });
      owners.fileClaims(exits.subList(richCount + initialCount, exits.size()));
      floodLedger(owners, ledger, exits.subList(0, richCount), staleChallenges, answeredCount);
      Waits.waitUntil("the end of the partition", () -> !healingThread.isAlive());
    }
    ledger.waitForPayouts();
    waitForTopUps(run, channels.size());
    ledger.waitForWholeBonds();
    recordCongestion(run, ledger);
  }

  @Override
  public void checkResult(ChaosRun run) {
    requireExactPayouts(run, getCrowd().channelCount());
  }

  private static Map<Address, Claim> prepareStaleChallenges(Owners owners, List<Address> channels) {
    return owners.readArchives(channels, reader -> Owners.readFirst(reader, Chain.STATES)).stream()
        .collect(
            Collectors.toMap(
                first -> first.terms().sender(),
                first -> new Claim.Challenge(first.terms().sender(), first.state(), null, null)));
  }

  /** Follows each included exit with its stale challenge, and spreads the rich exits between. */
  private static void floodLedger(
      Owners owners,
      LedgerTally ledger,
      List<Claim> richExits,
      Map<Address, Claim> challenges,
      int answeredCount) {
    int dustCount = challenges.size() - richExits.size();
    int filedCount = 0;
    while (answeredCount < challenges.size()) {
      long wave = Math.min(WAVE_COUNT, 1 + (long) answeredCount * WAVE_COUNT / (dustCount + 1));
      int dueCount = (int) (richExits.size() * wave / WAVE_COUNT);
      owners.fileClaims(richExits.subList(filedCount, dueCount));
      filedCount = dueCount;
      answeredCount = challengeExits(owners, ledger, challenges, answeredCount, 1);
    }
  }

  /**
   * Challenges at least {@code minCount} included exits from index {@code from}, and returns the
   * next index.
   */
  private static int challengeExits(
      Owners owners, LedgerTally ledger, Map<Address, Claim> challenges, int from, int minCount) {
    List<Address> included = ledger.getIncludedChannels();
    ledger.waitUntil("the next exits", challenges.size(), _ -> included.size() >= from + minCount);
    owners.fileClaims(
        included.subList(from, included.size()).stream().map(challenges::get).toList());
    return included.size();
  }

  private static void recordCongestion(ChaosRun run, LedgerTally ledger) {
    Collection<LedgerTally.Exit> exits = ledger.getExits().values();
    run.recordMeasurement("challenges", ledger.getChallengeCount());
    run.recordMeasurement("challenge_window", ledger.getWindow());
    run.recordMeasurement("paused_blocks", ledger.readStatus().pausedBlockCount());
    exits.forEach(
        it -> run.recordMeasurement("longest_challenge_blocks", it.challengedAt - it.includedAt));
    run.recordMeasurement(
        "least_margin_blocks",
        exits.stream().mapToLong(it -> it.paidAt - it.challengedAt).min().orElseThrow());
  }
}
