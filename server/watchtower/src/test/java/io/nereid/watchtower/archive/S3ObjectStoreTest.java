package io.nereid.watchtower.archive;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.nereid.runtime.disk.CorruptDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class S3ObjectStoreTest {
  @ParameterizedTest
  @CsvSource({
    "<Error><Code>NoSuchKey</Code></Error>, true",
    "<Error><Code>NoSuchBucket</Code></Error>, false",
    "<html>no route</html>, false"
  })
  void status404IsDamageOnlyForAMissingKey(String body, boolean isDamage) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(404, body.length());
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
          }
        });
    server.start();
    try {
      String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
      ObjectStore store =
          new S3ObjectStore(new S3ObjectStore.Settings(endpoint, "test", "history", "a", "b"));

      assertThatThrownBy(() -> store.readRange("a/1.pack", 0, 1))
          .isExactlyInstanceOf(isDamage ? CorruptDataException.class : UncheckedIOException.class);
    } finally {
      server.stop(0);
    }
  }
}
