package io.nereid.cli;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.cluster.deploy.Placement;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid init}, the renewal of its certificates and the upgrade of its files. */
@Command(
    name = "init",
    description = "Turns a topology file into a genesis, keys, certificates and node directories.",
    subcommands = {InitCommand.Renew.class, InitCommand.Upgrade.class})
@SuppressWarnings("NullAway.Init")
final class InitCommand implements Callable<Integer> {
  private record Result(
      Hash networkId, String genesis, String client, Topology topology, List<Copy> processes) {}

  /** The directory of one process, and the host to which it is copied. */
  private record Copy(String name, String host, String directory) {}

  @Mixin Output output;

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      defaultValue = "topology.json",
      description = "See docs/deployment.md. Default: ${DEFAULT-VALUE}.")
  Path topologyFile;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      defaultValue = "deployment",
      description = "A new or empty directory. Default: ${DEFAULT-VALUE}.")
  Path outputDirectory;

  @Override
  public Integer call() throws IOException {
    NetworkSpec spec = NetworkSpec.read(topologyFile);
    if (Files.exists(outputDirectory)) {
      try (Stream<Path> entries = Files.list(outputDirectory)) {
        if (entries.findAny().isPresent()) {
          throw new CommandException("--output " + outputDirectory + " is not empty");
        }
      }
    }
    Deployment deployment =
        Deployment.create(outputDirectory, spec, Placement.Isolation.SEPARATE_HOSTS);
    ClientConfig network = deployment.readNetwork();
    Hash networkId = network.genesis().computeNetworkId();
    StringBuilder text =
        new StringBuilder("Created network " + networkId + ". Copy to each host:\n");
    List<Copy> copies = new ArrayList<>();
    network
        .topology()
        .getProcesses()
        .forEach(
            (name, nodes) ->
                copies.add(
                    new Copy(
                        name,
                        nodes.getFirst().host(),
                        deployment.getProcessDirectory(name).toString())));
    copies.forEach(copy -> text.append("  %s -> %s%n".formatted(copy.directory, copy.host)));
    text.append(
        "Give %s to clients. Keep %s off every node."
            .formatted(deployment.getClientFile(), outputDirectory.resolve("operator")));
    output.printResult(
        new Result(
            networkId,
            deployment.getGenesisFile().toString(),
            deployment.getClientFile().toString(),
            network.topology(),
            copies),
        text.toString());
    return 0;
  }

  /** The options of the subcommands. */
  static final class Target {
    @Option(
        names = "--deployment",
        paramLabel = "DIR",
        defaultValue = "deployment",
        description = "The output of 'nereid init'.")
    Path directory;

    @Option(names = "--dry-run", description = "Check the arguments, and write nothing.")
    boolean isDryRun;
  }

  /** {@code nereid init upgrade}. */
  @Command(
      name = "upgrade",
      description =
          "Adds the files that an earlier release did not write, and renews each unedited jvm.options.")
  static final class Upgrade implements Callable<Integer> {
    @Mixin Output output;
    @Mixin Target target;

    @Option(
        names = "--fallback-window",
        paramLabel = "BLOCKS",
        description =
            "How long a sealed zone's exits wait for watchtowers. Default: unchanged, or 7 days.")
    @Nullable Long fallbackWindow;

    @Override
    public Integer call() {
      Deployment deployment = new Deployment(target.directory);
      List<String> files =
          deployment.listOutdatedFiles(fallbackWindow).stream().map(Path::toString).toList();
      if (!target.isDryRun) {
        deployment.upgradeFiles(fallbackWindow);
      }
      String heading = target.isDryRun ? "Would write:" : "Copy each file to its node:";
      output.printResult(
          Map.of("dry_run", target.isDryRun, "files", files),
          files.isEmpty()
              ? "Every file is current."
              : heading + "\n  " + String.join("\n  ", files));
      return 0;
    }
  }

  /** {@code nereid init renew}. */
  @Command(
      name = "renew",
      description = "Issues new TLS keys and certificates. The old ones stay valid.")
  static final class Renew implements Callable<Integer> {
    @Mixin Output output;

    @Mixin Target target;

    @Option(names = "--validity", defaultValue = "365d", description = "Default: ${DEFAULT-VALUE}.")
    Duration validity;

    @Parameters(paramLabel = "NODE", description = "Nodes or servers. Default: all.")
    List<String> names = List.of();

    @Override
    public Integer call() {
      Ranges.require("--validity in hours", validity.toHours(), 1, 24 * 3650);
      Deployment deployment = new Deployment(target.directory);
      Topology topology = deployment.readNetwork().topology();
      List<NodeId> nodes =
          names.isEmpty()
              ? topology.listPeerNames()
              : names.stream()
                  .distinct()
                  .flatMap(name -> topology.getProcess(name).stream())
                  .map(Topology.Node::name)
                  .toList();
      if (target.isDryRun) {
        output.printResult(
            Map.of("dry_run", true, "nodes", nodes), "Would renew the certificates of " + nodes);
        return 0;
      }
      List<Deployment.IssuedCertificate> issued =
          deployment.runExclusively(() -> deployment.renewCertificates(nodes, validity));
      output.printResult(
          Map.of("certificates", issued),
          "Renewed %d certificates until %s. Copy tls.key and tls.crt to each node, and restart one node at a time."
              .formatted(issued.size(), issued.getFirst().expiresAt()));
      return 0;
    }
  }
}
