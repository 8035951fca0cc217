package io.nereid.cli;

import io.nereid.client.WalletDirectory;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.deploy.Placement;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/**
 * Runs a small network and the most common commands in one JVM, whose classes the launcher script
 * then archives (journal/start-up.md): {@code TrainingRun EMPTY_DIRECTORY}.
 */
public final class TrainingRun {
  private static final Duration BLOCK_INTERVAL = Duration.ofMillis(250);

  private TrainingRun() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          System.err.println(failure);
          Runtime.getRuntime().halt(1);
        });
    ClusterOptions options =
        ClusterOptions.ofZones(1).withBlockInterval(BLOCK_INTERVAL).withTls(true);
    Deployment deployment =
        Deployment.create(directory, options.createSpec(), Placement.Isolation.SHARED_HOST);
    ClientConfig network = deployment.readNetwork();
    for (NodeId node : network.topology().listNames()) {
      Path config = deployment.getNodeDirectory(node).path();
      Thread.ofPlatform().start(() -> runCommand("node", "--config", config));
    }

    WalletDirectory payer = WalletDirectory.create(directory.resolve("payer"), network, 0, null);
    WalletDirectory payee = WalletDirectory.create(directory.resolve("payee"), network, 0, null);
    runCommand(
        "wallet",
        "deposit",
        "-w",
        payer.path(),
        "--from",
        deployment.getTreasuryKeyFile(),
        "--timeout=2m",
        2);
    runCommand("wallet", "pay", "-w", payer.path(), payee.readKeyFile().address(), 1);
    Path hold = directory.resolve("hold.json");
    runCommand(
        "wallet",
        "hold",
        "place",
        "-w",
        payer.path(),
        payee.readKeyFile().address(),
        1,
        "--label=training",
        "-o",
        hold);
    runCommand("wallet", "hold", "capture", "-w", payee.path(), hold, 1);
    runCommand("wallet", "balance", "-w", payee.path(), "--json");
    runCommand("wallet", "history", "-w", payee.path());
    runCommand("audit", "--cluster", directory);
    Path supportKey = directory.resolve("support.key");
    runCommand(
        "operator", "grant-support", "training", "--output", supportKey, "--deployment", directory);
    runCommand(
        "support", payee.readKeyFile().address(), "--key", supportKey, "--cluster", directory);
    System.exit(0);
  }

  private static void runCommand(Object... words) {
    String[] arguments = Stream.of(words).map(Object::toString).toArray(String[]::new);
    int exitCode = Main.createCommandLine(arguments).execute(arguments);
    if (exitCode != 0) {
      throw new CommandException("'" + String.join(" ", arguments) + "' exited with " + exitCode);
    }
  }
}
