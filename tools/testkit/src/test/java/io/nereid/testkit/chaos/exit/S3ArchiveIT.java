package io.nereid.testkit.chaos.exit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosReport;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.watchtower.archive.ArchiveUnavailableException;
import io.nereid.watchtower.archive.GuardedObjectStore;
import io.nereid.watchtower.archive.ObjectStore;
import io.nereid.watchtower.archive.S3ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The archive on a real S3-compatible server. */
class S3ArchiveIT {
  @TempDir Path directory;

  @Test
  void distinguishesDamageFromAnOutage() throws IOException {
    ObjectStore store;
    try (SeaweedFs server = new SeaweedFs(directory)) {
      store = new GuardedObjectStore(new S3ObjectStore(server.createSettings("secret")), Hash.ZERO);
      // More than one page of a listing.
      List<String> names = IntStream.range(0, 1_010).mapToObj(index -> index + ".pack").toList();
      for (List<String> batch : names.stream().gather(Gatherers.windowFixed(8)).toList()) {
        store.readAll(
            batch,
            name -> {
              store.putObject("a/" + name, new byte[] {1, 2, 3});
              return name;
            });
      }
      store.deleteObject("a/0.pack");
      store.deleteObject("a/0.pack");

      assertThat(store.listNames("a"))
          .containsExactlyInAnyOrderElementsOf(names.subList(1, names.size()));
      assertThat(store.listNames("b")).isEmpty();
      assertThat(store.readRange("a/1.pack", 1, 2)).containsExactly(2, 3);
      assertThatThrownBy(() -> store.readRange("a/0.pack", 0, 1))
          .isInstanceOf(CorruptDataException.class);
      assertThatThrownBy(() -> store.readRange("a/1.pack", 2, 2))
          .isInstanceOf(CorruptDataException.class);
      assertThatThrownBy(() -> store.readRange("a/1.pack", 3, 1))
          .isInstanceOf(CorruptDataException.class);
      ObjectStore unauthorized =
          new GuardedObjectStore(new S3ObjectStore(server.createSettings("wrong")), Hash.ZERO);
      assertThatThrownBy(() -> unauthorized.readRange("a/1.pack", 0, 1))
          .isInstanceOf(ArchiveUnavailableException.class)
          .hasMessageContaining("403");
    }
    assertThatThrownBy(() -> store.readRange("a/1.pack", 0, 1))
        .isInstanceOf(ArchiveUnavailableException.class);
  }

  @Test
  void paymentsAndAnExitGoOnWhileTheBucketIsDown() throws IOException {
    try (SeaweedFs server = new SeaweedFs(directory.resolve("bucket"))) {
      var bucket =
          new ArchiveOutage.Archive() {
            @Override
            public void configureNode(Deployment deployment, NodeId watchtower) {
              server.configureNode(deployment, watchtower);
            }

            @Override
            public void beginOutage(ChaosRun run, NodeId watchtower) {
              assertThat(run.getCluster().getDataDirectory(watchtower).resolve("state/archive"))
                  .isDirectoryNotContaining("glob:**/network-*");
              server.kill();
            }
          };
      ChaosReport report =
          ExitScenariosIT.runScenario(
              directory,
              "archive-outage",
              2,
              new ArchiveOutage(ExitScenariosIT.createOptions(1_000, 150), bucket));

      assertThat(report.violations()).isEmpty();
      assertThat(report.measurements().get("exits_paid_exactly").longValue()).isOne();
    }
  }
}
