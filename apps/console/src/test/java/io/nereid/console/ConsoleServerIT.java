package io.nereid.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The console's routes and guards. The pages are tested in a browser, in {@code web/test}. */
@Timeout(300)
class ConsoleServerIT {
  private static final Address RECIPIENT =
      new Address(0, new SigningKey(new Hash(1, 2, 3, 4)).getPublicKey());
  private static final String ORDER = "{\"address\": \"" + RECIPIENT + "\"}";

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static ConsoleServer readOnly;
  private static ConsoleServer development;

  @BeforeAll
  static void startServers() {
    cluster =
        LocalCluster.start(
            directory, ClusterOptions.ofZones(1).withBlockInterval(Duration.ofMillis(200)));
    readOnly = ConsoleServer.start(cluster.getClientConfig(), 0, null);
    development =
        ConsoleServer.startWithFaucet(cluster.getClientConfig(), 0, cluster.getTreasuryKey(), null);
  }

  @AfterAll
  static void stopServers() {
    development.close();
    readOnly.close();
    cluster.close();
  }

  @Test
  void hasNoFaucetAndNoNodeOriginsWithoutAKey() throws IOException {
    assertThat(sendRequest(readOnly, "POST /api/faucet", "Host: localhost", ORDER))
        .startsWith("HTTP/1.1 404");
    assertThat(sendRequest(readOnly, "GET /api/config", "Host: localhost", ""))
        .contains("\"has_faucet\":false");
    assertThat(sendRequest(readOnly, "GET /", "Host: localhost", ""))
        .contains("script-src 'self';", "connect-src 'self';", "frame-ancestors 'none'");
  }

  @ParameterizedTest
  @CsvSource({
    "localhost:80, http://localhost:80, 200, '\"amount\":\"10000\"'",
    "localhost:80, http://localhost:81, 401, Origin header",
    "localhost:80, https://shop.example, 401, Origin header",
    "localhost:80, null, 401, Origin header",
    "shop.example, http://shop.example, 401, Host header",
    "localhost.shop.example, http://localhost.shop.example, 401, Host header"
  })
  void servesTheFaucetToItsOwnOriginOnly(
      String host, String origin, int expectedStatus, String expectedText) throws IOException {
    assertThat(
            sendRequest(
                development, "POST /api/faucet", "Host: " + host + "\r\nOrigin: " + origin, ORDER))
        .startsWith("HTTP/1.1 " + expectedStatus)
        .contains(expectedText);
  }

  @Test
  void namesTheInvalidField() throws IOException {
    String ledgerAccount =
        "{\"address\": \"" + new Address(Address.LEDGER_ZONE, RECIPIENT.key()) + "\"}";
    assertThat(sendRequest(development, "POST /api/faucet", "Host: localhost", ledgerAccount))
        .startsWith("HTTP/1.1 400")
        .contains("the zone of address");
    assertThat(sendRequest(readOnly, "GET /api/zones/1/exits", "Host: localhost", ""))
        .startsWith("HTTP/1.1 400")
        .contains("zone");
    assertThat(sendRequest(readOnly, "GET /api/zones/0/exits?limit=0", "Host: localhost", ""))
        .startsWith("HTTP/1.1 400")
        .contains("limit");
  }

  /** Uses a socket, since HTTP clients choose the Host header themselves. */
  private static String sendRequest(
      ConsoleServer server, String requestLine, String headers, String body) throws IOException {
    URI url = URI.create(server.getUrl());
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      String request =
          "%s HTTP/1.1\r\n%s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(requestLine, headers, body.length(), body);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
