package io.nereid.testkit.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.nereid.testkit.load.ExpectedAccounts;
import io.nereid.testkit.load.PaymentResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * The result of a benchmark. Counts and latencies leave the warm-up out.
 *
 * @param finalPerSecond over the measured interval, or until the last final payment if later
 * @param latencyMs of all funded payments; a miss counts as the 30 s timeout or longer With
 *     wallets, it runs until both the payer and the merchant have verified
 * @param payerLatencyMs null, like the next three, unless the clients are wallets
 * @param serverCpuUsPerPayment null, like {@code servers}, unless the servers run on this machine
 * @param diskWriteBytesPerPayment what the servers wrote to storage
 * @param longestStallMs the longest time in which a zone had a payment outstanding and decided none
 * @param misses the funded payments that did not become final
 * @param reasons the number of payments that did not become final, by reason
 * @param servers by role
 * @param generators one for each shard
 * @param shardState what {@link BenchMerge} needs; null if the run had one shard
 */
public record BenchReport(
    long offered,
    @JsonProperty("final") long finalCount,
    long abandoned,
    long unknown,
    double finalPerSecond,
    Percentiles latencyMs,
    @Nullable Percentiles payerLatencyMs,
    @Nullable Percentiles payeeLatencyMs,
    @Nullable Percentiles balanceReadLatencyMs,
    @Nullable Percentiles historyReadLatencyMs,
    @Nullable Double serverCpuUsPerPayment,
    @Nullable Double diskWriteBytesPerPayment,
    double signatureVerifyUs,
    double longestStallMs,
    List<String> violations,
    long misses,
    Map<String, Long> reasons,
    List<String> faults,
    Settings settings,
    @Nullable Audit audit,
    @Nullable Map<String, RoleUsage> servers,
    @Nullable Double diskBytesPerPayment,
    List<Generator> generators,
    List<Second> timeline,
    @Nullable ShardState shardState) {
  /** Unlike the API's JSON, a report has its 64-bit integers as numbers. */
  private static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  /** Durations in milliseconds. */
  public record Percentiles(double p50, double p99, double p999, double max) {}

  /** What all the shards of a run have in common. The rates are null for a trace. */
  public record Settings(
      String networkId,
      int zones,
      int watchtowers,
      int accounts,
      @Nullable Integer shoppers,
      @Nullable Double rate,
      @Nullable Double hotRate,
      @Nullable Double hotSendRate,
      @Nullable Double surgeRate,
      @Nullable Double skew,
      double seconds,
      double warmupSeconds,
      long shopperInitialBalance,
      long seed,
      String clients,
      int gateways,
      String api,
      boolean backoff,
      int shardCount) {}

  /** The audit proofs that were requested, once a second. Ages are those of the cuts. */
  public record Audit(
      int requested, int verified, Percentiles latencyMs, long maxAgeBlocks, long maxAgeMs) {}

  /**
   * The processes of one role.
   *
   * @param peakRssMib of the largest process; null if the operating system does not report it
   * @param diskBytesPerPayment the growth of their data directories
   */
  public record RoleUsage(
      int processes,
      double cpuUsPerPayment,
      double cpuCores,
      @Nullable Long peakRssMib,
      double diskBytesPerPayment,
      double diskWriteBytesPerPayment) {}

  /**
   * The load generator's own cost and delay.
   *
   * @param latenessMs from a scheduled send until the generator took the payment up
   * @param requests like {@code resubmissions}, includes those of the warm-up
   * @param streamReconnections the merchants' streams that failed and were opened again
   * @param retryCauses the answers that led to a resubmission, and the requests that failed
   */
  public record Generator(
      int shard,
      int processors,
      int eventLoops,
      double cpuCores,
      double cpuUsPerPayment,
      @Nullable Long peakRssMib,
      Percentiles latenessMs,
      long requests,
      long resubmissions,
      Map<String, Long> retryCauses,
      long streamReconnections,
      double fundingSeconds) {}

  /** The payments that became final in one second, and the p99 of those scheduled in it. */
  public record Second(int second, @JsonProperty("final") long finalCount, double p99Ms) {}

  /** One shard's part of the totals, in a form that can be added. */
  public record ShardState(
      int shard,
      long startAtMillis,
      Tally.Encoded tally,
      ExpectedAccounts.Encoded accounts,
      WalletRecorder.@Nullable Encoded wallets) {}

  record WalletLatencies(
      Percentiles payer, Percentiles payee, Percentiles balanceRead, Percentiles historyRead) {}

  /** Everything in a report that does not come from the {@link Tally}. */
  record Details(
      Settings settings,
      double signatureVerifyUs,
      List<String> violations,
      List<String> faults,
      @Nullable Audit audit,
      @Nullable Map<String, RoleUsage> servers,
      List<Generator> generators,
      @Nullable WalletLatencies wallets,
      @Nullable ShardState shardState) {}

  static BenchReport of(Tally tally, Details details) {
    Map<String, RoleUsage> servers = details.servers;
    WalletLatencies wallets = details.wallets;
    double seconds = Math.max(details.settings.seconds, tally.getLastFinalNanos() / 1e9);
    return new BenchReport(
        tally.countOffered(),
        tally.getCount(PaymentResult.Status.FINAL),
        tally.getCount(PaymentResult.Status.ABANDONED),
        tally.getCount(PaymentResult.Status.UNKNOWN),
        seconds == 0 ? 0 : round(tally.getCount(PaymentResult.Status.FINAL) / seconds),
        tally.computeLatency(),
        wallets == null ? null : wallets.payer,
        wallets == null ? null : wallets.payee,
        wallets == null ? null : wallets.balanceRead,
        wallets == null ? null : wallets.historyRead,
        sumRoles(servers, RoleUsage::cpuUsPerPayment),
        sumRoles(servers, RoleUsage::diskWriteBytesPerPayment),
        details.signatureVerifyUs,
        round(tally.getLongestStallNanos() / 1e6),
        details.violations,
        tally.getMissCount(),
        tally.getReasons(),
        details.faults,
        details.settings,
        details.audit,
        servers,
        sumRoles(servers, RoleUsage::diskBytesPerPayment),
        details.generators,
        tally.computeTimeline(),
        details.shardState);
  }

  private static @Nullable Double sumRoles(
      @Nullable Map<String, RoleUsage> servers, ToDoubleFunction<RoleUsage> figure) {
    return servers == null ? null : round(servers.values().stream().mapToDouble(figure).sum());
  }

  public static BenchReport read(Path file) throws IOException {
    try {
      return MAPPER.readValue(Files.readAllBytes(file), BenchReport.class);
    } catch (JacksonException e) {
      throw new IOException(file + " is not a bench report: " + e.getOriginalMessage(), e);
    }
  }

  public void write(Path file) throws IOException {
    Files.writeString(
        file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
  }

  public JsonNode toJson() {
    return MAPPER.valueToTree(this);
  }

  static double round(double value) {
    return Math.round(value * 1e3) / 1e3;
  }
}
