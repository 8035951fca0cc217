package io.nereid.node;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.net.NodeId;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class IdentityFileTest {
  private static final NodeId NODE = NodeId.ofWatchtower(0);

  /** What both earlier releases write, and what the first one requires before it opens its data. */
  private record ReleasedIdentity(NodeId node, Hash networkId) {}

  @TempDir private Path directory;

  @Test
  void firstReleaseCannotReadTheFileOfAnUpgradedNode() {
    Path file = directory.resolve("identity.json");
    JsonFiles.write(file, new ReleasedIdentity(NODE, Hash.ZERO));

    IdentityFile.claimDirectory(directory, NODE, Hash.ZERO);

    assertThatThrownBy(() -> JsonFiles.read(file, ReleasedIdentity.class))
        .isInstanceOf(MalformedException.class);
  }

  /** The second release overwrites a file that it cannot read, whoever owns the directory. */
  @Test
  @ExpectedToFail(
      value = "journal/bug-second-release-overwrites-identity.md",
      withExceptions = AssertionError.class)
  void secondReleaseCanReadTheOwnerOfAnUpgradedNode() {
    IdentityFile.claimDirectory(directory, NODE, Hash.ZERO);

    assertThatCode(() -> JsonFiles.read(directory.resolve("identity.json"), ReleasedIdentity.class))
        .doesNotThrowAnyException();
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
