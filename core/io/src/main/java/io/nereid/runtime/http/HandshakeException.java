package io.nereid.runtime.http;

import java.io.IOException;

/** A server accepted a connection, but TLS failed. A gateway sheds load that way. */
public final class HandshakeException extends IOException {
  private static final long serialVersionUID = 1;

  public HandshakeException(IOException failure) {
    super(failure.getMessage(), failure.getCause());
  }
}
