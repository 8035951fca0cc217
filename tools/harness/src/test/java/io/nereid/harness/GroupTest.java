package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.replication.ServerLatency;
import io.nereid.replication.SnapshotPolicy;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.GroupNode;
import io.nereid.zone.api.ClientEnvironment;
import io.nereid.zone.leader.ZoneOptions;
import io.nereid.zone.replica.ReplicaKey;
import io.nereid.zone.state.Batch;
import io.nereid.zone.state.ExecutionRules;
import io.nereid.zone.state.ZoneStateMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Zones 0 to 2 share a log, and zone 3 has its own. Even and odd zones share no watchtower. */
class GroupTest {
  private final Simulation simulation = new Simulation(1);
  private final Map<String, BlockHeader> headersByPosition = new HashMap<>();
  private final List<BlockHeader> conflictingHeaders = new ArrayList<>();
  private final SimulatedCluster cluster = createCluster();
  private final LedgerView ledger = new LedgerView(cluster);
  private final List<Host> replicas = cluster.listReplicas(0);
  private final List<Account> accounts =
      IntStream.range(0, 4).mapToObj(zone -> new Account(cluster, zone, 10_000)).toList();

  @AfterEach
  void assertOneHeaderPerHeight() {
    assertThat(conflictingHeaders).isEmpty();
  }

