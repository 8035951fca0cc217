package io.nereid.testkit.simulation;

import io.nereid.simulator.Host;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The destruction of one group's replicas, which the incidents of all its zones share. */
final class GroupLoss {
  private final RunContext context;
  private final Supervisor supervisor;
  private final DiskLosses disks;
  private final List<Integer> zones;
  private final Set<Integer> readyZones = new HashSet<>();
  private final Set<Host> heldReplicas = new HashSet<>();
  private boolean isDestroyed;

  GroupLoss(RunContext context, Supervisor supervisor, DiskLosses disks, List<Integer> zones) {
    this.context = context;
    this.supervisor = supervisor;
    this.disks = disks;
    this.zones = zones;
  }

  /**
   * Returns whether the replicas are destroyed. That waits for a call by every zone, and for the
   * faults that hold replicas, since their end would start them again.
   */
  boolean tryDestroy(int zone) {
    readyZones.add(zone);
    List<Host> replicas = context.cluster().listReplicas(zone);
    if (!isDestroyed
        && readyZones.containsAll(zones)
        && replicas.stream().noneMatch(supervisor::isHeld)) {
      isDestroyed = true;
      context.traceEvent("the replicas of the zones " + zones + " are destroyed");
      context.coverage().add("incident.group_loss", zones.size() > 1 ? 1 : 0);
      for (Host replica : replicas) {
        supervisor.tryHold(replica);
        heldReplicas.add(replica);
        replica.losePower();
        replica.getDrive().wipe();
      }
      disks.recordZoneLoss(zone);
    }
    return isDestroyed;
  }

  /** Starts {@code replica} with its empty disk, unless another zone's incident has. */
  void replaceReplica(Host replica) {
    if (heldReplicas.remove(replica)) {
      supervisor.release(replica);
    }
  }
}
