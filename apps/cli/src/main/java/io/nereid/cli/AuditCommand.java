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
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.TitleList;
import io.nereid.runtime.config.JsonFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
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
  private record Result(
      boolean verified, @Nullable String failure, AuditResult audit, List<String> missing) {}

  @Mixin Output output;

  @Mixin ClusterOption cluster;

  @Option(names = "--proof", paramLabel = "FILE", description = "Verify this proof offline.")
  @Nullable Path proofFile;

  @Option(
      names = "--genesis",
      paramLabel = "FILE",
      description = "The genesis to verify against. Default: the one of --cluster.")
  @Nullable Path genesisFile;

  @Option(
      names = "--epoch",
      paramLabel = "N",
      description = "Verify the cut of a past epoch, whatever its age.")
  @Nullable Long epoch;

  @Option(
      names = "--titles",
      paramLabel = "FILE",
      description = "Also recompute a zone's total from this output of 'operator export-titles'.")
  @Nullable Path titlesFile;

  @Option(names = "--fresh", description = "Wait for the first cut after this request.")
  boolean fresh;

  @Option(
      names = "--earlier-release",
      description =
          "Trust that the proof is unedited, if it lacks signatures that are now required.")
  boolean isEarlierRelease;

  @Option(names = "--output", paramLabel = "FILE", description = "Save the proof, valid or not.")
  @Nullable Path outputFile;

  @Option(names = "--timeout", defaultValue = "30s", description = "Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Override
  public Integer call() throws IOException {
    OutputFile.checkIfGiven("--output", outputFile, OutputFile.Kind.PROOF);
    if (fresh && (proofFile != null || epoch != null || titlesFile != null)) {
      throw new CommandException("--fresh excludes --proof, --epoch and --titles");
    }
    TitleList titles = titlesFile == null ? null : JsonFiles.read(titlesFile, TitleList.class);
    if (titles != null && epoch == null) {
      epoch = titles.getEpoch();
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
    AuditVerifier verifier = new AuditVerifier(genesis, isEarlierRelease);
    AuditResult audit;
    try {
      audit = verifier.verifyPartial(proof);
      if (titles != null) {
        proof.requireCheckpoint(titles.checkpoint());
        new EvidenceVerifier(proof.latestLedger().toRegistry()).verifyTitleList(titles);
        output.printProgress(
            "The %d titles of %s yield the checkpoint's root and sum."
                .formatted(titles.leaves().size(), titlesFile));
      }
    } catch (VerificationException e) {
      throw new CommandException("the audit failed: " + e.getMessage(), e);
    }
    String failure = findIncompleteness(verifier, proof);
    output.printResult(
        new Result(failure == null, failure, audit, proof.missing()),
        formatAudit(audit, failure == null, proof.missing(), new Amounts(genesis.currency())));
    if (failure != null) {
      output.printProgress("error: the audit failed: " + failure);
      return 1;
    }
    return 0;
  }

  /** Returns why a proof whose content verifies is no success: it is old, or it lacks a zone. */
  private @Nullable String findIncompleteness(AuditVerifier verifier, AuditProof proof) {
    try {
      if (epoch != null) {
        verifier.verifyEpoch(proof, epoch);
      } else if (proofFile != null) {
        verifier.verify(proof);
      } else {
        verifier.verifyCurrent(proof, System.currentTimeMillis());
      }
      return null;
    } catch (VerificationException e) {
      return e.getMessage();
    }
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

  private static String formatAudit(
      AuditResult audit, boolean verified, List<String> missing, Amounts amounts) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s epoch %d of %d zones (%s, age in blocks: %d)."
            .formatted(
                verified ? "Verified" : "NOT verified:",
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
    if (audit.liabilities().unverifiedRemainder().signum() > 0) {
      addRow.accept("+ Unavailable zones", audit.liabilities().unverifiedRemainder());
    }
    addRow.accept("= Pool", audit.pool());
    for (AuditResult.UnverifiedZone zone : audit.unverifiedZones()) {
      lines.add(
          "Zone %d is %s. Its slice is %s."
              .formatted(zone.zone(), describeZone(zone), amounts.format(zone.slice())));
    }
    if (audit.attestedExitPayouts().signum() > 0) {
      lines.add(
          "Exit payouts of %s rest on a watchtower's signature."
              .formatted(amounts.format(audit.attestedExitPayouts())));
    }
    if (audit.unverifiedExitPayouts().signum() > 0) {
      lines.add(
          "Exit payouts of %s are signed in total, but unverified per channel."
              .formatted(amounts.format(audit.unverifiedExitPayouts())));
    }
    missing.forEach(reason -> lines.add("The server reports: " + reason));
    return String.join("\n", lines);
  }

  private static String describeZone(AuditResult.UnverifiedZone zone) {
    if (zone.attested()) {
      return "down: two of its watchtowers attest its last books";
    }
    return "unverified: it " + (zone.sealed() ? "is sealed" : "has no checkpoint in the cut");
  }
}
