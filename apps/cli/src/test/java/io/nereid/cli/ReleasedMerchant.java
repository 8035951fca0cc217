package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.merchant.store.Database;
import io.nereid.protocol.codec.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A process of {@code nereid merchant serve}, on a database of a {@link ReleasedNetwork}. */
final class ReleasedMerchant implements AutoCloseable {
  private final JsonNode expected;
  private final Process process;
  private final String url;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Without {@code databaseUrl}, it uses the SQLite database in the wallet. */
  ReleasedMerchant(ReleasedNetwork network, String name, @Nullable String databaseUrl)
      throws IOException {
    expected = network.expected().at("/merchants/" + name);
    // The fixture's events are older than the default retention.
    List<String> options =
        new ArrayList<>(List.of("--json", "--port=0", "--event-retention=36500d"));
    if (databaseUrl != null) {
      options.add("--database=" + databaseUrl);
    }
    process = network.startProcess("merchant serve", name, options);
    JsonNode started = Json.MAPPER.readTree(String.valueOf(process.inputReader().readLine()));
    assertThat(started.has("url")).as(Files.readString(network.getLogFile(name))).isTrue();
    url = started.get("url").asString();
  }

  /** Loads the output of {@code pg_dump --inserts}, without the commands that only psql knows. */
  static void loadDump(Path dumpFile, String databaseUrl) throws IOException {
    String script = Files.readString(dumpFile).replaceAll("(?m)^(\\\\|SELECT ).*$", "");
    try (Database database = new Database(databaseUrl)) {
      database.call(sql -> sql.update(script));
    }
  }

  /** Repeats the release's requests, and compares the answers to its reads. */
  void assertIntact() {
    for (JsonNode request : expected.get("requests")) {
      callApi(request.get("path").asString(), request.get("body"));
    }
    assertThat(expected.get("answers").properties())
        .isNotEmpty()
        .allSatisfy(answer -> assertContains(callApi(answer.getKey(), null), answer.getValue()));
  }

  long getLastEventSequence() {
    JsonNode events = expected.at("/answers/events/events");
    return events.get(events.size() - 1).get("sequence").asLong();
  }

  /** Repeats the request after a 503. Without {@code body}, it is a read. */
  JsonNode callApi(String path, @Nullable JsonNode body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + "/v1/" + path))
            .header("authorization", "Bearer " + expected.get("key").asString())
            .header("idempotency-key", "first");
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofString(body.toString()));
    }
    HttpResponse<String> response =
        MerchantFixture.waitUntil(
            () -> http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join(),
            answer -> answer.statusCode() != 503);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body());
  }

  /** A later build may add fields to an object. */
  private static void assertContains(JsonNode actual, JsonNode released) {
    if (released.isObject()) {
      released.forEachEntry((name, value) -> assertContains(actual.path(name), value));
    } else if (released.isArray()) {
      assertThat(actual).hasSameSizeAs(released);
      for (int i = 0; i < released.size(); i++) {
        assertContains(actual.get(i), released.get(i));
      }
    } else {
      assertThat(actual.toString()).isEqualTo(released.toString());
    }
  }

  @Override
  public void close() {
    http.close();
    process.destroyForcibly().onExit().join();
  }
}
