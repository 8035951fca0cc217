package io.nereid.runtime.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Processes that follow {@link ProcessRegistry} and {@link Membership}, and whose only promise is a
 * commit. A commit is one step of two processes, and fails the test if both lack an earlier one.
 * The test decides when each message arrives and, unless {@link #syncsAtOnce}, each sync ends.
 */
final class TestTriple {
  static final int TIMEOUT_TICKS = 4;

  final SplittableRandom random;
  boolean syncsAtOnce = true;
  int commitCount;

  TestTriple(long seed) {
    random = new SplittableRandom(seed);
  }

  record Disk(ProcessNumbers numbers, int position) {
    static final Disk EMPTY = new Disk(ProcessNumbers.NONE, 0);
  }

  /** A heartbeat that also answers a probe. */
  record Packet(
      int sender,
      int receiver,
      ProcessNumbers numbers,
      Membership.Heartbeat heartbeat,
      int position,
      @Nullable Bytes heldRecord) {}

  /** Returns three processes that have joined. */
  List<Process> startAll() {
    List<Process> processes = new ArrayList<>();
    for (int member = 0; member < Membership.MEMBER_COUNT; member++) {
      processes.add(new Process(member, Disk.EMPTY));
    }
    for (int member = 0; member < processes.size(); member++) {
      processes.get(member).exchangeWith(processes.get((member + 1) % processes.size()));
    }
    return processes;
  }

  final class Process implements ProcessRegistry.Owner {
    final int member;
    final Membership membership;
    final ProcessRegistry registry;
    final Deque<Runnable> pendingSyncs = new ArrayDeque<>();
    Disk disk;
    int bound;

    Process(int member, Disk disk) {
      this.member = member;
      this.disk = disk;
      this.membership = new Membership(member, TIMEOUT_TICKS, this::createRecord);
      this.registry = new ProcessRegistry(member, 0, disk.numbers, random, this);
      registry.takeNumber();
    }

    /** Starts another process of this member. This one runs on if the test keeps using it. */
    Process startSuccessor(Disk successorDisk) {
      return new Process(member, successorDisk);
    }

    boolean isCaughtUp() {
      return membership.isJoined() && disk.position >= bound;
    }

    Packet createPacket(int receiver) {
      return new Packet(
          member,
          receiver,
          registry.getNumbers(),
          membership.createHeartbeat(receiver, true),
          disk.position,
          membership.getHeldRecord(receiver));
    }

    void sendTo(Process receiver) {
      if (registry.hasNumber()) {
        receiver.receive(createPacket(receiver.member));
      }
    }

    /** Exchanges enough packets for a refusal, a reply and a confirmation. */
    void exchangeWith(Process peer) {
      for (int round = 0; round < 4; round++) {
        sendTo(peer);
        peer.sendTo(this);
      }
    }

    /** Hears only {@code holder} until the third member has timed out. */
    void excludeThirdBeside(Process holder) {
      for (int tick = 0; tick < TIMEOUT_TICKS; tick++) {
        membership.tick();
        membership.markResponsive(holder.member);
      }
    }

    void receive(Packet packet) {
      registry.runWhenKnown(
          packet.numbers,
          () -> {
            if (registry.isCurrent(packet.sender, packet.numbers)) {
              receiveCurrent(packet);
            }
          });
    }

    private void receiveCurrent(Packet packet) {
      Bytes record = packet.heldRecord;
      if (!membership.isJoined()) {
        int recordPosition = record == null ? 0 : ByteBuffer.wrap(record.array()).getInt();
        bound = Math.max(bound, Math.max(packet.position, recordPosition));
      }
      membership.receiveReply(packet.sender, record);
      membership.receiveHeartbeat(packet.sender, packet.heartbeat);
      membership.markResponsive(packet.sender);
    }

    /** Commits with {@code peer} if the rules allow it, and returns whether they did. */
    boolean tryCommitWith(Process peer) {
      int position = Math.max(disk.position, peer.disk.position);
      if (!accepts(peer) || !peer.accepts(this) || position < Math.max(bound, peer.bound)) {
        return false;
      }
      assertThat(position).as("the last commit that the quorum has").isEqualTo(commitCount);
      commitCount++;
      disk = new Disk(disk.numbers, commitCount);
      peer.disk = new Disk(peer.disk.numbers, commitCount);
      return true;
    }

    private boolean accepts(Process peer) {
      ProcessNumbers numbers = peer.registry.getNumbers();
      return membership.isJoined()
          && !membership.isExcluded(peer.member)
          && registry.isCurrent(peer.member, numbers);
    }

    private Bytes createRecord() {
      return new Bytes(ByteBuffer.allocate(4).putInt(Math.max(disk.position, bound)).array());
    }

    @Override
    public void storeNumbers(ProcessNumbers numbers, Runnable onDurable) {
      pendingSyncs.add(
          () -> {
            disk = new Disk(numbers, disk.position);
            onDurable.run();
          });
      if (syncsAtOnce) {
        pendingSyncs.remove().run();
      }
    }

    @Override
    public void onNumbersChanged(ProcessNumbers prior) {
      for (int peer = 0; peer < Membership.MEMBER_COUNT; peer++) {
        if (peer != member && registry.getNumbers().get(peer) != prior.get(peer)) {
          membership.onPeerRestarted(peer);
        }
      }
    }

    @Override
    public void onSuperseded() {
      if (!membership.isJoined()) {
        membership.discardReplies();
        registry.takeNumber();
      }
    }
  }
}
