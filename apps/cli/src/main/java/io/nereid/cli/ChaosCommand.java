package io.nereid.cli;

import io.nereid.cli.bench.ScratchDirectory;
import io.nereid.cli.bench.TargetOptions;
import io.nereid.cli.bench.WorkloadOptions;
import io.nereid.cluster.ClusterOptions;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Ranges;
import io.nereid.testkit.bench.BenchTarget;
import io.nereid.testkit.chaos.ChaosOptions;
import io.nereid.testkit.chaos.ChaosReport;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.ExternalFaults;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.Scenarios;
import io.nereid.testkit.chaos.exit.ExitOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** {@code nereid chaos}. */
@Command(
    name = "chaos",
    description = {
      "Injects faults into real processes under load, and checks the promises P1 to P5.",
      "Faults repeat for at least --seconds. The scenario 'external' only checks a running network."
    },
    sortOptions = false,
    defaultValueProvider = ChaosCommand.Defaults.class)
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ChaosCommand implements Callable<Integer> {
  /** A smaller workload than a benchmark's, which makes each channel busier. */
  static final class Defaults implements IDefaultValueProvider {
    private static final Map<String, String> VALUES =
        Map.of("--shoppers", "2000", "--merchants", "100", "--rate", "1000", "--seconds", "20");

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
      return argument instanceof OptionSpec option ? VALUES.get(option.longestName()) : null;
    }
  }

  @Option(names = "--scenario", paramLabel = "NAME", description = "The scenario to run.")
  private @Nullable String scenarioName;

  @Option(names = "--list", description = "Name the scenarios.")
  private boolean list;

  @Mixin private WorkloadOptions workloadOptions;
  @Mixin private ChaosExitOptions exitOptions;
  @Mixin private TargetOptions targetOptions;

  @Mixin private ServerOptions serverOptions;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "Send the load and the reads through N gateways. Default: 0.")
  private @Nullable Integer gatewayCount;

  @Option(names = "--report", paramLabel = "FILE", description = "Write the report as JSON.")
  private @Nullable Path reportFile;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Keep the cluster's files and logs in this new directory.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--no-timing-checks",
      description = "Only report failover time and goodput, for a small or busy machine.")
  private boolean noTimingChecks;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if (list) {
      List<Scenarios.Definition> definitions = Scenarios.listDefinitions(ExitOptions.DEFAULT);
      output.printResult(
          definitions,
          definitions.stream()
              .map(it -> "%-20s %s".formatted(it.name(), it.description()))
              .collect(Collectors.joining("\n")));
      return 0;
    }
    if (scenarioName == null) {
      throw new CommandException("--scenario is missing; --list names the scenarios");
    }
    ChaosReport report = runScenario(scenarioName);
    if (reportFile != null) {
      Files.writeString(reportFile, Json.toPrettyString(report) + "\n");
    }
    output.printResult(report, formatReport(report));
    return report.violations().isEmpty() ? 0 : 1;
  }

  private ChaosReport runScenario(String name) throws IOException {
    OutputFile.checkIfGiven("--report", reportFile, OutputFile.Kind.CHAOS_REPORT);
    BenchTarget target = targetOptions.openTarget();
    if (name.equals(ExternalFaults.NAME) != (target != null)) {
      throw new CommandException(
          "--scenario external needs --cluster or --client, and no other scenario takes them");
    }
    if (target != null && (serverOptions.isGiven() || gatewayCount != null)) {
      throw new CommandException(
          "--servers, --hot-zone and --gateways apply only to a new cluster");
    } else if (target != null) {
      return ExternalFaults.execute(
          target, createOptions(target.getZoneCount()), output::printProgress);
    }
    Scenario scenario = Scenarios.findScenario(name, exitOptions.toExitOptions());
    if (dataDirectory != null && Files.exists(dataDirectory.resolve("genesis.json"))) {
      throw new CommandException(
          "--data-dir is " + dataDirectory + ", which holds a cluster; expected a new directory");
    }
    ChaosOptions options = createOptions(workloadOptions.getZoneCount());
    try (ScratchDirectory directory = ScratchDirectory.open(dataDirectory, "nereid-chaos-")) {
      return ChaosRun.execute(
          name,
          scenario,
          options,
          directory.getPath(),
          directory::startCluster,
          output::printProgress);
    }
  }

  private ChaosOptions createOptions(int zoneCount) throws IOException {
    Ranges.require("--zones", zoneCount, 2, Genesis.MAX_ZONES);
    return new ChaosOptions(
        serverOptions
            .applyTo(ClusterOptions.ofZones(zoneCount), 0)
            .withGateways(Objects.requireNonNullElse(gatewayCount, 0)),
        workloadOptions.createWorkload(zoneCount),
        workloadOptions.getSeed(),
        !noTimingChecks);
  }

  private static String formatReport(ChaosReport report) {
    List<String> lines = new ArrayList<>();
    lines.add("%-32s %s".formatted("final", report.finalCount()));
    lines.add("%-32s %d".formatted("faults", report.faults().size()));
    report.measurements().forEach((key, value) -> lines.add("%-32s %s".formatted(key, value)));
    report.violations().forEach(violation -> lines.add("VIOLATION " + violation));
    lines.add(report.scenario() + (report.violations().isEmpty() ? " passed" : " FAILED"));
    return String.join("\n", lines);
  }
}
