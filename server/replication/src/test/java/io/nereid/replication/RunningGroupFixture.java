package io.nereid.replication;

import io.nereid.runtime.membership.ProcessNumbers;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedNetwork;
import io.nereid.simulator.Simulation;
import io.nereid.simulator.Topologies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A group under load that has elected a leader. Durations in tests are virtual time. */
abstract class RunningGroupFixture {
  ReplicaGroup group;
  Simulation simulation;
  SimulatedNetwork network;
  Host leader;
  Host follower;
  Host otherFollower;
  private ProcessNumbers sentNumbers = ProcessNumbers.NONE;

  void startGroup(long seed, SnapshotPolicy policy) {
    group = new ReplicaGroup(seed, policy);
    simulation = group.simulation;
    network = simulation.getNetwork();
    network.addMessageObserver(
        sent ->
            sent.decode(PeerSessions.TOPIC)
                .ifPresent(packet -> sentNumbers = sentNumbers.merge(packet.numbers())));
    sentNumbers = ProcessNumbers.NONE;
    group.waitForProgress(10);
    leader = group.waitForLeader();
    follower = group.listOthers(leader).getFirst();
    otherFollower = group.listOthers(leader).getLast();
  }

  void propose(int byteCount) {
    leader.getLoop().execute(() -> group.getReplica(leader).propose(byteCount));
  }

  void runMillis(int millis) {
    simulation.runFor(Duration.ofMillis(millis));
  }

  static void replaceDisk(Host host) {
    host.crash();
    host.getDrive().wipe();
    host.start();
  }

  static long getMetric(Host host, String name) {
    return host.getMetrics().getValue("nereid_raft_" + name);
  }

  /** Returns a list that receives the messages of {@code type} that are sent from now on. */
  <M extends Message> List<M> recordMessages(Class<M> type) {
    List<M> messages = new ArrayList<>();
    network.addMessageObserver(
        sent ->
            Stream.of(ReplicaGroup.decode(sent))
                .filter(type::isInstance)
                .map(type::cast)
                .forEach(messages::add));
    return messages;
  }

  /** Sends {@code message} with the numbers of the newest processes. */
  void sendAs(Host sender, Host receiver, Message message) {
    var packet = new PeerSessions.Packet(ReplicaGroup.LOG_HASH, sentNumbers, message);
    sender.getEnvironment().network().send(receiver.getNodeId(), PeerSessions.TOPIC, packet);
  }

  /** Gives {@code host} its node's address, and lets it run. */
  void moveAddress(Host host) {
    simulation.addZoneNode(Topologies.createNode(host.getNodeId()), host);
    host.start();
    host.resume();
  }

  void shutDown(Host host) {
    host.getLoop().execute(() -> group.getReplica(host).log.prepareShutdown(() -> {}));
  }
}
