package io.nereid.watchtower.acceptor;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.membership.ProcessNumbers;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.simulator.Topologies;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class IncarnationsTest {
  private static final NodeId LOCAL = NodeId.ofWatchtower(0);
  private static final NodeId PEER = NodeId.ofWatchtower(1);
  private static final NodeId THIRD = NodeId.ofWatchtower(2);

  private final Simulation simulation = new Simulation(1);
  private final Host host = simulation.addClient("host", _ -> {});
  private Topology topology = Topologies.create(1, 3);
  private int fileCount;
  private Incarnations local = startProcess(LOCAL, 1, "local");

  @Test
  void delayedHeartbeatDoesNotBringAnEarlierProcessBack() {
    Incarnations earlier = startPeer(1);
    exchangeHeartbeats(earlier, PEER);
    ProcessNumbers delayed = earlier.getNumbers();
    Incarnations current = startProcess(PEER, 1, "file-1");
    exchangeHeartbeats(current, PEER);

    assertThat(deliverNumbers(PEER, delayed, local)).isFalse();
    assertThat(local.getIncarnation(PEER, 0)).isEqualTo(current.getIncarnation(PEER, 0));
    assertThat(deliverNumbers(PEER, current.getNumbers(), local)).isTrue();
  }

  @Test
  void processWithAnOlderKeyThanItsSlotIsIgnoredInThatSlot() {
    Incarnations replaced = startPeer(1);
    assertThat(exchangeHeartbeats(replaced, PEER)).isTrue();

    assertThat(local.getIncarnation(PEER, 2)).isZero();
    assertThat(local.getIncarnation(PEER, 1)).isEqualTo(replaced.getIncarnation(PEER, 0));
  }

  @Test
  void replacedProcessThatStillRunsIsIgnoredAlsoAfterRestarts() {
    Incarnations replaced = startPeer(1);
    assertThat(exchangeHeartbeats(replaced, PEER)).isTrue();
    assertThat(exchangeHeartbeats(startPeer(2), PEER)).isTrue();
    local = startProcess(LOCAL, 1, "local");

    assertThat(exchangeHeartbeats(replaced, PEER)).isFalse();
    assertThat(replaced.hasNumber()).isFalse();
    assertThat(exchangeHeartbeats(startPeer(1), PEER)).isFalse();
  }

  @Test
  void newKeyIsEstablishedOnceTheThirdWatchtowerHasSyncedIt() {
    Incarnations third = startProcess(THIRD, 1, "third");
    exchangeHeartbeats(third, THIRD);
    exchangeHeartbeats(startPeer(1), PEER);
    assertThat(local.isKeyEstablished(PEER)).isTrue();

    exchangeHeartbeats(startPeer(2), PEER);
    local = startProcess(LOCAL, 1, "local");
    assertThat(local.isKeyEstablished(PEER)).isFalse();

    exchangeHeartbeats(third, THIRD);
    local = startProcess(LOCAL, 1, "local");
    assertThat(local.isKeyEstablished(PEER)).isTrue();
  }

  @Test
  void nameOfAFormerPeerMayReturnWithALowerKeyGeneration() {
    exchangeHeartbeats(startPeer(5), PEER);
    topology = Topologies.create(0, 3);
    startProcess(LOCAL, 1, "local");
    topology = Topologies.create(1, 3);
    local = startProcess(LOCAL, 1, "local");

    assertThat(exchangeHeartbeats(startPeer(1), PEER)).isTrue();
  }

  @Test
  void damagedFileIsLikeAnEmptyDisk() {
    Incarnations peer = startPeer(1);
    exchangeHeartbeats(peer, PEER);
    long earlierNumber = local.getIncarnation(LOCAL, 0);
    host.getDrive().corruptByte("/local", 30);
    local = startProcess(LOCAL, 1, "local");

    assertThat(exchangeHeartbeats(peer, PEER)).isTrue();
    assertThat(peer.getIncarnation(LOCAL, 0)).isGreaterThan(earlierNumber);
  }

  /** It has an empty disk. */
  private Incarnations startPeer(int keyGeneration) {
    return startProcess(PEER, keyGeneration, "file-" + ++fileCount);
  }

  private Incarnations startProcess(NodeId node, int keyGeneration, String fileName) {
    AtomicFile file = new AtomicFile(host.getDisk(), fileName);
    Incarnations process = new Incarnations(host.getLoop(), file, topology, node, keyGeneration);
    process.start(_ -> {}, () -> {});
    simulation.runFor(Duration.ofMillis(50));
    return process;
  }

  /** Returns whether the local process accepts the heartbeat of the third round. */
  private boolean exchangeHeartbeats(Incarnations peer, NodeId peerNode) {
    boolean isAccepted = false;
    for (int round = 0; round < 3; round++) {
      ProcessNumbers numbers = peer.getNumbers();
      isAccepted = peer.hasNumber() && deliverNumbers(peerNode, numbers, local);
      deliverNumbers(LOCAL, local.getNumbers(), peer);
    }
    return isAccepted;
  }

  private boolean deliverNumbers(NodeId sender, ProcessNumbers numbers, Incarnations receiver) {
    AtomicBoolean isAccepted = new AtomicBoolean();
    receiver.runIfCurrent(sender, numbers, () -> isAccepted.set(true));
    simulation.runFor(Duration.ofMillis(50));
    return isAccepted.get();
  }
}
