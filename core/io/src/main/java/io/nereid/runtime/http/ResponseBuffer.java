package io.nereid.runtime.http;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.Cancellable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;

/** Collects a response for {@link HttpClient#fetch}, up to a limit. */
final class ResponseBuffer implements HttpClient.Listener {
  private static final int MAX_BODY_BYTES = 64 << 20;

  private final Consumer<HttpResponse> onResponse;
  private final Consumer<IOException> onFailure;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream(0);
  private Cancellable call = () -> {};
  private Map<String, String> headers = Map.of();
  private int status;

  ResponseBuffer(Consumer<HttpResponse> onResponse, Consumer<IOException> onFailure) {
    this.onResponse = onResponse;
    this.onFailure = onFailure;
  }

  Cancellable start(HttpClient client, String baseUrl, HttpRequest request, Duration timeout) {
    call = client.send(baseUrl, request, timeout, this);
    return call;
  }

  @Override
  public void onHeaders(int status, Map<String, String> headers) {
    this.status = status;
    this.headers = headers;
  }

  @Override
  public void onData(byte[] data) {
    if (data.length > MAX_BODY_BYTES - body.size()) {
      call.cancel();
      onFailure.accept(new IOException("the response exceeds " + MAX_BODY_BYTES + " bytes"));
    } else {
      body.writeBytes(data);
    }
  }

  @Override
  public void onEnd() {
    onResponse.accept(new HttpResponse(status, headers, new Bytes(body.toByteArray())));
  }

  @Override
  public void onFailure(IOException cause) {
    onFailure.accept(cause);
  }
}
