package io.nereid.runtime.netty;

import io.nereid.runtime.http.HttpRequest;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;

/** Encodes the head of an HTTP/1.1 request. */
final class HttpRequestWriter {
  private HttpRequestWriter() {}

  /** Throws IllegalArgumentException for a text that would end its field. */
  static byte[] encodeHead(URI base, HttpRequest request) {
    StringBuilder head = new StringBuilder(512);
    head.append(requireToken("method", request.method())).append(' ');
    head.append(encodeTarget(base, request)).append(" HTTP/1.1\r\nhost: ");
    head.append(base.getRawAuthority());
    for (Map.Entry<String, String> header : request.headers().entrySet()) {
      if (!isGenerated(header.getKey())) {
        if (HttpHeaderValidationUtil.validateValidHeaderValue(header.getValue()) >= 0) {
          throw new IllegalArgumentException(
              "the value of the header '" + header.getKey() + "' has a forbidden character");
        }
        head.append("\r\n").append(requireToken("header name", header.getKey()));
        head.append(": ").append(header.getValue());
      }
    }
    if (request.body().size() > 0 || !request.method().equals("GET")) {
      head.append("\r\ncontent-length: ").append(request.body().size());
    }
    return head.append("\r\n\r\n").toString().getBytes(StandardCharsets.ISO_8859_1);
  }

  private static boolean isGenerated(String headerName) {
    return switch (headerName.toLowerCase(Locale.ROOT)) {
      case HttpRequest.ENCODED_TARGET, "host", "content-length", "transfer-encoding" -> true;
      default -> false;
    };
  }

  private static String requireToken(String field, String text) {
    if (text.isEmpty() || HttpHeaderValidationUtil.validateToken(text) >= 0) {
      throw new IllegalArgumentException(field + " is '" + text + "', expected an HTTP token");
    }
    return text;
  }

  private static String encodeTarget(URI base, HttpRequest request) {
    String encoded = request.headers().get(HttpRequest.ENCODED_TARGET);
    if (encoded != null) {
      if (encoded.chars().anyMatch(character -> character <= ' ' || character > '~')) {
        throw new IllegalArgumentException("target '" + encoded + "' is not percent-encoded");
      }
      return encoded.isEmpty() ? "/" : encoded;
    }
    String path = base.getRawPath() + encodePath(request.path());
    QueryStringEncoder target = new QueryStringEncoder(path.isEmpty() ? "/" : path);
    request.query().forEach(target::addParam);
    return target.toString();
  }

  private static String encodePath(String path) {
    if (isPlainPath(path)) {
      return path;
    }
    try {
      return new URI(null, null, path, null).toASCIIString();
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException("path '" + path + "' is invalid", e);
    }
  }

  /** Returns whether {@code path} has only lower-case letters, digits and {@code -./}. */
  private static boolean isPlainPath(String path) {
    for (int index = 0; index < path.length(); index++) {
      char next = path.charAt(index);
      if ((next < '-' || next > '9') && (next < 'a' || next > 'z')) {
        return false;
      }
    }
    return true;
  }
}
