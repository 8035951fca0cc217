package io.nereid.testkit.simulation;

import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.FileFault;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedDrive;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives hosts empty, old and corrupt disks within the fault model: one member of each group of
 * three at a time, and of a ledger without copies only the snapshot.
 */
final class DiskLosses {
  private final RunContext context;
  private final Supervisor supervisor;
  private final Wallets wallets;
  private final Map<Host, DiskImage> backups = new HashMap<>();
  private final Set<Host> recoveringHosts = new LinkedHashSet<>();

  /** A node finds a damaged file only when it reads it, so it may never have recovered. */
  private final Set<Host> corruptHosts = new LinkedHashSet<>();

  /** By zone, the key generation at which its rotations have ended. */
  private final Map<Integer, Integer> lastGenerations = new HashMap<>();

  private boolean hasLostServerDisk;

  /**
   * The replicas' journals held the only copies of some blocks, so no other disk is lost in this
   * run.
   */
  private boolean hasRestoredWatchtowers;

  private @Nullable Host lostWatchtower;

  DiskLosses(RunContext context, Supervisor supervisor, Wallets wallets) {
    this.context = context;
    this.supervisor = supervisor;
    this.wallets = wallets;
  }

  /** Keeps the present disk of {@code host} as its old one. */
  void takeBackup(Host host) {
    backups.put(host, host.getDrive().copyImage());
  }

  boolean isLossAllowed(Host host) {
    if (wallets.isWalletHost(host)) {
      return !wallets.holdsLastEvidence(host);
    }
    recoveringHosts.removeIf(supervisor::hasRecovered);
    return (context.hasLedgerCopies() || host.getNodeId().role() != NodeId.Role.LEDGER)
        && !hasRestoredWatchtowers
        && Stream.concat(recoveringHosts.stream(), corruptHosts.stream())
            .noneMatch(other -> !other.equals(host) && shareGroup(host, other));
  }

  /** Applies {@code fault} to {@code host}, which is stopped. */
  void loseDisk(Host host, Fault fault) {
    boolean isWallet = wallets.isWalletHost(host);
    if (isWallet) {
      wallets.recordDiskLoss(host);
    } else if (host.getNodeId().role() == NodeId.Role.GATEWAY) {
      return;
    } else {
      recoveringHosts.add(host);
      hasLostServerDisk = true;
    }
    DiskImage backup = backups.get(host);
    if (fault == Fault.OLD_DISK && backup != null) {
      host.getDrive().restoreImage(backup);
    } else if (fault == Fault.CORRUPT_DISK && !isWallet) {
      host.getDrive().corruptRandomFile().ifPresent(path -> context.traceEvent("corrupt " + path));
      markCorrupt(host);
    } else if (fault == Fault.BAD_FILE && !isWallet) {
      damageFile(host);
    } else {
      host.getDrive().wipe();
    }
  }

  /** Gives one file of {@code server} a random fault, whether or not it runs. */
  void damageFile(Host server) {
    NodeId node = server.getNodeId();
    Host other =
        context.drawElement(
            context.listServers().stream()
                .filter(it -> !it.equals(server) && it.getNodeId().role() == node.role())
                .toList());
    damageOneOf(server.getDrive().listPaths(), server, other);
    markCorrupt(server);
  }

  /** Stops {@code ledger}, which must then recover from its blocks alone. */
  void damageLedgerSnapshot(Host ledger) {
    ledger.losePower();
    damageOneOf(
        ledger.getDrive().listPaths().stream()
            .filter(it -> it.contains("contract-snapshot"))
            .toList(),
        ledger,
        ledger);
  }

  private void damageOneOf(List<String> paths, Host server, Host other) {
    FileFault fault = context.drawElement(List.of(FileFault.values()));
    SimulatedDrive drive = server.getDrive();
    FileFault.drawPath(paths, context.getRandom())
        .ifPresent(
            path -> {
              context.traceEvent(fault + " " + server + ":" + path);
              context.coverage().increment("file_fault", fault);
              context.coverage().increment("damaged_file", server.getNodeId().role());
              drive.injectFault(
                  fault,
                  path,
                  backups.getOrDefault(server, drive.copyImage()),
                  other.getDrive().copyImage());
            });
  }

