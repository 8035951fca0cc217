package io.nereid.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cli.CommandResult;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.testkit.load.Workload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

@SuppressWarnings("NullAway.Init") // JUnit injects the directory.
class BenchCommandIT {
  @TempDir Path directory;

  @Test
  void losesNoPaymentWhenTheLeaderIsKilled() throws IOException {
    JsonNode report =
        runCommand(
                "bench --json --zones 2 --shoppers 200 --merchants 10 --rate 100 --hot-rate 30"
                    + " --hot-send-rate 10 --seconds 6 --fault kill-leader --balances DIR/balances.csv")
            .readJson(0);

    assertThat(report.get("faults").get(0).asString()).startsWith("kill-leader zone-0-");
    assertThat(report.get("violations")).isEmpty();
    assertThat(report.get("unknown").longValue()).isZero();
    assertThat(report.get("final").longValue()).isPositive();
    // While the zone has no leader, its peer may refuse payments to it.
    assertThat(report.get("reasons").propertyNames()).isSubsetOf("link_down");
    assertThat(report.get("server_cpu_us_per_payment").doubleValue()).isPositive();
    assertThat(report.at("/audit/verified").intValue()).isPositive();
    assertThat(
            Files.readAllLines(directory.resolve("balances.csv")).stream()
                .skip(1)
                .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(',') + 1)))
                .sum())
        .isEqualTo(210 * Workload.DEFAULT_BALANCE);
  }

  @Test
  void measuresWalletsUntilBothSidesHaveVerified() {
    JsonNode report =
        runCommand(
                "bench --json --clients wallets --zones 2 --shoppers 200 --merchants 20 --rate 20 --seconds 4")
            .readJson(0);

    assertThat(report.get("violations")).isEmpty();
    assertThat(report.get("reasons")).isEmpty();
    assertThat(report.get("final").longValue())
        .isPositive()
        .isEqualTo(report.get("offered").longValue());
    double payerMillis = report.at("/payer_latency_ms/max").doubleValue();
    double payeeMillis = report.at("/payee_latency_ms/max").doubleValue();
    assertThat(Math.min(payerMillis, payeeMillis)).isPositive();
    assertThat(report.at("/latency_ms/max").doubleValue())
        .isEqualTo(Math.max(payerMillis, payeeMillis));
  }

  @Test
  void runsALaunchDayAndThenASurgeWithAFloodOfReads() throws IOException {
    ClusterOptions options =
        ClusterOptions.ofZones(2).withBlockInterval(Duration.ofMillis(200)).withGateways(1);
    try (LocalCluster _ = LocalCluster.start(directory.resolve("cluster"), options)) {
      String command =
          "bench --json --cluster DIR/cluster/cluster.json --clients wallets --shoppers 200"
              + " --merchants 10 --rate 10 --seconds 4 --warmup-seconds 2";
      JsonNode launch = runCommand(command + " --launch-rate 10").readJson(0);
      assertThat(launch.get("reasons")).isEmpty();
      assertThat(launch.at("/launch/first_payment_latency_ms/p50").doubleValue()).isPositive();
      assertThat(launch.at("/launch/top_up_latency_ms/p50").doubleValue()).isPositive();
      assertThat(runCommand(command + " --launch-rate 10").err()).contains("give another --seed");

      JsonNode surge = runCommand(command + " --surge-rate 30 --history-rate 20").readJson(0);
      assertThat(surge.at("/overload/goodput_per_second").doubleValue()).isPositive();
      assertThat(surge.at("/overload/admitted_latency_ms/p99").doubleValue()).isPositive();
      assertThat(surge.at("/history_flood/served").longValue()).isPositive();
    }
  }

  @Test
  void replaysATraceAndThenMergesShardsOnOneCluster() throws IOException {
    Files.writeString(
        directory.resolve("trace.csv"),
        "offset_us,sender,recipient,amount\n0,0,1,600000\n1,1,2,1600000\n2,1,0,1\n3,2,1,5\n");
    ClusterOptions options = ClusterOptions.ofZones(1).withBlockInterval(Duration.ofMillis(200));
    try (LocalCluster _ = LocalCluster.start(directory.resolve("cluster"), options)) {
      runCommand(
              "bench --json --cluster DIR/cluster/cluster.json --shoppers 2 --merchants 1 --trace"
                  + " DIR/trace.csv --results DIR/results.csv --balances DIR/balances.csv")
          .readJson(0);
      assertThat(Files.readString(directory.resolve("results.csv")))
          .matches(
              "row,outcome,latency_us\n0,final,\\d+\n1,final,\\d+\n2,abandoned,\\d+\n3,final,\\d+\n");
      assertThat(directory.resolve("balances.csv"))
          .hasContent("account,balance\n0,400000\n1,5\n2,2599995\n");

      String target =
          " --json --client DIR/cluster/client.json --treasury-key DIR/cluster/operator/treasury.key";
      String shardCommand =
          "bench --clients wallets --shoppers 50 --merchants 5 --rate 30 --seconds 2 --key-seed 1"
              + " --seed 2 --keep-balances --coordinator 127.0.0.1:"
              + findFreePort()
              + target;
      CompletableFuture<CommandResult> firstShard =
          CompletableFuture.supplyAsync(
              () -> runCommand(shardCommand + " --shard 0/2 --report DIR/0.json"));
      long offered =
          runCommand(shardCommand + " --shard 1/2 --report DIR/1.json")
                  .readJson(0)
                  .get("offered")
                  .longValue()
              + firstShard.join().readJson(0).get("offered").longValue();

      JsonNode merged = runCommand("bench merge --json DIR/0.json DIR/1.json").readJson(0);
      assertThat(merged.get("final").longValue()).isPositive().isEqualTo(offered);
      assertThat(merged.get("violations")).isEmpty();
      assertThat(merged.get("reasons")).isEmpty();
      assertThat(merged.at("/hot_merchant/payee_latency_ms/p50").doubleValue()).isPositive();
      assertThat(merged.at("/servers/zone/cpu_us_per_payment").doubleValue()).isPositive();
      assertThat(merged.get("stages").findValuesAsString("name")).contains("commit", "network");
      assertThat(runCommand("bench merge DIR/1.json").err()).contains("shards [0] are missing");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "bench --fault flood,                    --fault is 'flood'",
    "bench --rate 0,                         rate is 0.0",
    "bench --launch-rate 5,                  --launch-rate needs --clients wallets",
    "bench --history-rate 0,                 history-rate is 0.0",
    "bench --shard 0/2,                      --shard needs",
    "bench --trace t.csv --warmup-seconds 1, --trace has no warm-up",
    "bench --report DIR/absent/report.json,  in a writable directory"
  })
  void rejectsBadOptionsBeforeItStartsACluster(String commandLine, String expectedMessage) {
    CommandResult result = runCommand(commandLine);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.err()).startsWith("error: ").contains(expectedMessage);
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  private CommandResult runCommand(String commandLine) {
    String[] arguments =
        Stream.of(commandLine.split(" "))
            .map(argument -> argument.replace("DIR", directory.toString()))
            .toArray(String[]::new);
    return CommandResult.runCommand(arguments);
  }
}
