package io.nereid.runtime.http;

import io.nereid.protocol.codec.Bytes;
import java.net.InetAddress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A server's view of one request. Owned by the event loop. Output after a close is dropped. */
public interface HttpExchange {
  HttpRequest getRequest();

  /** Returns the request's body, which the server may then drop from {@link #getRequest}. */
  default Bytes takeBody() {
    return getRequest().body();
  }

  /** Returns the address at the other end of the socket, or null if there is none. */
  default @Nullable InetAddress getPeerAddress() {
    return null;
  }

  /** Sends a complete response. */
  void respond(int status, Map<String, String> headers, byte[] body);

  /** Starts a streamed response, which {@link #write} continues and {@link #end} completes. */
  void startStream(int status, Map<String, String> headers);

  void write(byte[] chunk);

  void end();

  /** Runs {@code task} once the client has consumed the backlog; never, if it disconnects. */
  void runWhenWritable(Runnable task);

  /** Returns false once the response is complete or the client has disconnected. */
  boolean isOpen();
}
