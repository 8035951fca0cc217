package io.nereid.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.cluster.deploy.Placement;
import io.nereid.node.config.NodeDirectory;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.tls.CertificateAuthority;
import io.nereid.runtime.tls.Pem;
import io.nereid.runtime.tls.TlsCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.node.ObjectNode;

/** A real gateway as standard HTTPS clients see it. */
@Timeout(180)
class GatewayIT {
  private static final NodeId GATEWAY = NodeId.ofGateway(0);
  private static final String PUBLIC_HOST = "pay.example.com";
  private static final int CLIENT_RATE = 5;
  private static final CertificateAuthority PUBLIC_AUTHORITY =
      CertificateAuthority.generate(Instant.now());

  private static LocalCluster cluster;
  private static NodeDirectory config;
  private static URI url;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    ClusterOptions options = ClusterOptions.ofZones(1).withGateways(1).withTls(true);
    ObjectNode spec = Json.MAPPER.valueToTree(options.createSpec());
    spec.put("public_url", "https://" + PUBLIC_HOST);
    Deployment deployment =
        Deployment.create(
            directory,
            Json.MAPPER.treeToValue(spec, NetworkSpec.class),
            Placement.Isolation.SHARED_HOST);
    config = deployment.getNodeDirectory(GATEWAY);
    ObjectNode settings = Json.MAPPER.valueToTree(config.readSettings());
    settings.putObject("gateway").put("client_requests_per_second", CLIENT_RATE);
    JsonFiles.write(config.path().resolve("node.json"), settings);
    cluster = LocalCluster.start(directory, options);
    url = URI.create(cluster.getNode(GATEWAY).url());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void completesTheSampleVisitsOfItsWarmUp() throws Exception {
    Path log = Path.of(cluster.getNode(GATEWAY).log());
    while (!Files.readString(log).contains("Warmed up")) {
      Thread.sleep(100);
    }

    assertThat(Files.readString(log))
        .containsPattern(": [1-9]\\d* sample visits succeeded and 0 failed");
  }

  @Test
  void servesMoreStreamsThanABrowserHasConnectionsOverHttp2() throws Exception {
    SigningKey key = SigningKey.generate(new SplittableRandom(1));
    Address channel = new Address(0, key.getPublicKey());
    Hash networkId = cluster.getClientConfig().genesis().computeNetworkId();
    var scope =
        new ReadAuthorization.Request(networkId, channel, System.currentTimeMillis() + 170_000);
    HttpRequest.Builder read =
        HttpRequest.newBuilder()
            .header("authorization", ReadAuthorization.sign(scope, key, null).toHeader());
    HttpClient client = createClient(HttpClient.Version.HTTP_2);

    for (int i = 0; i < 10; i++) {
      HttpResponse<InputStream> stream =
          client.send(
              read.uri(url.resolve("/v1/channels/" + channel + "/credits/stream")).build(),
              HttpResponse.BodyHandlers.ofInputStream());
      assertThat(stream.statusCode()).isEqualTo(200);
      assertThat(stream.version()).isEqualTo(HttpClient.Version.HTTP_2);
      assertThat(stream.headers().firstValue("x-accel-buffering")).hasValue("no");
    }
    HttpResponse<byte[]> view = send(client, read.uri(url.resolve("/v1/channels/" + channel)));
    HttpResponse<byte[]> invalid =
        send(client, createRequest("/v1/transfers").POST(HttpRequest.BodyPublishers.ofString("{")));

    assertThat(Json.decode(view.body(), ChannelView.class).channel()).isEqualTo(channel);
    assertThat(Json.decode(invalid.body(), ApiError.class).code()).isEqualTo(ErrorCode.MALFORMED);
    client.shutdownNow();
  }

  @ParameterizedTest
  @EnumSource(
      value = HttpClient.Version.class,
      names = {"HTTP_1_1", "HTTP_2"})
  void answersHeadWithTheHeadersOfGet(HttpClient.Version version) throws Exception {
    try (HttpClient client = createClient(version)) {
      HttpResponse<byte[]> head = send(client, createRequest("/v1/genesis").HEAD());
      HttpResponse<byte[]> get = send(client, createRequest("/v1/genesis"));

      assertThat(head.version()).isEqualTo(version);
      assertThat(head.body()).isEmpty();
      assertThat(head.headers().firstValueAsLong("content-length")).hasValue(get.body().length);
      assertThat(head.headers().firstValue("cache-control")).hasValue("no-store");
      assertThat(head.headers().firstValue("date")).get().asString().endsWith(" GMT");
    }
  }

  @Test
  void limitsTheClientThatAProxyNamesAndNoOther() throws Exception {
    try (HttpClient client = createClient(HttpClient.Version.HTTP_1_1)) {
      int requestCount = 0;
      // The first address is the client's own claim, and changes each time.
      while (getStatusFor(client, "198.51.100." + requestCount % 200 + ", 192.0.2.1") == 200) {
        assertThat(++requestCount).isLessThan(1_000);
      }

      assertThat(requestCount).isGreaterThanOrEqualTo(CLIENT_RATE);
      assertThat(getStatusFor(client, "192.0.2.2")).isEqualTo(200);
      assertThat(send(client, createRequest("/metrics")).statusCode()).isEqualTo(200);
      assertThat(
              send(client, createRequest("/metrics").header("x-forwarded-for", "192.0.2.3"))
                  .statusCode())
          .isEqualTo(404);
    }
  }

