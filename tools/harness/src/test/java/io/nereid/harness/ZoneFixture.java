package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedNetwork;
import io.nereid.simulator.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Two zones with three watchtowers each, and a record of every block that leaves zone 0. */
abstract class ZoneFixture {
  static final int WINDOW = 40;

  final Simulation simulation = new Simulation(1);
  final SimulatedNetwork network = simulation.getNetwork();

  /** By height, the first block that a replica of zone 0 sent. */
  final NavigableMap<Long, SignedBlock> sentBlocks = new TreeMap<>();

  /** The headers that differ from an earlier one of the same generation and height. */
  final List<BlockHeader> conflictingHeaders = new ArrayList<>();

  final SimulatedCluster cluster = createCluster();
  final LedgerView ledger = new LedgerView(cluster);
  final List<Host> replicas = cluster.listReplicas(0);
  final List<Host> watchtowers = cluster.listWatchtowers(0);
  final Account alice = new Account(cluster, 0, 10_000);
  final Account bob = new Account(cluster, 0, 0);
  final Account carol = new Account(cluster, 1, 0);

  void pay(Account sender, Account recipient, long amount) {
    assertThat(sender.submit(sender.sign(recipient, amount))).isInstanceOf(Outcome.Final.class);
  }

  Host waitForLeader(int zone) {
    return simulation.getHost(cluster.waitForLeader(zone));
  }

  static void wipeDisk(Host host) {
    host.losePower();
    host.getDrive().wipe();
  }

  private SimulatedCluster createCluster() {
    network.addMessageObserver(
        message ->
            message
                .decode(ReleaseTopics.BLOCKS)
                .filter(block -> block.header().zone() == 0)
                .ifPresent(this::recordBlock));
    return new SimulatedCluster(
        simulation,
        SimulatedCluster.Options.ofZones(2)
            .withWatchtowers(6)
            .withBlockIntervalMillis(250)
            .withChallengeWindow(WINDOW));
  }

  private void recordBlock(SignedBlock block) {
    BlockHeader header = block.header();
    BlockHeader first = sentBlocks.computeIfAbsent(header.height(), _ -> block).header();
    if (first.generation() == header.generation() && !first.equals(header)) {
      conflictingHeaders.add(header);
    }
  }
}
