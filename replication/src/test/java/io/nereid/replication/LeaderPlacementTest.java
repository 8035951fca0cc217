package io.nereid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.net.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderPlacementTest {
  private static final NodeId PREFERRED = NodeId.ofReplica(0, 1);
  private static final NodeId OTHER = NodeId.ofReplica(0, 2);

  @ParameterizedTest
  @CsvSource({
    // leader, preferred follower, other follower, expected replica index
    "0,  0,  0,  1",
    "0,  15, 0,  1",
    "0,  16, 0,",
    "20, 20, 0,  1",
    "29, 35, 0,",
    "30, 35, 15, 2",
    "30, 35, 16,",
    "60, 10, 5,  2",
    "60, 5,  10, 1",
    "60, 60, 60, 1",
  })
  void selectsSuccessor(int leader, int preferred, int other, Integer expectedIndex) {
    var candidates =
        List.of(
            new LeaderPlacement.Candidate(PREFERRED, preferred),
            new LeaderPlacement.Candidate(OTHER, other));
    var successor = LeaderPlacement.selectSuccessor(leader, PREFERRED, candidates);
    assertThat(successor == null ? null : successor.node().index()).isEqualTo(expectedIndex);
  }

  @Test
  void staysIfAllHostsAreEquallySlowAndNoneIsPreferred() {
    var candidates = List.of(new LeaderPlacement.Candidate(OTHER, 60));
    assertThat(LeaderPlacement.selectSuccessor(60, null, candidates)).isNull();
  }
}
