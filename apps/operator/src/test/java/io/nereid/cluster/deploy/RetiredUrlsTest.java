package io.nereid.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No node takes the URL that wallets with an older topology have for another one. */
class RetiredUrlsTest {
  private Deployment deployment;
  private String retiredUrl;

  @BeforeEach
  void moveReplicaAway(@TempDir Path directory) throws IOException {
    deployment =
        Deployment.create(
            directory, Specs.create("x y z", "a b c", "d e f"), Placement.Isolation.SEPARATE_HOSTS);
    retiredUrl = readUrl("zone-0-0");
    moveProcess("zone-0-0", "g");
  }

  @Test
  void movedNodeSkipsTheUrlAndItsOwnerMayReturnToIt() {
    moveProcess("zone-1-0", "a");
    assertThat(readUrl("zone-1-0")).startsWith("https://a:").isNotEqualTo(retiredUrl);

    moveProcess("zone-0-0", "a");
    assertThat(readUrl("zone-0-0")).isEqualTo(retiredUrl);
  }

  @Test
  void addedZoneSkipsTheUrlUnlessItsPortIsRequested() {
    Topology topology = deployment.readNetwork().topology();
    Topology planned =
        Placement.addZone(
            topology,
            Stream.of("a", "h", "i")
                .map(host -> new Placement.ReplicaHost(Specs.parseMachine(host), null))
                .toList(),
            topology.getWatchtowers(0),
            Placement.Isolation.SEPARATE_HOSTS);

    Topology next = deployment.avoidRetiredUrls(planned);

    assertThat(next.listNames()).isEqualTo(planned.listNames());
    assertThat(next.nodes()).extracting(Topology.Node::url).doesNotContain(retiredUrl);
    assertThat(deployment.avoidRetiredUrls(planned, 7400).nodes())
        .extracting(Topology.Node::url)
        .contains(retiredUrl);
  }

  private void moveProcess(String name, String host) {
    deployment.reissueProcess(name, Specs.parseMachine(host), Placement.Isolation.SEPARATE_HOSTS);
  }

  private String readUrl(String name) {
    return deployment.readNetwork().topology().getNode(NodeId.parse(name)).url();
  }
}
