package io.nereid.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.nereid.protocol.codec.Json;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Keeps the alert rules, the dashboard and their docs consistent with the nodes' metrics. */
@Timeout(300)
class MonitoringIT {
  private static final Path PROMETHEUS_DIRECTORY = Path.of("../../deploy/prometheus");
  private static final Path ALERTS = PROMETHEUS_DIRECTORY.resolve("alerts.yml");
  private static final Path RUNBOOKS = Path.of("../../docs/runbooks.md");
  private static final String METRIC_NAME = "\\b((?:nereid|process)_[a-z_]+)";

  @Test
  void nodesExportEveryMetricThatIsNamed(@TempDir Path directory) throws IOException {
    StringBuilder exported = new StringBuilder();
    try (LocalCluster cluster =
        LocalCluster.start(
            directory,
            ClusterOptions.ofZones(1).withGateways(1).withBlockInterval(Duration.ofMillis(200)))) {
      JsonNode groups = Json.MAPPER.readTree(directory.resolve("prometheus-targets.json"));
      assertThat(groups).hasSameSizeAs(cluster.listNodes());
      for (JsonNode group : groups) {
        String url =
            group.at("/labels/__scheme__").asString() + "://" + group.at("/targets/0").asString();
        assertThat(fetchText(url + "/v1/health")).contains(group.at("/labels/instance").toString());
        exported.append(fetchText(url + "/metrics"));
      }
    }
    Set<String> exportedNames = new TreeSet<>(findMatches(METRIC_NAME, exported.toString()));
    if (!Files.exists(Path.of("/proc/self/status"))) {
      exportedNames.add("process_resident_memory_bytes");
    }
    for (Path file :
        List.of(
            ALERTS,
            RUNBOOKS,
            Path.of("../../deploy/grafana/nereid.json"),
            Path.of("../../docs/monitoring.md"))) {
      assertThat(findMatches(METRIC_NAME, Files.readString(file)))
          .as(file.toString())
          .isNotEmpty()
          .isSubsetOf(exportedNames);
    }
  }

  @Test
  void everyAlertHasARunbookAndARuleTest() throws IOException {
    List<String> alerts = findMatches("- alert: (\\w+)", Files.readString(ALERTS));

    assertThat(findMatches("\n### (\\w+)\n", Files.readString(RUNBOOKS)))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(alerts);
    assertThat(
            findMatches(
                "alertname=\"(\\w+)",
                Files.readString(PROMETHEUS_DIRECTORY.resolve("alerts.test.yml"))))
        .containsExactlyInAnyOrderElementsOf(alerts);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "check config --syntax-only prometheus.yml",
        "check rules alerts.yml",
        "test rules alerts.test.yml"
      })
  void promtoolAcceptsTheFiles(String arguments) throws IOException, InterruptedException {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "promtool"))),
        "promtool is not on PATH");
    Process process =
        new ProcessBuilder(("promtool " + arguments).split(" "))
            .directory(PROMETHEUS_DIRECTORY.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  private static List<String> findMatches(String regex, String text) {
    return Pattern.compile(regex)
        .matcher(text)
        .results()
        .map(match -> match.group(1))
        .distinct()
        .toList();
  }

  private static String fetchText(String url) throws IOException {
    try (var in = URI.create(url).toURL().openStream()) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
