package io.nereid.cli;

import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.cluster.operator.AuditClient;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.audit.AuditResult;
import io.nereid.protocol.audit.AuditVerifier;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.config.JsonFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid audit}. */
@Command(
    name = "audit",
    description = "Fetches the proof that the pool covers every title, and verifies it.")
@SuppressWarnings("NullAway.Init")
final class AuditCommand implements Callable<Integer> {
  private record Result(boolean verified, AuditResult audit, List<String> missing) {}

  @Mixin Output output;

  @Mixin ClusterOption cluster;

  @Option(names = "--proof", paramLabel = "FILE", description = "Verify this proof offline.")
  @Nullable Path proofFile;

  @Option(
      names = "--genesis",
      paramLabel = "FILE",
      description = "The genesis to verify against. Default: the one of --cluster.")
  @Nullable Path genesisFile;

  @Option(names = "--epoch", paramLabel = "N", description = "Fetch the cut of a past epoch.")
  @Nullable Long epoch;

  @Option(names = "--fresh", description = "Wait for the first cut after this request.")
  boolean fresh;

  @Option(names = "--output", paramLabel = "FILE", description = "Save the proof, valid or not.")
  @Nullable Path outputFile;

  @Option(names = "--timeout", defaultValue = "30s", description = "Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Override
  public Integer call() {
    if (Stream.of(proofFile != null, epoch != null, fresh).filter(given -> given).count() > 1) {
      throw new CommandException("give at most one of --proof, --epoch and --fresh");
    }
    Genesis genesis =
        genesisFile == null
            ? cluster.loadConfig().genesis()
            : JsonFiles.read(genesisFile, Genesis.class);
    AuditProof proof =
        proofFile == null ? fetchProof() : JsonFiles.read(proofFile, AuditProof.class);
    if (outputFile != null) {
      JsonFiles.write(outputFile, proof);
    }
    AuditResult audit;
    try {
      audit = new AuditVerifier(genesis).verify(proof);
    } catch (VerificationException e) {
      throw new CommandException("the audit failed: " + e.getMessage(), e);
    }
    output.printResult(
        new Result(true, audit, proof.missing()),
        formatAudit(audit, proof.missing(), new Amounts(genesis.currency())));
    return 0;
  }

  private AuditProof fetchProof() {
    try (Connection connection = Connection.open(cluster.loadConfig())) {
      return connection.await(
          () -> {
            AuditClient client = new AuditClient(connection.getNetwork());
            if (epoch != null) {
              return client.fetchEpoch(epoch, timeout);
            }
            return fresh ? client.fetchNext(timeout) : client.fetchNewest(timeout);
          });
    }
  }

  private static String formatAudit(AuditResult audit, List<String> missing, Amounts amounts) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Verified epoch %d of %d zones (%s, age in blocks: %d)."
            .formatted(
                audit.epoch(),
                audit.zoneCount(),
                Instant.ofEpochMilli(audit.time()),
                audit.ageBlocks()));
    BiConsumer<String, Int128> addRow =
        (label, amount) -> lines.add("  %-21s %26s".formatted(label, amounts.format(amount)));
    addRow.accept("  Titles", audit.liabilities().titles());
    addRow.accept("+ Uncredited deposits", audit.liabilities().uncreditedDeposits());
    addRow.accept("+ Transfers in flight", audit.liabilities().transfersInFlight());
    addRow.accept("+ Unpaid withdrawals", audit.liabilities().unpaidWithdrawals());
    addRow.accept("= Pool", audit.pool());
    if (!audit.zonesWithoutCheckpoint().isEmpty()) {
      lines.add(
          "Zones without a checkpoint, at their latest block: " + audit.zonesWithoutCheckpoint());
    }
    if (audit.attestedExitPayouts().signum() > 0) {
      lines.add(
          "Exit payouts of %s are proved in total, and per channel only attested by a watchtower."
              .formatted(amounts.format(audit.attestedExitPayouts())));
    }
    missing.forEach(reason -> lines.add("No newer cut: " + reason));
    return String.join("\n", lines);
  }
}
