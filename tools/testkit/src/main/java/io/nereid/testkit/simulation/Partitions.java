package io.nereid.testkit.simulation;

import io.nereid.runtime.Cancellable;
import io.nereid.simulator.Host;
import io.nereid.simulator.SentMessage;
import io.nereid.simulator.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Partitions and message filters that overlap in time, and end one by one. */
final class Partitions {
  private final SimulatedNetwork network;
  private final List<Runnable> activePartitions = new ArrayList<>();
  private final List<Predicate<SentMessage>> activeFilters = new ArrayList<>();

  Partitions(SimulatedNetwork network) {
    this.network = network;
  }

  Cancellable block(List<Host> side, List<Host> otherSide) {
    return addFault(activePartitions, () -> network.partition(side, otherSide));
  }

  Cancellable blockOneWay(List<Host> sources, List<Host> destinations) {
    return addFault(activePartitions, () -> network.partitionOneWay(sources, destinations));
  }

  Cancellable dropMessages(Predicate<SentMessage> filter) {
    return addFault(activeFilters, filter);
  }

  private <T> Cancellable addFault(List<T> faults, T fault) {
    faults.add(fault);
    updateNetwork();
    return () -> {
      faults.remove(fault);
      updateNetwork();
    };
  }

  private void updateNetwork() {
    network.heal();
    activePartitions.forEach(Runnable::run);
    activeFilters.stream().reduce(Predicate::or).ifPresent(network::dropMessages);
  }
}
