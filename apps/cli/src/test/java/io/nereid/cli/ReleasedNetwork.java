package io.nereid.cli;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.FreePorts;
import io.nereid.cluster.LocalCluster;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import tools.jackson.databind.JsonNode;

/** An archive of {@code test-vectors/released}, unpacked and resumed as {@code nereid dev} does. */
record ReleasedNetwork(Path directory, JsonNode expected, LocalCluster cluster)
    implements AutoCloseable {
  private static final Path ARCHIVES = Path.of("../../test-vectors/released");
  private static final Pattern PORT = Pattern.compile("(\"peer_port\" : |127\\.0\\.0\\.1:)(\\d+)");

  static ReleasedNetwork start(String name, Path directory) throws IOException {
    extractArchive(ARCHIVES.resolve(name + ".zip"), directory);
    moveToFreePorts(directory);
    return new ReleasedNetwork(
        directory,
        Json.MAPPER.readTree(directory.resolve("expected.json")),
        LocalCluster.start(directory.resolve("cluster"), ClusterOptions.ofZones(2)));
  }

  /** Splits {@code commandLine} at spaces. An argument {@code @NAME} is a path in the archive. */
  JsonNode runCommand(String commandLine) {
    return runCommand(commandLine, 0);
  }

  JsonNode runCommand(String commandLine, int expectedExitCode) {
    return CommandResult.runCommand(
            Stream.of((commandLine + " --json").split(" "))
                .map(word -> word.startsWith("@") ? directory + "/" + word.substring(1) : word)
                .toArray(String[]::new))
        .readJson(expectedExitCode);
  }

  JsonNode runWalletCommand(String wallet, String commandLine) {
    return runCommand(
        "wallet %s -w @wallets/%s --passphrase-file @passphrase".formatted(commandLine, wallet));
  }

  /** Starts a command that runs until it is stopped. Its errors go to {@link #getLogFile}. */
  Process startProcess(String commandName, String wallet, List<String> options) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(List.of(commandName.split(" ")));
    command.add("--wallet=" + directory.resolve("wallets/" + wallet));
    command.addAll(options);
    return new ProcessBuilder(command).redirectError(getLogFile(wallet).toFile()).start();
  }

  Path getLogFile(String wallet) {
    return directory.resolve(wallet + ".log");
  }

  /** Returns the files of {@code subdirectory} as arguments of {@link #runCommand}. */
  List<String> listFiles(String subdirectory) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve(subdirectory))) {
      return files.map(file -> "@" + directory.relativize(file)).toList();
    }
  }

  @Override
  public void close() {
    cluster.close();
  }

  private static void extractArchive(Path archiveFile, Path directory) throws IOException {
    try (ZipFile archive = new ZipFile(archiveFile.toFile())) {
      for (ZipEntry entry : Collections.list(archive.entries())) {
        Path path = directory.resolve(entry.getName());
        if (entry.isDirectory()) {
          SecretFiles.createDirectories(path);
        } else {
          SecretFiles.write(path, archive.getInputStream(entry).readAllBytes());
        }
      }
    }
  }

  /** Changes only the port numbers, so that each file keeps the released format. */
  private static void moveToFreePorts(Path directory) throws IOException {
    Topology topology = ClientConfig.load(directory.resolve("cluster")).topology();
    int firstPort = topology.getNode(NodeId.LEDGER).peerPort() - 1;
    int offset = FreePorts.findRange(3 * topology.nodes().size()) - firstPort;
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(it -> it.endsWith(ClientConfig.FILE_NAME)).toList()) {
        Files.writeString(
            file,
            PORT.matcher(Files.readString(file))
                .replaceAll(match -> match.group(1) + (Integer.parseInt(match.group(2)) + offset)));
      }
    }
  }
}
