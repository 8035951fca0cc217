package io.nereid.client.merchant;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.security.SecureRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WebhookEndpointTest {
  @ParameterizedTest
  @CsvSource({"1, 1, 1", "16, 1000, 16000", "256, 1000, 32000"})
  void boundsTheEventsInMemory(int concurrency, int batchSize, int expected) {
    WebhookEndpoint endpoint =
        new WebhookEndpoint(
            URI.create("http://127.0.0.1"),
            WebhookSecret.generate(new SecureRandom()),
            concurrency,
            batchSize);

    assertThat(endpoint.computeMaxInFlightCount()).isEqualTo(expected);
  }
}
