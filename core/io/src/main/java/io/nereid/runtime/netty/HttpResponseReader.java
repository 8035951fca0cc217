package io.nereid.runtime.netty;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses one HTTP/1.1 response from an untrusted server (RFC 9112). It holds no buffer between
 * reads, unless a line is split.
 */
final class HttpResponseReader {
  /** Of the head, of a chunk's lines, and of the trailers. */
  private static final int MAX_FRAMING_BYTES = 16 << 10;

  /** No length of this many digits overflows. */
  private static final int MAX_LENGTH_DIGITS = 15;

  private static final int MAX_QUOTED_CHARACTERS = 80;

  interface Receiver {
    /** {@code headers} has lower-case names, and repeated values joined by commas. */
    void onHeaders(int status, Map<String, String> headers);

    void onData(byte[] data);

    /** Reports a response with a status of 100 to 199. */
    default void onInterimResponse() {}
  }

  private enum State {
    STATUS_LINE,
    HEADER,
    SIZED_BODY,
    BODY_UNTIL_CLOSE,
    CHUNK_SIZE,
    CHUNK_DATA,
    CHUNK_END,
    TRAILER,
    COMPLETE
  }

  private final Receiver receiver;
  private final boolean isHeadRequest;
  private State state = State.STATUS_LINE;
  private Map<String, String> headers = Map.of();
  private @Nullable String lastHeaderName;
  private @Nullable StringBuilder partialLine;
  private int framingBytes;
  private int status;
  private long remainingBytes;
  private boolean isReusable;

  HttpResponseReader(Receiver receiver, boolean isHeadRequest) {
    this.receiver = receiver;
    this.isHeadRequest = isHeadRequest;
  }

  /** Returns whether {@code input} completed the response. It may pass on {@code input} itself. */
  boolean read(byte[] input) throws ProtocolException {
    int position = 0;
    while (position < input.length && state != State.COMPLETE) {
      position =
          switch (state) {
            case SIZED_BODY, BODY_UNTIL_CLOSE, CHUNK_DATA -> readBody(input, position);
            default -> readLine(input, position);
          };
    }
    // Further bytes would be taken for the next response.
    isReusable &= position == input.length;
    return state == State.COMPLETE;
  }

  /** Returns whether the connection may carry another request after the complete response. */
  boolean isReusable() {
    return isReusable;
  }

  boolean isEndedByClose() {
    return state == State.BODY_UNTIL_CLOSE;
  }

  private int readBody(byte[] input, int position) {
    int length = (int) Math.min(remainingBytes, input.length - position);
    remainingBytes -= length;
    if (remainingBytes == 0) {
      state = state == State.CHUNK_DATA ? State.CHUNK_END : State.COMPLETE;
    }
    framingBytes = 0;
    receiver.onData(
        length == input.length ? input : Arrays.copyOfRange(input, position, position + length));
    return position + length;
  }

  private int readLine(byte[] input, int position) throws ProtocolException {
    int end = position;
    while (end < input.length && input[end] != '\n') {
      end++;
    }
    framingBytes += end - position + (end < input.length ? 1 : 0);
    if (framingBytes > MAX_FRAMING_BYTES) {
      throw new ProtocolException("the response's headers exceed " + MAX_FRAMING_BYTES + " bytes");
    }
    String text = new String(input, position, end - position, StandardCharsets.ISO_8859_1);
    if (end == input.length) {
      partialLine = partialLine == null ? new StringBuilder(text) : partialLine.append(text);
      return end;
    }
    String line = partialLine == null ? text : partialLine.append(text).toString();
    partialLine = null;
    parseLine(line.endsWith("\r") ? line.substring(0, line.length() - 1) : line);
    return end + 1;
  }

