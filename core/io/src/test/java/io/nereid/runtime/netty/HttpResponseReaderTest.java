package io.nereid.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In each response, {@code ~} stands for a line break. */
class HttpResponseReaderTest {
  private static final String CHUNKED = "HTTP/1.1 200 OK~Transfer-Encoding: Chunked~~";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "HTTP/1.1 200 OK~Content-Length: 2~A: 1~a:2 ~~hi | 200{a=1, 2, content-length=2}hi reuse",
        "HTTP/1.1 200~content-length: 0~A: 1~ 2~~ | 200{a=1 2, content-length=0} reuse",
        "HTTP/1.1 100 Continue~A: 1~~HTTP/1.1 204 No Content~~ | 204{} reuse",
        "HTTP/1.1 304 x~Content-Length: 9~~ | 304{content-length=9} reuse",
        "HTTP/1.1 204 x~Connection: x, Close~~ | 204{connection=x, Close} close",
        "HTTP/1.0 204 x~~ | 204{} close",
        "HTTP/1.1 500 x~~oops | 500{}oops until close",
        "HTTP/1.1 200 x~Content-Length: 3~~hi | 200{content-length=3}hi incomplete",
        CHUNKED
            + "2;x=y~hi~A~0123456789~0~T: 1~~ | 200{transfer-encoding=Chunked}hi0123456789 reuse",
        CHUNKED + "2~hi~0~ | 200{transfer-encoding=Chunked}hi incomplete"
      })
  void readsAResponseInPartsOfAnySize(String response, String expected) throws ProtocolException {
    for (int partSize = 1; partSize <= encode(response).length; partSize++) {
      assertThat(readResponse(encode(response), partSize)).isEqualTo(expected);
    }
  }

  @Test
  void closesAConnectionWithBytesAfterTheResponse() throws ProtocolException {
    assertThat(readResponse(encode("HTTP/1.1 204 x~~HTTP/1.1 200 x~~"), 100))
        .isEqualTo("204{} close");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SSH-2.0-OpenSSH~ | status line is invalid: 'SSH-2.0-OpenSSH'",
        "HTTP/1.1 2000 x~ | status line",
        "HTTP/1.1 2x0 x~ | status is invalid: '2x0'",
        "HTTP/1.1 200 x~A : 1~ | header is invalid: 'A : 1'",
        "HTTP/1.1 200 x~Content-Length: -1~~ | content-length is invalid: '-1'",
        "HTTP/1.1 200 x~Content-Length: 1~Content-Length: 2~~ | content-length is invalid: '1, 2'",
        "HTTP/1.1 200 x~Content-Length: 99999999999999999999~~ | content-length",
        "HTTP/1.1 200 x~Transfer-Encoding: gzip~~ | transfer-encoding is invalid: 'gzip'",
        CHUNKED + "g~ | chunk size is invalid: 'g'",
        CHUNKED + "1~ab~ | line after a chunk is invalid: 'b'"
      })
  void rejectsAnInvalidResponse(String response, String expectedMessage) {
    assertThatThrownBy(() -> readResponse(encode(response), 100))
        .isInstanceOf(ProtocolException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP/1.1 200 x~,A: 1~",
    "HTTP/1.1 200 ,x",
    "~,~",
    "~,HTTP/1.1 100 x~~",
    CHUNKED + "0~,T: 1~"
  })
  void boundsEverythingButTheBody(String start, String repeated) {
    assertThatThrownBy(() -> readResponse(encode(start + repeated.repeat(20_000)), 1_000))
        .hasMessage("the response's headers exceed 16384 bytes");
  }

  @Test
  void failsOnlyWithAProtocolExceptionOnDamagedInput() {
    Random random = new Random(1);
    int rejectedCount = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] input = encode("HTTP/1.1 100 x~A: 1~~" + CHUNKED + "2;x~hi~0~T: 1~~");
      input[random.nextInt(input.length)] = (byte) (i % 4 == 0 ? '\n' : random.nextInt(256));
      try {
        readResponse(input, 1 + random.nextInt(input.length));
      } catch (ProtocolException rejected) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(1, 19_999);
  }

  private static byte[] encode(String response) {
    return response.replace("~", "\r\n").getBytes(StandardCharsets.ISO_8859_1);
  }

  private static String readResponse(byte[] input, int partSize) throws ProtocolException {
    StringBuilder events = new StringBuilder();
    HttpResponseReader reader =
        new HttpResponseReader(
            new HttpResponseReader.Receiver() {
              @Override
              public void onHeaders(int status, Map<String, String> headers) {
                events.append(status).append(new TreeMap<>(headers));
              }

              @Override
              public void onData(byte[] data) {
                events.append(new String(data, StandardCharsets.ISO_8859_1));
              }
            },
            false);
    for (int offset = 0; offset < input.length; offset += partSize) {
      if (reader.read(
          Arrays.copyOfRange(input, offset, Math.min(input.length, offset + partSize)))) {
        return events + (reader.isReusable() ? " reuse" : " close");
      }
    }
    return events + (reader.isEndedByClose() ? " until close" : " incomplete");
  }
}
