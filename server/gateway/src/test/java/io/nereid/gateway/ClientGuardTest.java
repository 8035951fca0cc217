package io.nereid.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.simulator.Simulation;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientGuardTest {
  private static final int LIMIT = 10;

  private final EventLoop loop = new Simulation(1).addClient("clock", _ -> {}).getLoop();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          203.0.113.7 |                                  | 203.0.113.7
          203.0.113.7 | 198.51.100.1                     | 203.0.113.7
          10.1.2.3    | 203.0.113.7:51234                | 203.0.113.7
          127.0.0.1   | [2001:db8::7]:51234              | 2001:db8::8
          127.0.0.1   | [2001:db8::7]                    | 2001:db8::7
          fd00::1     | 2001:db8::7                      | 2001:db8::7
          10.1.2.3    | forged, 203.0.113.7, 10.1.0.9:80 | 203.0.113.7
          """)
  void limitsTheClientBehindTheTrustedProxies(
      String peer, @Nullable String forwardedFor, String client) {
    ClientGuard guard = createGuard(null, false);
    for (int count = 0; count < LIMIT; count++) {
      assertThat(getStatus(guard, peer, forwardedFor, "/v1/time")).isEqualTo(200);
    }

    assertThat(getStatus(guard, client, null, "/v1/time")).isEqualTo(429);
    assertThat(getStatus(guard, client, null, "/v1/ready")).isEqualTo(200);
    assertThat(getStatus(guard, "198.51.100.1", null, "/v1/time")).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # peer, X-Forwarded-For, metrics_clients, whether there is a load balancer, status
          127.0.0.1,   ,            ,              true,  200
          192.168.0.5, ,            ,              false, 200
          fd12::5,     ,            ,              false, 200
          203.0.113.7, ,            ,              false, 404
          192.168.0.5, ,            ,              true,  404
          192.168.0.5, 203.0.113.7, ,              false, 404
          10.1.2.3,    203.0.113.7, ,              false, 404
          127.0.0.1,   203.0.113.7, ,              false, 404
          192.168.0.5, ,            192.168.0.0/24, true,  200
          192.168.1.5, ,            192.168.0.0/24, false, 404
          """)
  void servesMetricsOnlyToKnownClients(
      String peer,
      @Nullable String forwardedFor,
      @Nullable String range,
      boolean hasLoadBalancer,
      int status) {
    AddressRanges clients =
        range == null ? null : AddressRanges.parse("metrics_clients", List.of(range));

    assertThat(getStatus(createGuard(clients, hasLoadBalancer), peer, forwardedFor, "/metrics"))
        .isEqualTo(status);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "example.com", "203.0.113.7,", ",10.1.0.1"})
  void refusesATrustedProxysEntryThatIsNoAddress(String forwardedFor) {
    assertThatThrownBy(() -> getStatus(createGuard(null, false), "10.1.2.3", forwardedFor, "/"))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("X-Forwarded-For");
  }

  @ParameterizedTest
  @ValueSource(strings = {"proxy.example.com", "10.0.0.0/33", "10.0.0.0/x", "::1/129"})
  void namesTheSettingAndTheRangeThatIsMalformed(String range) {
    assertThatThrownBy(() -> AddressRanges.parse("trusted_proxies", List.of(range)))
        .hasMessageContaining("trusted_proxies has '" + range + "'");
  }

  private ClientGuard createGuard(@Nullable AddressRanges metricsClients, boolean hasLoadBalancer) {
    AddressRanges proxies =
        AddressRanges.parse("trusted_proxies", List.of("10.1.0.0/16", "fd00::1"));
    return new ClientGuard(
        loop,
        new GatewayOptions(LIMIT, LIMIT, proxies, AddressRanges.NONE, metricsClients),
        hasLoadBalancer);
  }

  private static int getStatus(
      ClientGuard guard, String peer, @Nullable String forwardedFor, String path) {
    Map<String, String> headers =
        forwardedFor == null ? Map.of() : Map.of("x-forwarded-for", forwardedFor);
    try {
      guard.admit(
          InetAddress.ofLiteral(peer),
          new HttpRequest("GET", path, Map.of(), headers, Bytes.EMPTY));
      return 200;
    } catch (ApiException e) {
      return e.getError().code().getHttpStatus();
    }
  }
}
