package io.nereid.testkit.simulation;

import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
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
 * three at a time, and never the ledger.
 */
final class DiskLosses {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(3);

  private final RunContext context;
  private final Supervisor supervisor;
  private final Wallets wallets;
  private final Map<Host, DiskImage> backups = new HashMap<>();
  private final Set<Host> recoveringHosts = new LinkedHashSet<>();

  /** A watchtower finds a corrupt block only when it reads it, so it may never have recovered. */
  private final Set<Host> corruptWatchtowers = new LinkedHashSet<>();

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
      return true;
    }
    recoveringHosts.removeIf(supervisor::hasRecovered);
    return !host.equals(context.getLedgerHost())
        && Stream.concat(recoveringHosts.stream(), corruptWatchtowers.stream())
            .noneMatch(other -> !other.equals(host) && shareGroup(host, other));
  }

  /** Applies {@code fault} to {@code host}, which is stopped. */
  void loseDisk(Host host, Fault fault) {
    boolean isWallet = wallets.isWalletHost(host);
    if (isWallet) {
      wallets.recordDiskLoss(host);
    } else {
      recoveringHosts.add(host);
    }
    DiskImage backup = backups.get(host);
    if (fault == Fault.OLD_DISK && backup != null) {
      host.getDrive().restoreImage(backup);
    } else if (fault == Fault.CORRUPT_DISK && !isWallet) {
      host.getDrive().corruptRandomFile().ifPresent(path -> context.traceEvent("corrupt " + path));
      supervisor.markDamaged(host);
      if (host.getNodeId().role() == NodeId.Role.WATCHTOWER) {
        corruptWatchtowers.add(host);
      }
    } else {
      host.getDrive().wipe();
    }
  }

  /**
   * The watchtower stays away to the end of the run, unless a rebuild or a restarted peer needs its
   * replacement.
   */
  void loseWatchtower(Host watchtower) {
    if (isLossAllowed(watchtower) && supervisor.tryHold(watchtower)) {
      context.traceEvent(watchtower + " is lost");
      context.coverage().increment("incident.watchtower_loss");
      watchtower.losePower();
      loseDisk(watchtower, Fault.EMPTY_DISK);
      lostWatchtower = watchtower;
      replaceIfPeerCannotRecover(watchtower, List.of());
    }
  }

  /** Without its third peer, a restarted watchtower recovers only from a leader that serves. */
  private void replaceIfPeerCannotRecover(Host lost, List<Host> priorUnrecovered) {
    List<Host> unrecovered =
        context.listServers().stream()
            .filter(host -> !host.equals(lost) && shareGroup(host, lost))
            .filter(supervisor::isRecoveringWatchtower)
            .toList();
    if (!Collections.disjoint(unrecovered, priorUnrecovered)) {
      replaceWatchtower();
    } else if (lost.equals(lostWatchtower)) {
      context.schedule(RECOVERY_TIMEOUT, () -> replaceIfPeerCannotRecover(lost, unrecovered));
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
    return IntStream.range(0, context.getZoneCount())
        .anyMatch(
            zone ->
                context.cluster().listReplicas(zone).containsAll(pair)
                    || context.cluster().listWatchtowers(zone).containsAll(pair));
  }
}
