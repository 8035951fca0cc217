package io.nereid.cli;

import io.nereid.cluster.ClusterManifest;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.console.ConsoleServer;
import io.nereid.protocol.api.SupportAgents;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.net.NodeId;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ObjectNode;

/** {@code nereid dev}. */
@Command(
    name = "dev",
    description = "Runs a local cluster until interrupted, or resumes the one in --data-dir.")
@SuppressWarnings("NullAway.Init")
public final class DevCommand implements Callable<Integer> {
  /** Where commands look for a cluster by default. */
  public static final String DEFAULT_DIRECTORY = ".nereid/dev";

  private static final int DEFAULT_CHALLENGE_WINDOW = 60;
  private static final Duration WATCH_PERIOD = Duration.ofMillis(500);

  @Spec CommandSpec command;
  @Mixin Output output;
  @Mixin ServerOptions serverOptions;

  @Option(
      names = "--zones",
      paramLabel = "N",
      defaultValue = "2",
      description = "Default: ${DEFAULT-VALUE}.")
  int zoneCount;

  @Option(
      names = "--watchtowers",
      paramLabel = "N",
      defaultValue = "3",
      description = "Default: ${DEFAULT-VALUE}.")
  int watchtowerCount;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      defaultValue = "1",
      description = "With 0, wallets call the other nodes directly. Default: ${DEFAULT-VALUE}.")
  int gatewayCount;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      defaultValue = DEFAULT_DIRECTORY,
      description = "Default: ${DEFAULT-VALUE}.")
  Path directory;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description =
          "The first of two ports per node, and three per gateway. Default: a free range.")
  int basePort;

  @Option(
      names = "--block-interval",
      paramLabel = "DURATION",
      defaultValue = "2s",
      description = "Between ledger blocks. Default: ${DEFAULT-VALUE}.")
  Duration blockInterval;

  @Option(
      names = "--challenge-window",
      paramLabel = "BLOCKS",
      description = "Default: 60, or two minutes of blocks if that is more.")
  @Nullable Integer challengeWindow;

  @Option(
      names = "--fallback-window",
      paramLabel = "BLOCKS",
      description =
          "How long a sealed zone's exits wait for watchtowers. Default: unchanged, or 7 days.")
  @Nullable Long fallbackWindow;

  @Option(
      names = "--console-port",
      paramLabel = "P",
      description = "Default: the port after the nodes' ports if it is free, else any free port.")
  @Nullable Integer consolePort;

  @Option(
      names = "--tls",
      description = "Serve HTTPS, as a deployment does. client.json holds the CA's certificate.")
  boolean tls;

  private volatile boolean isStopping;

  @Override
  public Integer call() throws InterruptedException {
    ClusterOptions options =
        serverOptions
            .applyTo(ClusterOptions.ofZones(zoneCount), 0)
            .withWatchtowers(watchtowerCount)
            .withGateways(gatewayCount)
            .withBasePort(basePort)
            .withTls(tls)
            .withBlockInterval(blockInterval)
            .withEagerCompilation(Runtime.getRuntime().availableProcessors());
    long twoMinutesOfBlocks = Duration.ofMinutes(2).dividedBy(blockInterval);
    options =
        options.withChallengeWindow(
            Objects.requireNonNullElse(
                challengeWindow,
                Math.clamp(twoMinutesOfBlocks, DEFAULT_CHALLENGE_WINDOW, Integer.MAX_VALUE)));
    if (fallbackWindow != null) {
      options = options.withFallbackWindow(fallbackWindow);
    }
    Deployment deployment = new Deployment(directory);
    if (deployment.exists()) {
      checkOptionsMatch(deployment.readNetwork());
    }
    output.printProgress(
        (deployment.exists() ? "Resuming" : "Creating") + " the cluster in " + directory + "...");
    try (LocalCluster cluster = LocalCluster.start(directory, options);
        ConsoleServer console = startConsole(cluster)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopCluster(cluster)));
      ObjectNode result = Json.MAPPER.valueToTree(cluster.getManifest());
      output.printResult(
          result.put("console_url", console.getUrl()),
          StatusCommand.formatTable(cluster.fetchStatuses(cluster.listNodes()))
              + "\nConsole, wallet and checkout: "
              + console.getUrl()
              + "\nReady: "
              + cluster.getManifestFile()
              + ". Press Ctrl-C to stop.");
      reportExits(cluster);
    }
    return 0;
  }

  private void stopCluster(LocalCluster cluster) {
    isStopping = true;
    cluster.close();
  }

  /** A stable port keeps the browser's wallet, which is stored by origin, across restarts. */
  private ConsoleServer startConsole(LocalCluster cluster) {
    ClientConfig network = cluster.getClientConfig();
    int nextPort =
        network.topology().nodes().stream()
                .mapToInt(node -> node.peerPort() + (node.streamUrl() == null ? 0 : 1))
                .max()
                .orElseThrow()
            + 1;
    SigningKey supportKey = SigningKey.generate(new SecureRandom());
    Deployment deployment = cluster.getDeployment();
    deployment.writeSupportAgents(
        deployment
            .readSupportAgents()
            .withAgent(new SupportAgents.Agent("dev-console", supportKey.getPublicKey())));
    try {
      return ConsoleServer.startWithFaucet(
          network,
          Objects.requireNonNullElse(consolePort, nextPort % 65_536),
          cluster.getTreasuryKey(),
          supportKey);
    } catch (UncheckedIOException bindFailure) {
      if (consolePort != null) {
        throw bindFailure;
      }
      return ConsoleServer.startWithFaucet(network, 0, cluster.getTreasuryKey(), supportKey);
    }
  }

  /** The genesis and the ports are fixed at creation, so a differing option cannot take effect. */
  private void checkOptionsMatch(ClientConfig network) {
    Genesis genesis = network.genesis();
    checkOption("--zones", genesis.zones().size());
    checkOption("--watchtowers", network.topology().listNames(NodeId.Role.WATCHTOWER).size());
    checkOption("--gateways", network.topology().listNames(NodeId.Role.GATEWAY).size());
    checkOption("--servers", network.topology().listServers().size());
    URI ledgerUrl = URI.create(network.topology().getNode(NodeId.LEDGER).url());
    checkOption("--base-port", ledgerUrl.getPort());
    checkOption("--tls", ledgerUrl.getScheme().equals("https"));
    checkOption("--block-interval", Duration.ofMillis(genesis.blockIntervalMillis()));
    checkOption("--challenge-window", genesis.challengeWindow());
  }

  private void checkOption(String name, Object stored) {
    Object given = command.commandLine().getParseResult().matchedOptionValue(name, stored);
    if (!stored.equals(given)) {
      throw new CommandException(
          "%s is %s, but the cluster in %s has %s; omit the option or use another --data-dir"
              .formatted(name, given, directory, stored));
    }
  }

  private void reportExits(LocalCluster cluster) throws InterruptedException {
    Set<NodeId> reported = new HashSet<>();
    while (true) {
      Thread.sleep(WATCH_PERIOD);
      for (NodeId node : cluster.listProcesses()) {
        if (!cluster.isRunning(node) && !isStopping && reported.add(node)) {
          ClusterManifest.Node entry = cluster.getNode(node);
          output.printProgress(
              "%s has exited with code %d; its log is %s"
                  .formatted(entry.getProcessName(), cluster.getExitCode(node), entry.log()));
        }
      }
    }
  }
}
