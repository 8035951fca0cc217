package io.nereid.harness;

import io.nereid.protocol.codec.Json;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.http.HttpClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** Collects the response to a request for a credit stream. */
final class CreditStream implements HttpClient.Listener {
  final StringBuilder text = new StringBuilder();
  int status;
  boolean hasEnded;

  List<Long> listAmounts() {
    return text.substring(0, text.lastIndexOf("\n") + 1)
        .lines()
        .filter(line -> !line.isEmpty())
        .map(line -> Json.decode(line.getBytes(StandardCharsets.UTF_8), CreditRecord.class))
        .map(record -> record.credit().state().amount())
        .toList();
  }

  long countKeepAlives() {
    return text.toString().lines().filter(String::isEmpty).count();
  }

  @Override
  public void onHeaders(int status, Map<String, String> headers) {
    this.status = status;
  }

  @Override
  public void onData(byte[] data) {
    text.append(new String(data, StandardCharsets.UTF_8));
  }

  @Override
  public void onEnd() {
    hasEnded = true;
  }

  @Override
  public void onFailure(IOException cause) {
    hasEnded = true;
  }
}