  /** A watchtower must never stop for a damaged file. */
  private void markCorrupt(Host server) {
    hasLostServerDisk = true;
    corruptHosts.add(server);
    if (server.getNodeId().role() == NodeId.Role.ZONE) {
      supervisor.markDamaged(server);
    } else if (server.getNodeId().role() == NodeId.Role.LEDGER) {
      supervisor.markReplaceable(server);
    }
  }

  /** Records that the operator has registered {@code generation}, the zone's last key. */
  void recordLastRotation(int zone, int generation) {
    lastGenerations.put(zone, generation);
  }

  /**
   * Returns whether every replica is intact and stays so, which a restore of all watchtowers needs.
   */
  boolean tryReserveForRestore() {
    boolean isAllowed =
        !hasLostServerDisk
            && IntStream.range(0, context.getZoneCount()).allMatch(this::keepsReplicaState);
    hasRestoredWatchtowers |= isAllowed;
    return isAllowed;
  }

  /** Returns the present disks of all watchtowers. */
  Map<Host, DiskImage> copyWatchtowerDisks() {
    Map<Host, DiskImage> images = new LinkedHashMap<>();
    context.listServers().stream()
        .filter(host -> host.getNodeId().role() == NodeId.Role.WATCHTOWER)
        .forEach(host -> images.put(host, host.getDrive().copyImage()));
    return images;
  }

  /** Restores {@code images} if a key was rotated and the fault model allows it. */
  void restoreAfterRotation(Map<Host, DiskImage> images) {
    if (!lastGenerations.isEmpty()
        && images.keySet().stream().allMatch(it -> it.isRunning() && !supervisor.isHeld(it))
        && tryReserveForRestore()) {
      context.traceEvent("all watchtowers return from backups that precede the rotation");
      context.coverage().increment("incident.restore_after_rotation");
      backups.putAll(images);
      for (Host watchtower : images.keySet()) {
        watchtower.losePower();
        loseDisk(watchtower, Fault.OLD_DISK);
      }
      images.keySet().forEach(Host::start);
    }
  }

  /** During a rotation, only the watchtowers hold the zone's state. */
  private boolean keepsReplicaState(int zone) {
    Integer generation = lastGenerations.get(zone);
    String[] labels = context.getZoneLabels(zone);
    return generation == null
        ? context.scenario().incidents().get(zone) == Scenario.Incident.NONE
        : context.cluster().listReplicas(zone).stream()
            .filter(Host::isRunning)
            .map(Host::getMetrics)
            .anyMatch(
                metrics ->
                    metrics.getValue("nereid_zone_serving", labels) == 1
                        && metrics.getValue("nereid_zone_key_generation", labels) == generation);
  }

  /** The watchtower stays away to the end of the run, unless a zone cannot go on without it. */
  void loseWatchtower(Host watchtower) {
    if (isLossAllowed(watchtower) && supervisor.tryHold(watchtower)) {
      context.traceEvent(watchtower + " is lost");
      context.coverage().increment("incident.watchtower_loss");
      watchtower.losePower();
      loseDisk(watchtower, Fault.EMPTY_DISK);
      lostWatchtower = watchtower;
    }
  }

  Optional<NodeId> findLostWatchtower(int zone) {
    return Optional.ofNullable(lostWatchtower)
        .filter(context.cluster().listWatchtowers(zone)::contains)
        .map(Host::getNodeId);
  }

  void replaceWatchtower() {
    if (lostWatchtower != null) {
      context.traceEvent(lostWatchtower + " is replaced");
      context.cluster().replaceWatchtowerKey(lostWatchtower.getNodeId());
      context.coverage().increment("incident.watchtower_replacement");
      supervisor.release(lostWatchtower);
      lostWatchtower = null;
    }
  }

  /** Records that every replica of {@code zone} has lost its disk. */
  void recordZoneLoss(int zone) {
    for (Host replica : context.cluster().listReplicas(zone)) {
      backups.remove(replica);
      recoveringHosts.add(replica);
    }
  }

  private boolean shareGroup(Host host, Host other) {
    List<Host> pair = List.of(host, other);
    return context.cluster().listLedgerHosts().containsAll(pair)
        || (host.getNodeId().role() == NodeId.Role.ZONE
            && other.getNodeId().isReplicaOf(host.getNodeId().zone()))
        || IntStream.range(0, context.getZoneCount())
            .anyMatch(zone -> context.cluster().listWatchtowers(zone).containsAll(pair));
  }
}
