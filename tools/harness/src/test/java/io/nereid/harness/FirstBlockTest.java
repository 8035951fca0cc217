package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedNetwork;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.acceptor.PeerTopics;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A new zone loses its three disks before its first release, and restarts with the same key. */
class FirstBlockTest {
  /** What happens to the blocks that were sent to {@link #holder} before the disk loss. */
  enum Delivery {
    DROPPED,
    DELAYED,
    STORED
  }

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = simulation.getNetwork();
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(2).withWatchtowers(6));
  private final List<Host> replicas = cluster.listReplicas(0);
  private final Host holder = cluster.listWatchtowers(0).getFirst();
  private final Account alice = new Account(cluster, 0, 0);
  private final Account bob = new Account(cluster, 0, 0);
  private final Map<BlockHeader, SignedBlock> signedBlocks = new LinkedHashMap<>();

  FirstBlockTest() {
    network.addMessageObserver(
        message ->
            message
                .decode(ReleaseTopics.BLOCKS)
                .filter(block -> block.header().zone() == 0)
                .ifPresent(block -> signedBlocks.put(block.header(), block)));
  }

  @ParameterizedTest
  @EnumSource
  void signsNoConflictAndKeepsItsKey(Delivery delivery) {
    submitPaymentAndWipeReplicas(delivery);
    network.isolate(holder);
    replicas.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(3));
    Submission second = signFirstPayment(700);
    assertThat(alice.submit(second)).isInstanceOf(Outcome.Final.class);

    network.heal();
    holder.resume();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(listSignedEntries()).filteredOn(Entry.Debit.class::isInstance).hasSize(1);
    assertThat(signedBlocks.keySet()).extracting(BlockHeader::height).doesNotHaveDuplicates();
    assertThat(new LedgerView(cluster).readZone(0).isKeyRetired()).isFalse();
    cluster.listWatchtowers(0).getLast().crash();
    assertThat(alice.submit(alice.signAfter(second, bob, 1))).isInstanceOf(Outcome.Final.class);
    assertThat(bob.readBalance()).isEqualTo(701);
  }

  /** The first block may have been released, so later ones may have been signed. */
  @Test
  void signsNothingMoreIfAWatchtowerReportsTheFirstBlock() {
    submitPaymentAndWipeReplicas(Delivery.STORED);
    replicas.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(replicas).anyMatch(replica -> ZoneFixture.failsCheck(replica, "diverged"));
    assertThat(listSignedEntries()).singleElement().isInstanceOf(Entry.StateDigest.class);
  }

  private void submitPaymentAndWipeReplicas(Delivery delivery) {
    network.dropMessages(
        message ->
            message.topicId() == PeerTopics.REPAIR_RESPONSES.id()
                || (message.topicId() == ReleaseTopics.BLOCKS.id()
                    && (delivery == Delivery.DROPPED
                        || !message.destination().equals(holder.getNodeId()))));
    simulation.runUntil(() -> !signedBlocks.isEmpty(), Duration.ofSeconds(10));
    if (delivery == Delivery.DELAYED) {
      holder.pause();
    }
    cluster.submitClaim(
        new DepositOrder(
                cluster.getGenesis().computeNetworkId(),
                cluster.getTreasuryKey().getPublicKey(),
                alice.address,
                1_000,
                Hash.ZERO)
            .sign(cluster.getTreasuryKey()));
    simulation.runFor(Duration.ofMillis(500));
    Submission first = signFirstPayment(300);
    replicas.forEach(replica -> alice.send(replica.getNodeId(), first));
    simulation.runFor(Duration.ofMillis(200));
    assertThat(holder.getMetrics().getValue("nereid_watchtower_synced_height", "zone", "0") > 0)
        .isEqualTo(delivery == Delivery.STORED);

    replicas.forEach(ZoneFixture::wipeDisk);
    network.heal();
  }

  private Submission signFirstPayment(long amount) {
    return alice.sign(
        bob.address,
        amount,
        1,
        Transfer.computeInitialStateHash(cluster.getGenesis().computeNetworkId(), alice.address),
        Totals.ZERO.addDeposit(1_000),
        alice.getTime() + 20_000);
  }

  private List<Entry> listSignedEntries() {
    return signedBlocks.values().stream().flatMap(block -> block.entries().stream()).toList();
  }
}
