package io.nereid.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.core.Hash;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.net.NodeId;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdentityFileTest {
  private static final NodeId NODE = NodeId.ofWatchtower(0);

  /** What both earlier releases write, and what the first one requires before it opens its data. */
  private record ReleasedIdentity(NodeId node, Hash networkId) {}

  @TempDir private Path directory;

  /**
   * Both releases refuse a file that names another owner. The second one would overwrite a file
   * that it cannot read.
   */
  @Test
  void earlierReleasesReadAnotherOwnerFromTheFileOfAnUpgradedNode() {
    Path file = directory.resolve("identity.json");
    JsonFiles.write(file, new ReleasedIdentity(NODE, Hash.ZERO));

    IdentityFile.claimDirectory(directory, NODE, Hash.ZERO);

    assertThatCode(() -> JsonFiles.read(file, ReleasedIdentity.class)).doesNotThrowAnyException();
    assertThat(JsonFiles.read(file, ReleasedIdentity.class).networkId()).isNotEqualTo(Hash.ZERO);
  }

  @Test
  void refusesAnotherNodesDirectoryInBothLayouts() {
    JsonFiles.write(directory.resolve("identity.json"), new ReleasedIdentity(NODE, Hash.ZERO));
    for (int startCount = 0; startCount < 2; startCount++) {
      assertThatThrownBy(() -> IdentityFile.claimDirectory(directory, NodeId.LEDGER, Hash.ZERO))
          .hasMessageContaining("holds the data of watchtower-0");
      IdentityFile.claimDirectory(directory, NODE, Hash.ZERO);
    }
  }
}
