package io.nereid.testkit.simulation;

import io.nereid.runtime.Cancellable;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;

/** Partitions that overlap in time, and end one by one. */
final class Partitions {
  private final SimulatedNetwork network;
  private final List<Runnable> activePartitions = new ArrayList<>();

  Partitions(SimulatedNetwork network) {
    this.network = network;
  }

  Cancellable block(List<Host> side, List<Host> otherSide) {
    return addPartition(() -> network.partition(side, otherSide));
  }

  Cancellable blockOneWay(List<Host> sources, List<Host> destinations) {
    return addPartition(() -> network.partitionOneWay(sources, destinations));
  }

  private Cancellable addPartition(Runnable partition) {
    activePartitions.add(partition);
    partition.run();
    return () -> {
      activePartitions.remove(partition);
      network.heal();
      activePartitions.forEach(Runnable::run);
    };
  }
}
