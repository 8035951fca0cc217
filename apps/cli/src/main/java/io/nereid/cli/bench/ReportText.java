package io.nereid.cli.bench;

import io.nereid.testkit.bench.BenchReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Formats a benchmark's report for people. */
final class ReportText {
  private final List<String> lines = new ArrayList<>();

  private ReportText() {}

  static String formatReport(BenchReport report) {
    ReportText text = new ReportText();
    text.addPayments(report);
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
    BenchReport.ShardState shard = report.shardState();
    if (shard != null && shard.wallets() != null) {
      addLine(
          "Payments", "'nereid bench merge' counts them, since other shards have their merchants");
      return;
    }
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
    addLatency("Balance read", report.balanceReadLatencyMs());
    addLatency("History read", report.historyReadLatencyMs());
    addLine("Stall", "%.0f ms at most", report.longestStallMs());
    report.faults().forEach(fault -> addLine("Fault", "%s", fault));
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
                      "%.1f us, %.1f cores, %.0f bytes written a payment, peak RSS %s MiB",
                      usage.cpuUsPerPayment(),
                      usage.cpuCores(),
                      usage.diskWriteBytesPerPayment(),
                      Objects.toString(usage.peakRssMib(), "?")));
    }
    for (BenchReport.Generator generator : report.generators()) {
      addLine(
          "Generator",
          "%.1f us, %.1f cores, %,d requests, %,d resubmissions, lateness p99 %.1f ms",
          generator.cpuUsPerPayment(),
          generator.cpuCores(),
          generator.requests(),
          generator.resubmissions(),
          generator.latenessMs().p99());
      if (generator.streamReconnections() > 0) {
        addLine("  streams", "%,d reconnections", generator.streamReconnections());
      }
      if (!generator.retryCauses().isEmpty()) {
        addLine("  retries", "%s", generator.retryCauses());
      }
    }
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
      addLine("Checks", "run 'nereid bench merge' on all the shards' reports to check balances");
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
    lines.add(String.format("%-13s", label) + String.format(Locale.ROOT, format, arguments));
  }
}
