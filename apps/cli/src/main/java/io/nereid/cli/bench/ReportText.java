package io.nereid.cli.bench;

import io.nereid.testkit.bench.BenchReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Formats a benchmark's report for people. */
final class ReportText {
  private final List<String> lines = new ArrayList<>();

  private ReportText() {}

  static String formatReport(BenchReport report) {
    ReportText text = new ReportText();
    text.addPayments(report);
    text.addSpecialLoads(report);
    text.addStages(report);
    text.addResources(report);
    text.addChecks(report);
    return String.join("\n", text.lines);
  }

  private void addPayments(BenchReport report) {
    BenchReport.Settings settings = report.settings();
    addLine(
        "Run",
        "%d zones, %,d accounts, %.1f s after %.1f s of warm-up, %s, %s API",
        settings.zones(),
        settings.accounts(),
        settings.seconds(),
        settings.warmupSeconds(),
        settings.clients(),
        settings.api());
    addLine(
        "Payments",
        "%,d offered, %,d final (%,.0f/s), %,d abandoned, %,d unknown",
        report.offered(),
        report.finalCount(),
        report.finalPerSecond(),
        report.abandoned(),
        report.unknown());
    if (!report.reasons().isEmpty()) {
      addLine("Not final", "%s, of which %,d were funded", report.reasons(), report.misses());
    }
    addLatency("Latency", report.latencyMs());
    addLatency("  payer", report.payerLatencyMs());
    addLatency("  merchant", report.payeeLatencyMs());
    BenchReport.HotMerchant hot = report.hotMerchant();
    if (hot != null) {
      addLatency("Hot merchant", hot.latencyMs());
      addLatency("  payer", hot.payerLatencyMs());
      addLatency("  merchant", hot.payeeLatencyMs());
    }
    addZones("From zone", report, BenchReport.Zone::sentLatencyMs);
    addZones("To zone", report, BenchReport.Zone::receivedLatencyMs);
    addLatency("Balance read", report.balanceReadLatencyMs());
    addLatency("History read", report.historyReadLatencyMs());
    addLine("Stall", "%.0f ms at most", report.longestStallMs());
    report.faults().forEach(fault -> addLine("Fault", "%s", fault));
  }

  /** Adds the fastest zone, the median one and the three slowest, by their p99. */
  private void addZones(
      String label, BenchReport report, Function<BenchReport.Zone, BenchReport.Percentiles> side) {
    List<BenchReport.Zone> zones =
        report.zones().stream()
            .filter(zone -> side.apply(zone).max() > 0)
            .sorted(Comparator.comparingDouble(zone -> side.apply(zone).p99()))
            .toList();
    int count = zones.size();
    if (count > 1) {
      addLine(
          label,
          "p50/p99 in ms, from the fastest to the slowest: %s",
          IntStream.range(0, count)
              .filter(rank -> rank == 0 || rank == count / 2 || rank >= count - 3)
              .mapToObj(zones::get)
              .map(
                  zone ->
                      String.format(
                          Locale.ROOT,
                          "#%d %.0f/%.0f",
                          zone.zone(),
                          side.apply(zone).p50(),
                          side.apply(zone).p99()))
              .collect(Collectors.joining(", ")));
    }
  }

  private void addSpecialLoads(BenchReport report) {
    BenchReport.Overload overload = report.overload();
    if (overload != null) {
      Double recovery = overload.recoverySeconds();
      addLine(
          "Overload",
          "%,.0f final/s during it, %s",
          overload.goodputPerSecond(),
          recovery == null ? "not normal by the end" : "normal " + recovery + " s after it");
      addLatency("  admitted", overload.admittedLatencyMs());
      addLatency("  before", overload.admittedBeforeMs());
    }
    BenchReport.HistoryReads flood = report.historyFlood();
    if (flood != null) {
      addLine(
          "History flood",
          "%,d pages offered, %,d served, in %,d requests",
          flood.offered(),
          flood.served(),
          flood.requests());
      addLatency("  page", flood.latencyMs());
    }
    BenchReport.Launch launch = report.launch();
    if (launch != null) {
      addLatency("Usual payment", launch.usualLatencyMs());
      addLatency("First payment", launch.firstPaymentLatencyMs());
      addLatency("Top-up", launch.topUpLatencyMs());
    }
  }

