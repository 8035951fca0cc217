package io.nereid.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JvmOptionsFileTest {
  private static final Path RELEASED = Path.of("../../test-vectors/released");

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"pending-transfer", "delivery", "groups", "gateways"})
  void renewsEachFileOfAReleaseUnlessItIsEdited(String archiveName) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(RELEASED.resolve(archiveName + ".zip"))) {
      Files.copy(archive.getPath("cluster/client.json"), directory.resolve("client.json"));
      Topology topology = ClientConfig.load(directory).topology();
      for (String process : topology.getProcesses().keySet()) {
        String released =
            Files.readString(archive.getPath("cluster/nodes", process, "jvm.options"));
        assertRenewedUnlessEdited(new JvmOptionsFile(directory, topology, process), released);
      }
    }
  }

  @Test
  void renewsTheReleasedFileOfAServerWithSixteenZones() throws IOException {
    assertRenewedUnlessEdited(
        createFile(1), Files.readString(RELEASED.resolve("server-38d83f2c.options")));
  }

  @Test
  void recognizesItsOwnFileForAnotherZoneCount() throws IOException {
    createFile(1).reset();
    String content = Files.readString(createFile(1).getPath());

    assertRenewedUnlessEdited(
        new JvmOptionsFile(directory, createTopology(100), "watchtower-0"), content);
  }

  @Test
  void initialHeapIsWithinTheLimitForAnyZoneCount() {
    for (NodeId.Role role : NodeId.Role.values()) {
      for (int zoneCount = 1; zoneCount <= 256; zoneCount++) {
        String options = JvmOptions.formatOptions(role, zoneCount);
        assertThat(parseMib(options, "-Xms")).isLessThanOrEqualTo(parseMib(options, "-Xmx"));
      }
    }
  }

  private static int parseMib(String options, String prefix) {
    String value = options.lines().filter(it -> it.startsWith(prefix)).toList().getLast();
    int number = Integer.parseInt(value.substring(prefix.length(), value.length() - 1));
    return value.endsWith("g") ? number << 10 : number;
  }

  private static void assertRenewedUnlessEdited(JvmOptionsFile file, String content)
      throws IOException {
    String edited = content.replace("-Xmx", "-Xmx1");
    Files.writeString(file.getPath(), edited);
    assertThat(file.renew()).isEqualTo(JvmOptionsFile.State.EDITED);
    assertThat(file.getPath()).hasContent(edited);

    Files.writeString(file.getPath(), content);
    assertThat(file.renew()).as(file.processName()).isEqualTo(JvmOptionsFile.State.OUTDATED);
    assertThat(file.readState()).isEqualTo(JvmOptionsFile.State.CURRENT);
    assertThat(file.getPath()).hasSameTextualContentAs(file.getDefaultsPath());
  }

  private JvmOptionsFile createFile(int zoneCount) {
    return new JvmOptionsFile(directory, createTopology(zoneCount), "zone-0-0");
  }

  private static Topology createTopology(int zoneCount) {
    String[] zones = Collections.nCopies(zoneCount, "a b c").toArray(String[]::new);
    return Placement.createTopology(
        Specs.create("x y z", zones), Placement.Isolation.SEPARATE_HOSTS);
  }
}
