package io.nereid.testkit.simulation;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.SentMessage;
import io.nereid.simulator.SimulatedDrive;
import io.nereid.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Injects the scenario's faults at random times and into random hosts, in rounds. */
final class FaultInjector {
  private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(2);
  private static final Duration ELECTION_TIME = Duration.ofMillis(700);
  private static final int MAX_OPERATIONS_BEFORE_POWER_LOSS = 12;

  private static final Set<Fault> BACKUP_FAULTS =
      EnumSet.of(
          Fault.OLD_DISK,
          Fault.DISK_LOSS_IN_QUORUM,
          Fault.BAD_FILE,
          Fault.BAD_FILE_WHILE_RUNNING,
          Fault.BAD_LEDGER_SNAPSHOT,
          Fault.RESTORED_WATCHTOWERS);

  private static final int MAX_CALL_LAG_MILLIS = 1_000;
  private static final int MAX_HISTORY_LAG_MILLIS = 1_000;
  private static final int MAX_WORKER_LAG_MILLIS = 300;

  private final RunContext context;
  private final Supervisor supervisor;
  private final Partitions partitions;
  private final DiskLosses disks;
  private final TrafficObserver traffic;
  private final RandomGenerator random;
  private final List<Host> hosts;
  private Duration roundEnd = Duration.ZERO;

  FaultInjector(
      RunContext context,
      Supervisor supervisor,
      Partitions partitions,
      DiskLosses disks,
      TrafficObserver traffic,
      List<Host> walletHosts) {
    this.context = context;
    this.supervisor = supervisor;
    this.partitions = partitions;
    this.disks = disks;
    this.traffic = traffic;
    this.random = context.getRandom();
    this.hosts = Stream.concat(context.listServers().stream(), walletHosts.stream()).toList();
    context.getSimulation().getNetwork().setConditions(context.scenario().network());
    hosts.forEach(host -> host.getDrive().setLatency(context.scenario().diskLatency()));
  }

  /** Starts a round, all of whose faults have ended after {@code length}. */
  void startRound(Duration length) {
    roundEnd = context.getSimulation().getElapsedTime().plus(length);
    List<Fault> faults = context.scenario().faults();
    if (!Collections.disjoint(faults, BACKUP_FAULTS)) {
      hosts.stream().filter(_ -> random.nextInt(4) > 0).forEach(disks::takeBackup);
    }
    context.repeatWhile(
        this::isRoundActive,
        context.scenario().faultGapMillis(),
        () -> injectFault(context.drawElement(faults)));
  }

  boolean isRoundActive() {
    return getRemainingTime().isPositive();
  }

  private void injectFault(Fault fault) {
    int zone = random.nextInt(context.getZoneCount());
    Host host = drawHost(zone);
    switch (fault) {
      case CRASH -> holdHost(fault, host, host::crash);
      case CLEAN_SHUTDOWN -> shutDownReplica(zone);
      case POWER_LOSS -> holdHost(fault, host, host::losePower);
      case POWER_LOSS_IN_WRITE -> losePowerInWrite(host);
      case GROUP_POWER_LOSS ->
          (random.nextInt(4) == 0 ? context.listServers() : drawGroup(zone))
              .forEach(member -> holdHost(fault, member, member::losePower));
      case PAUSE -> pauseHost(host, zone);
      case DEPOSED_LEADER -> drawLeader(zone).ifPresent(this::deposeLeader);
      case ISOLATION -> isolateHostOrSite(host);
      case PARTITION, ONE_WAY_PARTITION -> partitionHosts(fault, host);
      case ZONE_PARTITION -> partitionZone(zone);
      case TOPIC_LOSS -> dropTopic();
      case UNRELIABLE_NETWORK -> degradeNetwork();
      case SLOW_WORKERS -> slowWorkers(host);
      case SLOW_DISK -> slowDisk(host);
      case FULL_DISK -> fillDisk(host);
      case EMPTY_DISK, OLD_DISK, CORRUPT_DISK, BAD_FILE -> loseDisk(fault, host);
      case BAD_FILE_WHILE_RUNNING -> damageRunningServer(context.drawElement(drawGroup(zone)));
      case BAD_LEDGER_SNAPSHOT -> {
        Host ledger = context.drawElement(context.cluster().listLedgerHosts());
        holdHost(fault, ledger, () -> disks.damageLedgerSnapshot(ledger));
      }
      case RESTORED_WATCHTOWERS -> restoreWatchtowers();
      case DISK_LOSS_IN_QUORUM -> loseDiskInQuorum(drawGroup(zone));
      case CLOCK_SKEW ->
          skewClock(random.nextBoolean() ? supervisor.findLeader(zone).orElse(host) : host);
    }
  }