  @Test
  void servesARenewedPublicCertificateToItsNameOnly() throws Exception {
    for (int renewal = 0; renewal < 2; renewal++) {
      TlsCredentials issued = installPublicCertificate(Instant.now());

      while (!connect(createTls(), PUBLIC_HOST)
          .getPeerCertificates()[0]
          .equals(issued.certificate())) {
        Thread.sleep(100);
      }
    }

    assertThat(connect(createTls(), "other.example.com").getPeerCertificates()[0])
        .isEqualTo(config.readCredentials(cluster.getClientConfig()).certificate());
  }

  @Test
  void isNotReadyWhileItsPublicCertificateIsExpired() throws Exception {
    try (HttpClient client = HttpClient.newBuilder().sslContext(createTls()).build()) {
      installPublicCertificate(Instant.now().minus(Duration.ofDays(2)));
      try {
        assertThat(waitForReadiness(client, 503)).contains("public.crt expired");
      } finally {
        installPublicCertificate(Instant.now());
        waitForReadiness(client, 200);
      }
    }
  }

  /** Returns the body of the first answer with {@code status}. */
  private static String waitForReadiness(HttpClient client, int status) throws Exception {
    HttpResponse<byte[]> response = send(client, createRequest("/v1/ready"));
    for (int attempt = 0; attempt < 600 && response.statusCode() != status; attempt++) {
      Thread.sleep(100);
      response = send(client, createRequest("/v1/ready"));
    }
    assertThat(response.statusCode()).isEqualTo(status);
    return new String(response.body(), StandardCharsets.UTF_8);
  }

  private static TlsCredentials installPublicCertificate(Instant issuedAt) throws Exception {
    TlsCredentials issued =
        PUBLIC_AUTHORITY.issue(GATEWAY, List.of(PUBLIC_HOST), issuedAt, Duration.ofDays(1));
    SecretFiles.write(
        config.path().resolve("public.key"),
        Pem.encode(issued.key()).getBytes(StandardCharsets.UTF_8));
    Files.writeString(config.path().resolve("public.crt"), Pem.encode(issued.certificate()));
    return issued;
  }

  @Test
  void resumesASession() throws Exception {
    SSLContext tls = createTls();
    SSLSession first = connect(tls, "gateway.example.com");
    Thread.sleep(10);

    assertThat(connect(tls, "gateway.example.com").getCreationTime())
        .isEqualTo(first.getCreationTime());
    assertThat(connect(createTls(), "gateway.example.com").getCreationTime())
        .isGreaterThan(first.getCreationTime());
  }

  @Test
  void answersAnOpenRequestBeforeItExitsAtSigterm() throws Exception {
    // The gateway waits 500 ms for the ledger before it answers with its status.
    cluster.pause(NodeId.LEDGER);
    try (SSLSocket socket =
        (SSLSocket) createTls().getSocketFactory().createSocket(url.getHost(), url.getPort())) {
      socket
          .getOutputStream()
          .write("GET /v1/status HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));

      cluster.stop(GATEWAY);

      assertThat(socket.getInputStream().readAllBytes()).asString().startsWith("HTTP/1.1 200");
    } finally {
      cluster.resume(NodeId.LEDGER);
      cluster.restart(GATEWAY);
      cluster.waitUntilReady();
    }
  }

  private static int getStatusFor(HttpClient client, String forwardedFor) throws Exception {
    return send(client, createRequest("/v1/time").header("x-forwarded-for", forwardedFor))
        .statusCode();
  }

  private static HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(url.resolve(path));
  }

  private static HttpResponse<byte[]> send(HttpClient client, HttpRequest.Builder request)
      throws Exception {
    return client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
  }

  private static HttpClient createClient(HttpClient.Version version) throws Exception {
    return HttpClient.newBuilder().version(version).sslContext(createTls()).build();
  }

  /** Makes one request on loopback, with {@code serverName} in the handshake. */
  private static SSLSession connect(SSLContext tls, String serverName) throws IOException {
    try (SSLSocket socket =
        (SSLSocket) tls.getSocketFactory().createSocket(url.getHost(), url.getPort())) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setServerNames(List.of(new SNIHostName(serverName)));
      socket.setSSLParameters(parameters);
      socket
          .getOutputStream()
          .write(
              "GET /v1/time HTTP/1.1\r\nconnection: close\r\n\r\n"
                  .getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
      return socket.getSession();
    }
  }

  private static SSLContext createTls() throws Exception {
    KeyStore authorities = KeyStore.getInstance("PKCS12");
    authorities.load(null, null);
    authorities.setCertificateEntry(
        "network", Pem.parseCertificate(cluster.getClientConfig().caCertificate()));
    authorities.setCertificateEntry("public", PUBLIC_AUTHORITY.getCertificate());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(authorities);
    SSLContext tls = SSLContext.getInstance("TLSv1.3");
    tls.init(null, trust.getTrustManagers(), null);
    return tls;
  }
}
