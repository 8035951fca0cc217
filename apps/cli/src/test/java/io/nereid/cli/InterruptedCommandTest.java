package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.deploy.Placement;
import io.nereid.protocol.api.SupportAgents;
import io.nereid.protocol.core.PublicKey;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repeating an interrupted {@code nereid operator} command finishes its change. No node runs. */
class InterruptedCommandTest {
  @TempDir private Path directory;
  private Deployment deployment;
  private Path nodeDirectory;

  @BeforeEach
  void createDeployment() throws IOException {
    deployment =
        Deployment.create(
            directory.resolve("deployment"),
            ClusterOptions.ofZones(1).createSpec(),
            Placement.Isolation.SHARED_HOST);
    nodeDirectory = deployment.getNodeDirectory(NodeId.ofWatchtower(1)).path();
  }

  @Test
  void interruptedGrantCanBeRepeated() throws IOException {
    // A directory in place of the file stops the command after it has written --output.
    Path agentsFile = nodeDirectory.resolve(SupportAgents.FILE_NAME);
    Files.deleteIfExists(agentsFile);
    Files.createDirectory(agentsFile);
    assertThat(grantSupport().exitCode()).isEqualTo(1);
    Files.delete(agentsFile);

    CommandResult repeated = grantSupport();

    assertThat(repeated.exitCode()).as(repeated.err()).isZero();
    PublicKey key = KeyFiles.read(directory.resolve("sam.key")).getPublicKey();
    for (NodeId node : deployment.readNetwork().topology().listNames(NodeId.Role.WATCHTOWER)) {
      assertThat(deployment.getNodeDirectory(node).readSupportAgents().agents())
          .containsExactly(new SupportAgents.Agent("sam", key));
    }
    assertThat(grantSupport().err()).contains("already exists");
  }

  @Test
  void repeatedCommandDeletesTheTemporaryFileOfAKilledRun() throws IOException {
    // The file that SecretFiles leaves if the process is killed before the rename.
    Path temporary = Files.createTempFile(nodeDirectory, "." + SupportAgents.FILE_NAME, ".tmp");

    assertThat(grantSupport().exitCode()).isZero();

    assertThat(temporary).doesNotExist();
  }

  /** A run that is killed after its last write has printed no result. */
  @Test
  void finishedRemovalCanBeRepeated() {
    assertThat(runOperator("add-gateway", "127.0.0.8").exitCode()).isZero();
    assertThat(runOperator("add-gateway", "127.0.0.9").exitCode()).isZero();
    CommandResult first = runOperator("remove-gateway", "gateway-1");
    assertThat(first.exitCode()).as(first.err()).isZero();

    CommandResult repeated = runOperator("remove-gateway", "gateway-1");

    assertThat(repeated.exitCode()).as(repeated.err()).isZero();
    assertThat(repeated.out()).isEqualTo(first.out());
    assertThat(runOperator("remove-gateway", "gateway-2").exitCode()).isEqualTo(1);
    assertThat(runOperator("remove-watchtower", "gateway-1").exitCode()).isEqualTo(1);
  }

  private CommandResult runOperator(String command, String argument) {
    return CommandResult.runCommand(
        "operator", command, argument, "--deployment=" + deployment.path());
  }

  private CommandResult grantSupport() {
    return CommandResult.runCommand(
        "operator",
        "grant-support",
        "sam",
        "--output=" + directory.resolve("sam.key"),
        "--deployment=" + deployment.path());
  }
}