  @Test
  void paysWithinAndBetweenGroupsThroughAFailoverAndARestart() {
    payAmong(0, 1, 2, 3);
    Host leader = findLeader(1);
    assertThat(List.of(findLeader(0), findLeader(2))).containsOnly(leader);
    leader.losePower();
    payAmong(0, 1, 2, 3);
    replicas.forEach(Host::restart);
    payAmong(0, 1, 2, 3);
    assertBalances();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void finishesAPaymentToASilentLeaderWithin500Milliseconds(int zone) {
    payAmong(zone, 3);
    findLeader(zone).pause();
    Duration start = simulation.getElapsedTime();

    Account sender = accounts.get(3);
    assertThat(sender.submit(sender.sign(accounts.get(zone), 10)))
        .isInstanceOf(Outcome.Final.class);

    assertThat(simulation.getElapsedTime().minus(start)).isLessThan(Duration.ofMillis(500));
  }

  @Test
  void copiesEveryZoneToAReplicaWithAnEmptyDisk() {
    Host follower = replicas.get((replicas.indexOf(findLeader(0)) + 1) % 3);
    ZoneFixture.wipeDisk(follower);
    simulation.runFor(Duration.ofSeconds(30));
    follower.start();
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(follower.getMetrics().getValue("nereid_raft_installed_snapshots_total"))
        .isPositive();
    for (String zone : List.of("0", "1", "2")) {
      assertThat(follower.getMetrics().getValue("nereid_zone_channels", "zone", zone)).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void replacesAFollowersWrongStateOfAnyZone(int zone) {
    Host follower = replicas.get((replicas.indexOf(findLeader(0)) + 1) % 3);
    ZoneStateMachine damaged = cluster.getMachine(follower, zone);
    damaged.execute(
        Batch.createFirst(ExecutionRules.LATEST.getVersion(), Hash.ZERO, damaged.getNetDebitCap()));

    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getMachine(follower, zone)).isNotSameAs(damaged);
    payAmong(0, 1, 2, 3);
  }

  @Test
  void rotatesOneZoneInTheSameLogAndTerm() {
    payAmong(0, 1, 2, 3);
    Host leader = findLeader(0);
    long term = leader.getMetrics().getValue("nereid_raft_term");
    retireKey(1);
    payAmong(0, 2, 3);
    registerKey(1, 0);
    payAmong(0, 1, 2, 3);

    assertThat(leader.getMetrics().getValue("nereid_raft_term")).isEqualTo(term);
    assertThat(listGenerations()).containsExactly(0, 1, 0);
    replicas.forEach(Host::restart);
    payAmong(0, 1, 2, 3);
    assertBalances();
  }

  @Test
  void rebuildsALostGroupInANewLogThatIgnoresAnOldDisk() {
    DiskImage oldDisk = replicas.getFirst().getDrive().copyImage();
    payAmong(0, 1, 2, 3);
    replicas.forEach(ZoneFixture::wipeDisk);
    replicas.getFirst().getDrive().restoreImage(oldDisk);
    replicas.forEach(Host::start);
    for (int zone : List.of(2, 0, 1)) {
      retireKey(zone);
      registerKey(zone, 1);
      payAmong(zone, 3);
    }
    payAmong(0, 1, 2, 3);

    assertThat(listGenerations()).containsExactly(1, 1, 1);
    assertBalances();
  }

  @Test
  void keepsPayingWhileOneZoneLacksItsWatchtowersAndIsSealed() {
    cluster.listWatchtowers(1).forEach(Host::crash);
    findLeader(0).crash();
    payAmong(0, 2);
    retireKey(1);
    ledger.waitUntil("the seal", () -> ledger.readZone(1).isSealed());
    replicas.forEach(Host::restart);
    payAmong(0, 2);
    assertThat(ledger.readZone(0).isSealed()).isFalse();
  }

  @Test
  void handsOverWhenTheLeaderLosesTheLedgerAlthoughNoReplicaCanServeOneZone() {
    cluster.listWatchtowers(1).forEach(Host::crash);
    simulation.runFor(Duration.ofSeconds(5));
    Host leader = findLeader(0);
    simulation.getNetwork().partition(List.of(leader), List.of(simulation.getHost(NodeId.LEDGER)));
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(findLeader(0)).isNotEqualTo(leader);
  }

  @Test
  void returnsTheLeadershipToReplicaZero() {
    replicas.getFirst().crash();
    assertThat(findLeader(2)).isNotEqualTo(replicas.getFirst());
    replicas.getFirst().start();
    simulation.runFor(Duration.ofSeconds(40));
    assertThat(findLeader(2)).isEqualTo(replicas.getFirst());
  }

  @Test
  void refusesTheDataOfAnotherGroup() {
    Host host = replicas.getFirst();
    Topology regrouped =
        cluster.getTopology().withGroups(List.of(List.of(0, 1), List.of(2), List.of(3)));
    assertThatThrownBy(
            () ->
                GroupNode.start(
                    host.getEnvironment(),
                    new ClientEnvironment(
                        host.getLoop(),
                        host.getEnvironment().network(),
                        new Router(),
                        host.getLoop(),
                        host.getLoop()),
                    cluster.getGenesis(),
                    regrouped,
                    ZoneOptions.DEFAULT,
                    (_, _) -> null,
                    cluster::getPermissions,
                    new ServerLatency()))
        .hasMessageContaining(
            "holds the zones [0, 1, 2], but the topology's group has the zones [0, 1]");
  }

  /** Each zone pays each other one, so no balance changes. */
  private void payAmong(int... zones) {
    Arrays.stream(zones).forEach(cluster::waitForLeader);
    simulation.runFor(Duration.ofSeconds(1));
    for (int from : zones) {
      for (int to : zones) {
        if (from != to) {
          Account sender = accounts.get(from);
          assertThat(sender.submit(sender.sign(accounts.get(to), 10)))
              .isInstanceOf(Outcome.Final.class);
        }
      }
    }
  }

  private void assertBalances() {
    assertThat(accounts).extracting(Account::readBalance).containsOnly(10_000L);
  }

  private List<Integer> listGenerations() {
    return IntStream.range(0, 3)
        .mapToObj(
            zone -> cluster.findStatus(cluster.waitForLeader(zone)).orElseThrow().generation())
        .toList();
  }

  private Host findLeader(int zone) {
    return simulation.getHost(cluster.waitForLeader(zone));
  }

  private void retireKey(int zone) {
    submitOrder(zone, new OperatorOrder.RetireKey(0));
    ledger.runForBlocks(4);
  }

  private void registerKey(int zone, int logGeneration) {
    long cutHeight =
        cluster.listWatchtowers(zone).stream()
            .mapToLong(
                host ->
                    host.getMetrics()
                        .getValue("nereid_watchtower_synced_height", "zone", "" + zone))
            .max()
            .orElseThrow();
    Hash cutHash = headersByPosition.get(zone + "/0/" + cutHeight).computeHash();
    SigningKey key = SigningKey.generate(simulation.getRandom());
    cluster.installZoneKey(zone, 1, new ReplicaKey(key, logGeneration));
    submitOrder(zone, new OperatorOrder.RegisterKey(1, key.getPublicKey(), cutHeight, cutHash));
    ledger.runForBlocks(2);
  }

  private void submitOrder(int zone, OperatorOrder.Action action) {
    cluster.submitClaim(
        new OperatorOrder(cluster.getGenesis().computeNetworkId(), zone, action)
            .sign(cluster.getOperatorKey()));
  }

  private SimulatedCluster createCluster() {
    simulation
        .getNetwork()
        .addMessageObserver(
            message ->
                message.decode(ReleaseTopics.BLOCKS).ifPresent(it -> recordHeader(it.header())));
    return new SimulatedCluster(
        simulation,
        SimulatedCluster.Options.ofZones(4)
            .withGroupSize(3)
            .withWatchtowers(6)
            .withBlockIntervalMillis(250)
            .withChallengeWindow(80),
        new ZoneOptions(new SnapshotPolicy(20, 1 << 20), 1_000, 1_000),
        StoreOptions.DEFAULT);
  }

  private void recordHeader(BlockHeader header) {
    String position = header.zone() + "/" + header.generation() + "/" + header.height();
    if (!headersByPosition.computeIfAbsent(position, _ -> header).equals(header)) {
      conflictingHeaders.add(header);
    }
  }
}