  private void parseLine(String line) throws ProtocolException {
    switch (state) {
      case STATUS_LINE -> parseStatusLine(line);
      case HEADER -> parseHeader(line);
      case CHUNK_SIZE -> {
        int extension = line.indexOf(';');
        remainingBytes =
            parseNumber("chunk size", extension < 0 ? line : line.substring(0, extension), 16);
        state = remainingBytes == 0 ? State.TRAILER : State.CHUNK_DATA;
      }
      case CHUNK_END -> {
        if (!line.isEmpty()) {
          throw describeInvalid("line after a chunk", line);
        }
        state = State.CHUNK_SIZE;
      }
      default -> state = line.isEmpty() ? State.COMPLETE : State.TRAILER;
    }
  }

  private void parseStatusLine(String line) throws ProtocolException {
    if (line.isEmpty()) {
      return;
    }
    if (!line.startsWith("HTTP/1.")
        || line.length() < "HTTP/1.1 200".length()
        || line.charAt(8) != ' '
        || (line.length() > 12 && line.charAt(12) != ' ')) {
      throw describeInvalid("status line", line);
    }
    status = (int) parseNumber("status", line.substring(9, 12), 10);
    isReusable = line.charAt(7) == '1';
    headers = new HashMap<>();
    lastHeaderName = null;
    state = State.HEADER;
  }

  private void parseHeader(String line) throws ProtocolException {
    if (line.isEmpty()) {
      finishHead();
    } else if (lastHeaderName != null && (line.charAt(0) == ' ' || line.charAt(0) == '\t')) {
      headers.merge(lastHeaderName, line.trim(), (start, rest) -> start + " " + rest);
    } else {
      String name = line.substring(0, Math.max(0, line.indexOf(':'))).toLowerCase(Locale.ROOT);
      if (name.isEmpty() || HttpHeaderValidationUtil.validateToken(name) >= 0) {
        throw describeInvalid("header", line);
      }
      lastHeaderName = name;
      headers.merge(
          name, line.substring(name.length() + 1).trim(), (first, next) -> first + ", " + next);
    }
  }

  private void finishHead() throws ProtocolException {
    if (status / 100 == 1) {
      receiver.onInterimResponse();
      state = State.STATUS_LINE;
      return;
    }
    String connection = headers.get("connection");
    String encoding = headers.get("transfer-encoding");
    String length = headers.get("content-length");
    isReusable &=
        connection == null
            || Stream.of(connection.split(",", -1))
                .noneMatch(option -> option.trim().equalsIgnoreCase("close"));
    if (isHeadRequest || status == 204 || status == 304) {
      state = State.COMPLETE;
    } else if (encoding != null) {
      if (!encoding.equalsIgnoreCase("chunked")) {
        throw describeInvalid("transfer-encoding", encoding);
      }
      isReusable &= length == null;
      state = State.CHUNK_SIZE;
    } else if (length != null) {
      remainingBytes = parseNumber("content-length", length, 10);
      state = remainingBytes == 0 ? State.COMPLETE : State.SIZED_BODY;
    } else {
      remainingBytes = Long.MAX_VALUE;
      state = State.BODY_UNTIL_CLOSE;
    }
    framingBytes = 0;
    Map<String, String> complete = headers;
    headers = Map.of();
    receiver.onHeaders(status, complete);
  }

  private static long parseNumber(String field, String text, int radix) throws ProtocolException {
    String digits = text.trim();
    if (digits.isEmpty() || digits.length() > MAX_LENGTH_DIGITS) {
      throw describeInvalid(field, text);
    }
    long value = 0;
    for (int index = 0; index < digits.length(); index++) {
      int digit = Character.digit(digits.charAt(index), radix);
      if (digit < 0) {
        throw describeInvalid(field, text);
      }
      value = value * radix + digit;
    }
    return value;
  }

  private static ProtocolException describeInvalid(String field, String text) {
    String quoted = text.substring(0, Math.min(text.length(), MAX_QUOTED_CHARACTERS));
    return new ProtocolException(
        "the response's " + field + " is invalid: '" + quoted.replaceAll("[^ -~]", "?") + "'");
  }
}