  private Host drawHost(int zone) {
    Host anyHost = context.drawElement(hosts);
    return random.nextInt(4) == 0 ? drawLeader(zone).orElse(anyHost) : anyHost;
  }

  /** Returns whether a fault of a replicated log hits the ledger's instead of a zone's. */
  private boolean drawLedgerTarget() {
    return context.hasLedgerCopies() && random.nextInt(3) == 0;
  }

  private Optional<Host> drawLeader(int zone) {
    return drawLedgerTarget() ? supervisor.findLedgerLeader() : supervisor.findLeader(zone);
  }

  private List<Host> drawGroup(int zone) {
    if (drawLedgerTarget()) {
      return context.cluster().listLedgerHosts();
    }
    return random.nextBoolean()
        ? context.cluster().listReplicas(zone)
        : context.cluster().listWatchtowers(zone);
  }

  private void holdHost(Fault fault, Host host, Runnable action) {
    if (supervisor.tryHold(host)) {
      action.run();
      scheduleEnd(fault, host, () -> supervisor.release(host));
    }
  }

  private void pauseHost(Host host, int zone) {
    if (random.nextInt(3) > 0) {
      holdHost(Fault.PAUSE, host, host::pause);
      return;
    }
    if (random.nextBoolean()) {
      // Its rounds go on, and its clients' calls and replies arrive late.
      Host replica = context.drawElement(context.cluster().listReplicas(zone));
      replica.setExecutorDelay(Duration.ofMillis(random.nextInt(1, MAX_CALL_LAG_MILLIS)));
      context.coverage().increment("zone.call_lags");
      scheduleEnd(
          Fault.PAUSE, "calls of " + replica, () -> replica.setExecutorDelay(Duration.ZERO));
      return;
    }
    // Its acceptor goes on acknowledging, and its history answers from an old state.
    Host watchtower = context.drawElement(context.cluster().listWatchtowers(zone));
    watchtower.setExecutorDelay(Duration.ofMillis(random.nextInt(1, MAX_HISTORY_LAG_MILLIS)));
    context.coverage().increment("watchtower.history_lags");
    scheduleEnd(
        Fault.PAUSE, "history of " + watchtower, () -> watchtower.setExecutorDelay(Duration.ZERO));
  }

  private void shutDownReplica(int zone) {
    List<Host> replicas =
        new ArrayList<>(
            drawLedgerTarget()
                ? context.cluster().listLedgerHosts()
                : context.cluster().listReplicas(zone));
    Collections.shuffle(replicas, random);
    Host replica = replicas.getFirst();
    if (!replica.isRunning() || !supervisor.tryHold(replica)) {
      return;
    }
    if (random.nextBoolean()) {
      holdHost(Fault.CRASH, replicas.getLast(), replicas.getLast()::crash);
    }
    context.cluster().shutDownReplica(replica);
    scheduleEnd(
        Fault.CLEAN_SHUTDOWN,
        replica,
        () -> {
          if (!replica.isRunning() && !replicas.getLast().isRunning()) {
            context.coverage().increment("raft.clean_restarts_with_peer_down");
          }
          // A shutdown that is still in progress has timed out.
          replica.crash();
          if (random.nextInt(4) == 0 && disks.isLossAllowed(replica)) {
            replica.losePower();
            disks.loseDisk(replica, random.nextBoolean() ? Fault.EMPTY_DISK : Fault.OLD_DISK);
          }
          supervisor.release(replica);
        });
  }

  private void losePowerInWrite(Host host) {
    if (supervisor.tryHold(host)) {
      host.injectDiskFault(random.nextInt(MAX_OPERATIONS_BEFORE_POWER_LOSS), Host::losePower);
      scheduleEnd(
          Fault.POWER_LOSS_IN_WRITE,
          host,
          () -> {
            host.losePower();
            supervisor.release(host);
          });
    }
  }

