package io.nereid.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.net.NodeId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterOptionsTest {
  @ParameterizedTest
  @CsvSource({"2, 2, false", "2, 19, false", "2, 20, true", "4, 32, true", "48, 32, false"})
  void compilesEagerlyOnlyWithTwoCoresPerNode(int zoneCount, int coreCount, boolean expected) {
    ClusterOptions options = ClusterOptions.ofZones(zoneCount).withEagerCompilation(coreCount);

    assertThat(
            options.jvmOptions().apply(NodeId.LEDGER).contains("-XX:Tier4InvocationThreshold=24"))
        .isEqualTo(expected);
  }
}
