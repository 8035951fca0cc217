package io.nereid.testkit.chaos.exit;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.NodeSettings;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.chaos.fault.SlowHistoryAgent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Mass exits in which the zone's watchtowers have a fault too. */
final class ImpairedMassExit {
  private ImpairedMassExit() {}

  /** Every read of history is slow, until the exits are paid and a fresh audit has verified. */
  static final class SlowHistory extends MassExit {
    /** Keeps nearly all of the index and the blocks out of the heap. */
    private static final Map<String, Number> STORE_SETTINGS =
        Map.of("flush_records", 1_024, "cache_bytes", 1 << 20);

    SlowHistory(ExitOptions options) {
      super(options);
    }

    @Override
    public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
      return SlowHistoryAgent.installAgent(super.configureCluster(cluster, directory), directory);
    }

    @Override
    public void run(ChaosRun run) {
      for (NodeId watchtower : Zones.listWatchtowers(run, ZONE)) {
        NodeSettings.restartWithSettings(run, watchtower, "store", STORE_SETTINGS);
      }
      super.run(run);
      run.getClients().readNextAudit();
      try {
        long readCount = Files.size(getControlFile(run));
        Files.delete(getControlFile(run));
        run.recordMeasurement("slow_reads", readCount);
        run.require(readCount > 0, "SlowHistory", "no read of a watchtower was delayed");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    void impairWatchtowers(ChaosRun run) {
      var _ = run.beginFault("slow-history", Zones.listWatchtowers(run, ZONE));
      try {
        Files.createFile(getControlFile(run));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    boolean challengesBeforeSeal() {
      return false;
    }

    private static Path getControlFile(ChaosRun run) {
      return run.getCluster().getDeployment().path().resolve(SlowHistoryAgent.CONTROL_FILE);
    }
  }

  /** One watchtower is destroyed and declared lost, and another restarts with no leader left. */
  static final class LostWatchtower extends MassExit {
    LostWatchtower(ExitOptions options) {
      super(options);
    }

    @Override
    void impairWatchtowers(ChaosRun run) {
      List<NodeId> watchtowers = Zones.listWatchtowers(run, ZONE);
      NodeId lost = watchtowers.get(0);
      NodeId restarted = watchtowers.get(1);
      var _ = run.beginFault("destroy-watchtower", lost);
      Zones.destroyNodes(run, List.of(lost));
      try (var _ = run.beginFault("kill-watchtower", restarted)) {
        run.getCluster().kill(restarted);
        run.getCluster().start(restarted);
      }
      SigningKey operatorKey = run.getCluster().getOperatorKey();
      run.getClients()
          .call(
              network ->
                  new ZoneOperator(network, operatorKey, ZONE, run::printProgress)
                      .declareLost(lost, Waits.RECOVERY_TIMEOUT));
    }
  }
}