  private void deposeLeader(Host leader) {
    if (getRemainingTime().compareTo(ELECTION_TIME) > 0 && supervisor.tryHold(leader)) {
      leader.pause();
      Cancellable partition =
          partitions.block(
              List.of(leader),
              leader.getNodeId().listQuorum().stream()
                  .map(context.getSimulation()::getHost)
                  .toList());
      context.schedule(
          ELECTION_TIME,
          () -> {
            supervisor.release(leader);
            scheduleEnd(Fault.DEPOSED_LEADER, leader, partition);
          });
    }
  }

  /** A part of a second site loses power, before or after the first has been excluded. */
  private void isolateHostOrSite(Host host) {
    if (random.nextInt(3) > 0) {
      scheduleEnd(Fault.ISOLATION, host, partitions.block(List.of(host), hosts));
      return;
    }
    int site = random.nextInt(Sites.COUNT);
    List<Host> siteHosts = Sites.listHosts(context, site);
    scheduleEnd(Fault.ISOLATION, siteHosts, getRemainingTime(), partitions.block(siteHosts, hosts));
    context.schedule(
        context.drawDuration(getRemainingTime()),
        () -> {
          context.coverage().increment("site.overlapping_failures");
          Fault fault =
              context.drawElement(List.of(Fault.POWER_LOSS, Fault.OLD_DISK, Fault.EMPTY_DISK));
          for (Host second : Sites.drawSecondFailure(context, site)) {
            if (fault == Fault.POWER_LOSS) {
              holdHost(fault, second, second::losePower);
            } else {
              loseDisk(fault, second);
            }
          }
        });
  }

  private void partitionHosts(Fault fault, Host host) {
    List<Host> side =
        hosts.stream().filter(it -> it.equals(host) || random.nextInt(4) == 0).toList();
    // Hosts on neither side reach both, which makes the partition partial.
    List<Host> otherSide =
        hosts.stream().filter(it -> !side.contains(it) && random.nextInt(5) > 0).toList();
    if (fault == Fault.PARTITION) {
      scheduleEnd(fault, side + " | " + otherSide, partitions.block(side, otherSide));
    } else if (random.nextBoolean()) {
      scheduleEnd(fault, side + " > " + otherSide, partitions.blockOneWay(side, otherSide));
    } else {
      scheduleEnd(fault, otherSide + " > " + side, partitions.blockOneWay(otherSide, side));
    }
  }

  /** Cuts a zone off from the other zones and the ledger, or from all other servers. */
  private void partitionZone(int zone) {
    List<Host> replicas = context.cluster().listReplicas(zone);
    List<Host> others = new ArrayList<>(context.listServers());
    others.removeAll(replicas);
    if (random.nextBoolean()) {
      others.removeAll(context.cluster().listWatchtowers(zone));
    }
    Cancellable partition = partitions.block(replicas, others);
    // It outlasts the time after which a link counts as down.
    scheduleEnd(Fault.ZONE_PARTITION, replicas + " | " + others, getRemainingTime(), partition);
  }

  private void dropTopic() {
    SentMessage sample = traffic.drawMessage();
    boolean isBySource = random.nextBoolean();
    Function<SentMessage, NodeId> endpoint =
        isBySource ? SentMessage::source : SentMessage::destination;
    NodeId node = endpoint.apply(sample);
    boolean isWholeGroup = random.nextBoolean();
    Predicate<NodeId> isAffected =
        other ->
            isWholeGroup
                ? other.role() == node.role() && other.zone() == node.zone()
                : other.equals(node);
    scheduleEnd(
        Fault.TOPIC_LOSS,
        sample.topicId()
            + (isBySource ? " from " : " to ")
            + (isWholeGroup ? "the group of " : "")
            + node,
        partitions.dropMessages(
            message ->
                message.topicId() == sample.topicId() && isAffected.test(endpoint.apply(message))));
  }

  private void degradeNetwork() {
    Duration minDelay = NetworkConditions.RELIABLE.minDelay();
    NetworkConditions conditions =
        new NetworkConditions(
            minDelay,
            minDelay.plusMillis(context.drawElement(List.of(1, 5, 40))),
            random.nextDouble(0.3),
            random.nextDouble(0.3),
            random.nextDouble(0.3));
    SimulatedNetwork network = context.getSimulation().getNetwork();
    network.setConditions(conditions);
    scheduleEnd(
        Fault.UNRELIABLE_NETWORK,
        conditions,
        () -> network.setConditions(context.scenario().network()));
  }

