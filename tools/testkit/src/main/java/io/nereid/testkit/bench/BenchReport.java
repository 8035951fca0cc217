package io.nereid.testkit.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.nereid.testkit.load.PaymentResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * The result of a benchmark. Counts and latencies leave the warm-up out.
 *
 * @param finalPerSecond over the measured interval, or until the last final payment if later
 * @param latencyMs of all funded payments; a miss counts as the 30 s timeout or longer. With
 *     wallets, it runs until both the payer and the merchant have verified
 * @param payerLatencyMs null, like the next three, unless the clients are wallets
 * @param hotMerchant null for a trace
 * @param stages of the payers' waits; empty unless the clients are wallets
 * @param serverCpuUsPerPayment null, like {@code servers}, in the reports of all but shard 0
 * @param diskWriteBytesPerPayment what the servers wrote to storage, if they run on this machine
 * @param startedAtMillis the Unix time at which the measured interval began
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
    @Nullable HotMerchant hotMerchant,
    List<Stage> stages,
    @Nullable Overload overload,
    @Nullable HistoryReads historyFlood,
    @Nullable Launch launch,
    @Nullable Double serverCpuUsPerPayment,
    double generatorCpuUsPerPayment,
    @Nullable Double diskWriteBytesPerPayment,
    double signatureVerifyUs,
    double longestStallMs,
    List<String> violations,
    long misses,
    Map<String, Long> reasons,
    List<String> faults,
    long startedAtMillis,
    Settings settings,
    @Nullable Audit audit,
    @Nullable Map<String, RoleUsage> servers,
    @Nullable Double diskBytesPerPayment,
    List<Generator> generators,
    List<Zone> zones,
    List<Second> timeline,
    List<Minute> minutes,
    @Nullable ShardState shardState) {
  /** Unlike the API's JSON, a report has its 64-bit integers as numbers. */
  static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  /** Durations in milliseconds. */
  public record Percentiles(double p50, double p99, double p999, double max) {}

  /** The payments to the busiest merchant. The last two are null unless the clients are wallets. */
  public record HotMerchant(
      Percentiles latencyMs,
      @Nullable Percentiles payerLatencyMs,
      @Nullable Percentiles payeeLatencyMs) {}

  /**
   * One stage of the final payments, as the client timed it or {@code Server-Timing} names it.
   *
   * @param count the payments that have it, and that its percentiles cover
   * @param meanMs over all payments, so that the stages' means add up to the payers' mean latency
   * @param slowestMeanMs the same, over the 1% with the longest payer latency
   */
  public record Stage(
      String name, long count, double p50Ms, double p99Ms, double meanMs, double slowestMeanMs) {}

  /**
   * The payments around a surge or a flood of reads.
   *
   * @param admittedBeforeMs like {@code admittedLatencyMs}, before the overload
   * @param admittedLatencyMs of the final payments that were due during it. With wallets, it runs
   *     from the request that was admitted to the payer's verified receipt
   * @param recoverySeconds null if the latency is not normal again by the end of the run
   */
  public record Overload(
      double goodputPerSecond,
      @Nullable Percentiles admittedBeforeMs,
      @Nullable Percentiles admittedLatencyMs,
      @Nullable Double recoverySeconds) {}

  /** The reads of a flood. One that was not served counts as its 5 s timeout. */
  public record HistoryReads(long offered, long served, long requests, Percentiles latencyMs) {}

  /** The latencies of a launch day's three kinds of payments. */
  public record Launch(
      @Nullable Percentiles usualLatencyMs,
      @Nullable Percentiles firstPaymentLatencyMs,
      @Nullable Percentiles topUpLatencyMs) {}

  /** The latencies of the payments from a zone's channels, and of those to them. */
  public record Zone(int zone, Percentiles sentLatencyMs, Percentiles receivedLatencyMs) {}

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
      @Nullable Double historyRate,
      @Nullable Double launchRate,
      @Nullable Double skew,
      double seconds,
      double warmupSeconds,
      long shopperInitialBalance,
      long seed,
      long keySeed,
      String clients,
      int gateways,
      String api,
      boolean backoff,
      int shardCount) {
    /** Returns whether the middle half of the measured interval has a surge or a flood. */
    boolean hasOverload() {
      return surgeRate != null || historyRate != null;
    }
  }

  /** The audit proofs that were requested, once a second. Ages are those of the cuts. */
  public record Audit(
      int requested, int verified, Percentiles latencyMs, long maxAgeBlocks, long maxAgeMs) {}

  /**
   * The processes of one role.
   *
   * @param omittedProcesses those that restarted or did not serve their metrics. No other figure
   *     includes them
   * @param maxCpuCores of the busiest process
   * @param peakRssMib of the largest process; null if the operating system does not report it
   * @param diskBytesPerPayment the growth of their data directories; null, like the next, on other
   *     machines
   */
  public record RoleUsage(
      int processes,
      int omittedProcesses,
      double cpuUsPerPayment,
      double cpuCores,
      double maxCpuCores,
      @Nullable Long peakRssMib,
      @Nullable Double diskBytesPerPayment,
      @Nullable Double diskWriteBytesPerPayment) {}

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
      double cpuSeconds,
      double cpuCores,
      double cpuUsPerPayment,
      @Nullable Long peakRssMib,
      Percentiles latenessMs,
      long requests,
      long resubmissions,
      Map<String, Long> retryCauses,
      long streamReconnections,
      double fundingSeconds) {}

  /** The payments that became final in one second, and the latency of those scheduled in it. */
  public record Second(
      int second, @JsonProperty("final") long finalCount, double p50Ms, double p99Ms) {}

  /**
   * The payments that were scheduled in one minute.
   *
   * @param rssMib by role, the resident memory of the largest process at the minute's end
   */
  public record Minute(int minute, Percentiles latencyMs, Map<String, Long> rssMib) {}

  /** One shard's part of the totals, in a form that can be added, and the id of its run. */
  public record ShardState(int shard, String runId, Tally.Encoded tally) {}

  /** Everything in a report that does not come from the {@link Tally}. */
  record Details(
      Settings settings,
      double signatureVerifyUs,
      List<String> violations,
      List<String> faults,
      @Nullable Audit audit,
      @Nullable Map<String, RoleUsage> servers,
      List<Map<String, Long>> rssMibByMinute,
      List<Generator> generators,
      long startedAtMillis,
      @Nullable ShardState shardState) {}

  static BenchReport of(Tally tally, Details details) {
    Map<String, RoleUsage> servers = details.servers;
    Percentiles hotLatency = tally.computeLatency(Tally.Series.HOT);
    double generatorSeconds = details.generators.stream().mapToDouble(Generator::cpuSeconds).sum();
    double seconds = Math.max(details.settings.seconds, tally.getLastFinalNanos() / 1e9);
    return new BenchReport(
        tally.countOffered(),
        tally.getCount(PaymentResult.Status.FINAL),
        tally.getCount(PaymentResult.Status.ABANDONED),
        tally.getCount(PaymentResult.Status.UNKNOWN),
        seconds == 0 ? 0 : round(tally.getCount(PaymentResult.Status.FINAL) / seconds),
        tally.computeLatency(),
        tally.computeLatency(Tally.Series.PAYER),
        tally.computeLatency(Tally.Series.PAYEE),
        tally.computeLatency(Tally.Series.BALANCE_READ),
        tally.computeLatency(Tally.Series.HISTORY_READ),
        hotLatency == null
            ? null
            : new HotMerchant(
                hotLatency,
                tally.computeLatency(Tally.Series.HOT_PAYER),
                tally.computeLatency(Tally.Series.HOT_PAYEE)),
        tally.stages.summarize(),
        details.settings.hasOverload() ? summarizeOverload(tally, details.settings.seconds) : null,
        summarizeFlood(tally),
        details.settings.launchRate == null
            ? null
            : new Launch(
                tally.computeLatency(Tally.Series.USUAL),
                tally.computeLatency(Tally.Series.FIRST_PAYMENT),
                tally.computeLatency(Tally.Series.TOP_UP)),
        sumRoles(servers, RoleUsage::cpuUsPerPayment),
        round(generatorSeconds * 1e6 / Math.max(1, tally.getCount(PaymentResult.Status.FINAL))),
        sumRoles(servers, RoleUsage::diskWriteBytesPerPayment),
        details.signatureVerifyUs,
        round(tally.getLongestStallNanos() / 1e6),
        details.violations,
        tally.getMissCount(),
        tally.getReasons(),
        details.faults,
        details.startedAtMillis,
        details.settings,
        details.audit,
        servers,
        sumRoles(servers, RoleUsage::diskBytesPerPayment),
        details.generators,
        tally.computeZones(),
        tally.computeTimeline(),
        tally.computeMinutes(details.settings.seconds, details.rssMibByMinute),
        details.shardState);
  }

  private static Overload summarizeOverload(Tally tally, double seconds) {
    List<Second> timeline = tally.computeTimeline();
    return new Overload(
        Recovery.computeGoodput(timeline, seconds),
        tally.computeLatency(Tally.Series.ADMITTED_BEFORE),
        tally.computeLatency(Tally.Series.ADMITTED_DURING),
        Recovery.computeRecoverySeconds(timeline, seconds));
  }

  private static @Nullable HistoryReads summarizeFlood(Tally tally) {
    Percentiles latency = tally.computeLatency(Tally.Series.FLOOD_READ);
    return latency == null
        ? null
        : new HistoryReads(
            tally.getCount(Tally.Counter.FLOOD_READS),
            tally.getCount(Tally.Counter.FLOOD_PAGES),
            tally.getCount(Tally.Counter.FLOOD_REQUESTS),
            latency);
  }

  private static @Nullable Double sumRoles(
      @Nullable Map<String, RoleUsage> servers, Function<RoleUsage, @Nullable Double> figure) {
    return servers == null
        ? null
        : servers.values().stream()
            .map(figure)
            .filter(Objects::nonNull)
            .reduce(Double::sum)
            .map(BenchReport::round)
            .orElse(null);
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
