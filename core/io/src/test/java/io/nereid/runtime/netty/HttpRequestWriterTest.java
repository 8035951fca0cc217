package io.nereid.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.http.HttpRequest;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HttpRequestWriterTest {
  @Test
  void escapesTheTargetAndGeneratesTheFramingHeaders() {
    assertThat(encodeHead("POST", "/a b\r\n", Map.of("Content-Length", "9", "x", "y z")))
        .isEqualTo(
            "POST /base/a%20b%0D%0A?k=%0A HTTP/1.1\r\nhost: node.invalid:1\r\nx: y z\r\n"
                + "content-length: 0\r\n\r\n");
  }

  @Test
  void rejectsATextThatWouldEndItsField() {
    assertThatIllegalArgumentException().isThrownBy(() -> encodeHead("GET /", "/", Map.of()));
    Map.of("x", "y\r\nz: 1", "x\r\nz", "1", HttpRequest.ENCODED_TARGET, "/ HTTP/1.1\r\nz: 1")
        .forEach(
            (name, value) ->
                assertThatIllegalArgumentException()
                    .isThrownBy(() -> encodeHead("GET", "/", Map.of(name, value))));
  }

  private static String encodeHead(String method, String path, Map<String, String> headers) {
    HttpRequest request = new HttpRequest(method, path, Map.of("k", "\n"), headers, Bytes.EMPTY);
    return new String(
        HttpRequestWriter.encodeHead(URI.create("https://node.invalid:1/base"), request),
        StandardCharsets.ISO_8859_1);
  }
}
