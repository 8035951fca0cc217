package io.nereid.runtime.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.membership.TestTriple.Disk;
import io.nereid.runtime.membership.TestTriple.Packet;
import io.nereid.runtime.membership.TestTriple.Process;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random schedules in which any packet may arrive at any later time, repeatedly, and at any process
 * of its receiver. {@code -Dseeds=5000000} runs more.
 */
class RandomMembershipTest {
  private static final int SEED_COUNT = Integer.getInteger("seeds", 20_000);
  private static final int STEP_COUNT = 400;
  private static final int MAX_PROCESSES = 5;

  @Test
  void losesNoCommitAndResumesAfterHealing() {
    long startsByRecord =
        LongStream.range(0, SEED_COUNT).parallel().map(RandomMembershipTest::runSchedule).sum();
    assertThat(startsByRecord).isGreaterThan(SEED_COUNT / 4);
  }

  private static long runSchedule(long seed) {
    try {
      return new Schedule(seed).run();
    } catch (AssertionError e) {
      throw new AssertionError("seed " + seed, e);
    }
  }

  private static final class Schedule {
    private final TestTriple triple;
    private final List<Process> processes;
    private final List<Packet> packets = new ArrayList<>();
    private final List<List<Disk>> backups = new ArrayList<>();
    private int faultyMember = -1;
    private int startsByRecord;

    Schedule(long seed) {
      triple = new TestTriple(seed);
      processes = triple.startAll();
      processes.forEach(_ -> backups.add(new ArrayList<>(List.of(Disk.EMPTY))));
      triple.syncsAtOnce = seed % 2 == 0;
    }

    int run() {
      for (int step = 0; step < STEP_COUNT; step++) {
        Process process = draw(processes);
        Process peer = draw(processes.stream().filter(it -> it.member != process.member).toList());
        boolean wasJoined = process.membership.isJoined();
        runStep(process, peer);
        if (!wasJoined && process.membership.isJoined() && excludesPeer(process)) {
          startsByRecord++;
        }
      }
      heal();
      return startsByRecord;
    }

    private void runStep(Process process, Process peer) {
      switch (triple.random.nextInt(20)) {
        case 0 -> restart(process);
        case 1 -> startWithFault(process);
        case 2 -> endEarlierProcess(process);
        case 3 -> backups.get(process.member).add(process.disk);
        case 16 -> {
          if (triple.random.nextInt(4) == 0) {
            process.membership.dropRecords();
          }
        }
        case 4, 5 -> process.excludeThirdBeside(peer);
        case 6, 7 -> {
          if (process.registry.hasNumber()) {
            packets.add(process.createPacket(peer.member));
          }
        }
        case 8, 9 -> deliverDelayedPacket(process);
        case 10, 11 -> peer.sendTo(process);
        case 12, 13, 14 -> exchange(process, peer);
        case 15 -> finishSyncs(process);
        default -> process.tryCommitWith(peer);
      }
    }

    private void exchange(Process process, Process peer) {
      for (int round = triple.random.nextInt(3); round >= 0; round--) {
        process.sendTo(peer);
        finishSyncs(peer);
        peer.sendTo(process);
        finishSyncs(process);
      }
    }

    private void deliverDelayedPacket(Process receiver) {
      List<Packet> candidates =
          packets.stream().filter(it -> it.receiver() == receiver.member).toList();
      if (!candidates.isEmpty()) {
        receiver.receive(
            draw(candidates.subList(triple.random.nextInt(candidates.size()), candidates.size())));
      }
    }

    private void restart(Process process) {
      processes.set(processes.indexOf(process), process.startSuccessor(process.disk));
    }

    private void startWithFault(Process process) {
      if (faultyMember >= 0 && faultyMember != process.member && !hasRecovered(faultyMember)) {
        return;
      }
      faultyMember = process.member;
      if (processes.size() == MAX_PROCESSES || triple.random.nextBoolean()) {
        processes.remove(process);
      }
      processes.add(
          process.startSuccessor(
              triple.random.nextBoolean() ? process.disk : draw(backups.get(process.member))));
    }

    /** One process is left, which has caught up, and has a higher number than all earlier ones. */
    private boolean hasRecovered(int member) {
      List<Process> running = listProcesses(member);
      Process process = running.getFirst();
      long number = process.registry.getNumbers().get(member);
      return running.size() == 1
          && process.isCaughtUp()
          && process.registry.hasNumber()
          && processes.stream().allMatch(it -> it.disk.numbers().get(member) <= number);
    }

    private void endEarlierProcess(Process process) {
      if (listProcesses(process.member).size() > 1) {
        processes.remove(process);
      }
    }

    private void heal() {
      List.copyOf(processes).forEach(this::endEarlierProcess);
      for (int round = 0; round < 6; round++) {
        for (Process process : List.copyOf(processes)) {
          finishSyncs(process);
          if (!process.registry.hasNumber()) {
            restart(process);
          }
        }
        for (Process process : processes) {
          processes.stream().filter(it -> it != process).forEach(peer -> exchange(process, peer));
        }
      }
      assertThat(processes).allMatch(it -> it.membership.isJoined() && !excludesPeer(it));
      assertThat(
              processes.get(0).tryCommitWith(processes.get(1))
                  || processes.get(1).tryCommitWith(processes.get(2)))
          .isTrue();
    }

    private static boolean excludesPeer(Process process) {
      return process.membership.isExcluded((process.member + 1) % Membership.MEMBER_COUNT)
          || process.membership.isExcluded((process.member + 2) % Membership.MEMBER_COUNT);
    }

    private static void finishSyncs(Process process) {
      while (!process.pendingSyncs.isEmpty()) {
        process.pendingSyncs.remove().run();
      }
    }

    private List<Process> listProcesses(int member) {
      return processes.stream().filter(it -> it.member == member).toList();
    }

    private <T> T draw(List<T> values) {
      return values.get(triple.random.nextInt(values.size()));
    }
  }
}