  private void addStages(BenchReport report) {
    if (!report.stages().isEmpty()) {
      addLine("Stages, ms", "%10s%10s%10s  %s", "p50", "p99", "mean", "mean of the slowest 1%");
    }
    for (BenchReport.Stage stage : report.stages()) {
      addLine(
          "  " + stage.name(),
          "%10.2f%10.2f%10.2f%10.2f",
          stage.p50Ms(),
          stage.p99Ms(),
          stage.meanMs(),
          stage.slowestMeanMs());
    }
  }

  private void addResources(BenchReport report) {
    Double serverCpu = report.serverCpuUsPerPayment();
    if (report.servers() != null && serverCpu != null) {
      addLine(
          "Servers",
          "%.1f us of CPU a payment, %.2f times one signature verification (%.1f us)",
          serverCpu,
          serverCpu / report.signatureVerifyUs(),
          report.signatureVerifyUs());
      report
          .servers()
          .forEach(
              (role, usage) ->
                  addLine(
                      "  " + role,
                      "%.1f us, %.1f cores in %d processes (at most %.2f), %s, peak RSS %s MiB%s",
                      usage.cpuUsPerPayment(),
                      usage.cpuCores(),
                      usage.processes(),
                      usage.maxCpuCores(),
                      describeWrites(usage.diskWriteBytesPerPayment()),
                      Objects.toString(usage.peakRssMib(), "?"),
                      usage.omittedProcesses() == 0
                          ? ""
                          : "; " + usage.omittedProcesses() + " more not measured"));
    }
    addGenerators(report);
  }

  private void addGenerators(BenchReport report) {
    List<BenchReport.Generator> generators = report.generators();
    BenchReport.Generator latest =
        Collections.max(generators, Comparator.comparingDouble(it -> it.latenessMs().p99()));
    addLine(
        "Generator",
        "%.1f us, %.1f cores, %,d requests, %,d resubmissions, lateness p99 %.1f ms%s",
        report.generatorCpuUsPerPayment(),
        generators.stream().mapToDouble(BenchReport.Generator::cpuCores).sum(),
        generators.stream().mapToLong(BenchReport.Generator::requests).sum(),
        generators.stream().mapToLong(BenchReport.Generator::resubmissions).sum(),
        latest.latenessMs().p99(),
        generators.size() > 1 ? " in the worst shard, " + latest.shard() : "");
    long reconnectionCount =
        generators.stream().mapToLong(BenchReport.Generator::streamReconnections).sum();
    if (reconnectionCount > 0) {
      addLine("  streams", "%,d reconnections", reconnectionCount);
    }
    Map<String, Long> retryCauses = new TreeMap<>();
    generators.forEach(
        it ->
            it.retryCauses().forEach((cause, count) -> retryCauses.merge(cause, count, Long::sum)));
    if (!retryCauses.isEmpty()) {
      addLine("  retries", "%s", retryCauses);
    }
  }

  private static String describeWrites(@Nullable Double bytesPerPayment) {
    return (bytesPerPayment == null ? "?" : String.valueOf(Math.round(bytesPerPayment)))
        + " bytes written a payment";
  }

  private void addChecks(BenchReport report) {
    BenchReport.Audit audit = report.audit();
    if (audit != null) {
      addLine(
          "Audit",
          "%d of %d verified, p50 %.1f ms, max %.1f ms, cut at most %d blocks old",
          audit.verified(),
          audit.requested(),
          audit.latencyMs().p50(),
          audit.latencyMs().max(),
          audit.maxAgeBlocks());
    }
    report.violations().forEach(violation -> addLine("VIOLATION", "%s", violation));
    if (report.shardState() != null) {
      addLine("Checks", "this is one shard; 'nereid bench merge' adds up all of their reports");
    } else if (report.violations().isEmpty()) {
      addLine("Checks", "every receipt verifies and every balance is right");
    }
  }

  private void addLatency(String label, BenchReport.@Nullable Percentiles values) {
    if (values == null) {
      return;
    }
    addLine(
        label,
        "p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms",
        values.p50(),
        values.p99(),
        values.p999(),
        values.max());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void addLine(String label, String format, Object... arguments) {
    lines.add(String.format("%-15s", label) + String.format(Locale.ROOT, format, arguments));
  }
}
