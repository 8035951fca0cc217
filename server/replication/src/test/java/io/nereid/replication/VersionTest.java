package io.nereid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.simulator.Host;
import org.junit.jupiter.api.Test;

class VersionTest {
  @Test
  void theCommonVersionRisesOnlyAfterTheLastReplicaIsUpgraded() {
    ReplicaGroup group = new ReplicaGroup(1, SnapshotPolicy.DEFAULT);
    group.waitForProgress(10);
    group.supportedVersion = 2;
    for (Host host : group.hosts) {
      assertThat(group.getReplica(group.waitForLeader()).log.getCommonVersion()).isEqualTo(1);
      host.crash();
      host.start();
      group.waitForProgress(10);
    }
    assertThat(group.hosts.stream().map(host -> group.getReplica(host).log.getCommonVersion()))
        .containsOnly(2);
  }
}
