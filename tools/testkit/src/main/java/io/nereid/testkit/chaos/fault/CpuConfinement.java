package io.nereid.testkit.chaos.fault;

import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.NodeProcesses;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Gives some nodes a few CPUs of their own. This process and the other nodes move to the remaining
 * CPUs, if there are any, or a higher offered load would take CPU time from the confined nodes.
 */
final class CpuConfinement implements AutoCloseable {
  private final ChaosRun run;
  private final List<Integer> allowedCpus = NodeProcesses.listAllowedCpus();

  private CpuConfinement(ChaosRun run) {
    this.run = run;
  }

  static CpuConfinement confineNodes(ChaosRun run, List<NodeId> nodes, int cpuCount) {
    CpuConfinement confinement = new CpuConfinement(run);
    List<Integer> cpus = new ArrayList<>(confinement.allowedCpus);
    Collections.shuffle(cpus, run.getRandom());
    List<Integer> selected = cpus.subList(0, Math.min(cpuCount, cpus.size()));
    List<Integer> others = cpus.size() > cpuCount ? cpus.subList(cpuCount, cpus.size()) : cpus;
    run.printProgress("Confining " + nodes.size() + " nodes to the CPUs " + selected);
    NodeProcesses.pinOwnThreads(others);
    for (NodeId node : run.getCluster().listNodes()) {
      NodeProcesses.pinThreads(run.getCluster(), node, nodes.contains(node) ? selected : others);
    }
    return confinement;
  }

  @Override
  public void close() {
    NodeProcesses.pinOwnThreads(allowedCpus);
    run.getCluster().listNodes().stream()
        .filter(run.getCluster()::isRunning)
        .forEach(node -> NodeProcesses.pinThreads(run.getCluster(), node, allowedCpus));
  }
}
