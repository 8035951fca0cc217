package io.nereid.testkit.simulation;

import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedDrive;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.archive.DirectoryObjectStore;
import io.nereid.watchtower.history.log.StoreOptions;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** The object store that all watchtowers share in half of the runs, with outages until the heal. */
final class SharedBucket {
  private static final int MAX_PHASE_MILLIS = 4_000;

  private SharedBucket() {}

  /** Returns {@code options}, in half of the runs with a new bucket. */
  static StoreOptions configureStore(
      Simulation simulation, StoreOptions options, BooleanSupplier isHealed) {
    // Its own generator leaves the other draws of a seed unchanged.
    RandomGenerator random = new SplittableRandom(simulation.getSeed());
    if (options.equals(StoreOptions.DEFAULT) || random.nextBoolean()) {
      return options;
    }
    Host host = simulation.addClient("bucket", _ -> {});
    schedulePhase(simulation, host.getDrive(), random, isHealed);
    return options.withSharedArchive(new DirectoryObjectStore(host.getDisk()));
  }

  private static void schedulePhase(
      Simulation simulation,
      SimulatedDrive drive,
      RandomGenerator random,
      BooleanSupplier isHealed) {
    simulation.schedule(
        Duration.ofMillis(random.nextInt(MAX_PHASE_MILLIS)),
        () -> {
          drive.setOutOfDescriptors(!isHealed.getAsBoolean() && random.nextInt(3) == 0);
          if (!isHealed.getAsBoolean()) {
            schedulePhase(simulation, drive, random, isHealed);
          }
        });
  }
}