  /** Their results also arrive in another order than the tasks were submitted in. */
  private void slowWorkers(Host host) {
    host.setMaxWorkerDelay(Duration.ofMillis(random.nextInt(1, MAX_WORKER_LAG_MILLIS)));
    scheduleEnd(
        Fault.SLOW_WORKERS, host, () -> host.setMaxWorkerDelay(Host.DEFAULT_MAX_WORKER_DELAY));
  }

  private void slowDisk(Host host) {
    SimulatedDrive drive = host.getDrive();
    drive.setLatency(Duration.ofMillis(random.nextInt(5, 300)));
    drive.setReadLatency(drive.getLatency().dividedBy(20));
    scheduleEnd(
        Fault.SLOW_DISK,
        host,
        () -> {
          drive.setLatency(context.scenario().diskLatency());
          drive.setReadLatency(SimulatedDrive.DEFAULT_READ_LATENCY);
        });
  }

  private void fillDisk(Host host) {
    supervisor.markDamaged(host);
    host.getDrive().setFull(true);
    scheduleEnd(Fault.FULL_DISK, host, () -> host.getDrive().setFull(false));
  }

  private void loseDisk(Fault fault, Host host) {
    if (disks.isLossAllowed(host)) {
      holdHost(
          fault,
          host,
          () -> {
            host.losePower();
            disks.loseDisk(host, fault);
          });
    }
  }

  private void damageRunningServer(Host server) {
    if (disks.isLossAllowed(server)) {
      context.coverage().increment("fault", Fault.BAD_FILE_WHILE_RUNNING);
      disks.damageFile(server);
    }
  }

  private void restoreWatchtowers() {
    List<Host> watchtowers =
        context.listServers().stream()
            .filter(it -> it.getNodeId().role() == NodeId.Role.WATCHTOWER)
            .toList();
    if (watchtowers.stream().allMatch(it -> it.isRunning() && !supervisor.isHeld(it))
        && disks.tryReserveForRestore()) {
      for (Host watchtower : watchtowers) {
        holdHost(
            Fault.RESTORED_WATCHTOWERS,
            watchtower,
            () -> {
              watchtower.losePower();
              disks.loseDisk(watchtower, Fault.OLD_DISK);
            });
      }
    }
  }

  private void loseDiskInQuorum(List<Host> group) {
    List<Host> members = new ArrayList<>(group);
    Collections.shuffle(members, random);
    Cancellable lag = partitions.block(members.subList(0, 1), hosts);
    scheduleEnd(
        Fault.DISK_LOSS_IN_QUORUM,
        members,
        context.drawDuration(getRemainingTime().dividedBy(2)),
        () -> {
          lag.cancel();
          loseDisk(random.nextBoolean() ? Fault.EMPTY_DISK : Fault.OLD_DISK, members.get(1));
          Cancellable isolation = partitions.block(members.subList(2, 3), hosts);
          scheduleEnd(Fault.ISOLATION, members.get(2), getRemainingTime(), isolation);
        });
  }

  private void skewClock(Host host) {
    long limitMillis = context.drawElement(List.of(500L, 5_000L, 60_000L, 3_600_000L));
    Duration skew = Duration.ofMillis(random.nextLong(-limitMillis, limitMillis));
    host.setClockSkew(skew);
    scheduleEnd(Fault.CLOCK_SKEW, host + " by " + skew, () -> host.setClockSkew(Duration.ZERO));
  }

  /** Half the faults are short, so that messages from before them are still in flight after. */
  private void scheduleEnd(Fault fault, Object target, Cancellable end) {
    Duration limit = random.nextBoolean() ? MAX_FAULT_DURATION : MAX_FAULT_DURATION.dividedBy(20);
    Duration duration = Collections.min(List.of(context.drawDuration(limit), getRemainingTime()));
    scheduleEnd(fault, target, duration, end);
  }

  private void scheduleEnd(Fault fault, Object target, Duration duration, Cancellable end) {
    context.coverage().increment("fault", fault);
    context.traceEvent(fault + " " + target + " for " + duration.toMillis() + " ms");
    context.schedule(duration, end::cancel);
  }

  private Duration getRemainingTime() {
    Duration remaining = roundEnd.minus(context.getSimulation().getElapsedTime());
    return remaining.isNegative() ? Duration.ZERO : remaining;
  }
}
