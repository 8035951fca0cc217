package io.nereid.cluster.deploy;

import io.nereid.protocol.core.Domain;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The {@code jvm.options} of the process {@code processName}. Its first line has the checksum of
 * the rest, by which any later release can tell whether the operator has edited it.
 */
public record JvmOptionsFile(Path directory, Topology topology, String processName) {
  private static final String HEADER =
      "# Upgrades replace this file unless you edit it. Checksum: ";

  /** How the file compares with the options of this release for its process. */
  public enum State {
    CURRENT,
    OUTDATED,
    EDITED
  }

  public Path getPath() {
    return directory.resolve(JvmOptions.FILE_NAME);
  }

  /** Returns the file to which {@link #renew} writes the defaults instead of an edited one. */
  public Path getDefaultsPath() {
    return directory.resolve(JvmOptions.FILE_NAME + ".default");
  }

  public State readState() {
    if (Files.notExists(getPath())) {
      return State.OUTDATED;
    }
    String content = readContent();
    if (content.equals(formatDefaults())) {
      return State.CURRENT;
    }
    String options = content.substring(content.indexOf('\n') + 1);
    return content.equals(addHeader(options)) || ReleasedJvmOptions.isDefault(getRole(), content)
        ? State.OUTDATED
        : State.EDITED;
  }

  /** Replaces the file unless it is edited. Returns its state before this call. */
  public State renew() {
    State state = readState();
    if (state != State.CURRENT) {
      write(state == State.EDITED ? getDefaultsPath() : getPath());
    }
    return state;
  }

  /** Replaces the file, even if it is edited. */
  void reset() {
    write(getPath());
  }

  private void write(Path file) {
    SecretFiles.writePublic(file, formatDefaults().getBytes(StandardCharsets.UTF_8));
  }

  private String readContent() {
    try {
      return new String(Files.readAllBytes(getPath()), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private NodeId.Role getRole() {
    return topology.getProcess(processName).getFirst().name().role();
  }

  private String formatDefaults() {
    int zoneCount =
        getRole() == NodeId.Role.WATCHTOWER
            ? topology.listAssignedZones(NodeId.parse(processName)).size()
            : topology.listHostedNodes(processName).size();
    return addHeader(JvmOptions.formatOptions(getRole(), zoneCount));
  }

  private static String addHeader(String options) {
    return HEADER + computeChecksum(options) + "\n" + options;
  }

  static String computeChecksum(String text) {
    return Domain.hashEncoded(text.getBytes(StandardCharsets.UTF_8)).toString().substring(0, 16);
  }
}
