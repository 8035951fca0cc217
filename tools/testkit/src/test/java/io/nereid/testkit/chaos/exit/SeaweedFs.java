package io.nereid.testkit.chaos.exit;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.nereid.cluster.FreePorts;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.Waits;
import io.nereid.watchtower.archive.S3ObjectStore;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An S3-compatible server on loopback. Its program {@code weed} must be on the PATH. */
final class SeaweedFs implements AutoCloseable {
  private static final List<String> SERVICES = List.of("s3", "master", "volume", "filer");

  private final List<Integer> ports;
  private final Process process;

  /** Returns once the bucket accepts writes. Skips the test if the program is not installed. */
  SeaweedFs(Path directory) throws IOException {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "weed"))),
        "weed is not on PATH");
    int portCount = 2 * SERVICES.size();
    int firstPort = FreePorts.findRange(portCount);
    this.ports = IntStream.range(firstPort, firstPort + portCount).boxed().toList();
    Files.createDirectories(directory);
    Path config =
        Files.writeString(
            directory.resolve("s3.json"),
            """
    {"identities": [{"name": "test", "actions": ["Admin"],
      "credentials": [{"accessKey": "test", "secretKey": "secret"}]}]}
    """);
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-s3",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=64",
                "-s3.port.iceberg=0",
                "-dir=" + directory,
                "-s3.config=" + config));
    Iterator<Integer> port = ports.iterator();
    for (String service : SERVICES) {
      command.add("-" + service + ".port=" + port.next());
      command.add("-" + service + ".port.grpc=" + port.next());
    }
    this.process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile())
            .start();
    try {
      Waits.waitUntil("a write to SeaweedFS", this::tryWrite);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  S3ObjectStore.Settings createSettings(String secretKey) {
    return new S3ObjectStore.Settings(
        "http://127.0.0.1:" + ports.getFirst(), "us-east-1", "history", "test", secretKey);
  }

  private boolean tryWrite() {
    try {
      new S3ObjectStore(createSettings("secret")).putObject("ready", new byte[1]);
      return true;
    } catch (UncheckedIOException e) {
      if (!process.isAlive()) {
        throw e;
      }
      return false;
    }
  }

  /** Makes {@code watchtower} use the bucket from its next start. */
  void configureNode(Deployment deployment, NodeId watchtower) {
    JsonFiles.writeSecret(
        deployment.getNodeDirectory(watchtower).path().resolve("archive.json"),
        createSettings("secret"));
  }

  @Override
  public void close() {
    kill();
  }

  void kill() {
    process.destroyForcibly().onExit().join();
  }
}
