package io.nereid.testkit.load;

import io.nereid.runtime.http.HttpClient;
import java.io.IOException;
import java.util.Map;

/** Passes the events of a response on. A subclass observes some of them. */
public abstract class ForwardingListener implements HttpClient.Listener {
  private final HttpClient.Listener target;

  protected ForwardingListener(HttpClient.Listener target) {
    this.target = target;
  }

  @Override
  public void onHeaders(int status, Map<String, String> headers) {
    target.onHeaders(status, headers);
  }

  @Override
  public void onData(byte[] data) {
    target.onData(data);
  }

  @Override
  public void onEnd() {
    target.onEnd();
  }

  @Override
  public void onFailure(IOException cause) {
    target.onFailure(cause);
  }

  @Override
  public void onProgress() {
    target.onProgress();
  }

  @Override
  public void onUnsent() {
    target.onUnsent();
  }
}
