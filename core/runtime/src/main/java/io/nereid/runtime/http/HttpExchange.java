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

  /** Sends a complete response, or {@code overloaded} if a large read has no room. */
  void respond(int status, Map<String, String> headers, byte[] body);

  /**
   * Returns false if too many connections are held by responses without an end. Otherwise this
   * exchange counts as one until it closes.
   */
  default boolean tryReserveStreamSlot() {
    return true;
  }

  /** Sets the only listener for a disconnect before the response is complete, if that is known. */
  default void setDisconnectListener(Runnable listener) {}

  /**
   * Starts a streamed response, which {@link #write} continues and {@link #end} completes. The
   * server may then drop all but the method and the path from {@link #getRequest}.
   */
  void startStream(int status, Map<String, String> headers);

  void write(byte[] chunk);

  void end();

  /** Runs {@code task} once the client has consumed the backlog; never, if it disconnects. */
  void runWhenWritable(Runnable task);

  /** Returns false once the response is complete or the client has disconnected. */
  boolean isOpen();
}
