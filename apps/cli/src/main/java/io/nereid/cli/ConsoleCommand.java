package io.nereid.cli;

import io.nereid.console.ConsoleServer;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.KeyFiles;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid console}. */
@Command(
    name = "console",
    description = "Serves the read-only web console on loopback until interrupted.")
@SuppressWarnings("NullAway.Init")
final class ConsoleCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin ClusterOption cluster;

  @Option(
      names = "--port",
      paramLabel = "P",
      defaultValue = "7380",
      description = "0 picks a free port. Default: ${DEFAULT-VALUE}.")
  int port;

  @Option(
      names = "--support-key",
      paramLabel = "FILE",
      description =
          "Adds the Support page. Whoever can reach the console looks up payments with this key.")
  @Nullable Path supportKeyFile;

  @Override
  public Integer call() throws InterruptedException {
    SigningKey supportKey = supportKeyFile == null ? null : KeyFiles.read(supportKeyFile);
    try (ConsoleServer console = ConsoleServer.start(cluster.loadConfig(), port, supportKey)) {
      output.printResult(
          Map.of("console_url", console.getUrl()),
          "Console: " + console.getUrl() + " Press Ctrl-C to stop.");
      throw new CommandException("the console stopped: " + console.waitForFailure());
    }
  }
}
