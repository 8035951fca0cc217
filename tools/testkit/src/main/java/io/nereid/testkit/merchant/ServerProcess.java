package io.nereid.testkit.merchant;

import io.nereid.cluster.OrphanReaper;
import io.nereid.protocol.codec.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** A child process that prints {@code {"url": ...}} once it listens. It never outlives this JVM. */
public final class ServerProcess implements AutoCloseable {
  private final OrphanReaper reaper = new OrphanReaper();
  private final Process process;
  private final String url;

  public ServerProcess(ProcessBuilder builder, Path logFile) throws IOException {
    this.process =
        builder.redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile())).start();
    reaper.track(process);
    String line = process.inputReader(StandardCharsets.UTF_8).readLine();
    if (line == null || !line.startsWith("{\"url\"")) {
      close();
      throw new IOException("the server did not start: " + Files.readString(logFile));
    }
    this.url = Json.MAPPER.readTree(line).get("url").asString();
  }

  public String getUrl() {
    return url;
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  /** Sends SIGKILL. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    reaper.close();
  }
}
