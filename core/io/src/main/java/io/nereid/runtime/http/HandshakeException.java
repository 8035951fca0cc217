package io.nereid.runtime.http;

import java.io.IOException;

/** A server accepted a connection, but TLS failed. A gateway sheds load that way. */
public final class HandshakeException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean isReset;

  public HandshakeException(IOException failure, boolean isReset) {
    super(failure.getMessage(), failure.getCause());
    this.isReset = isReset;
  }

  /** A gateway resets if most are overloaded, and closes in order if another can serve. */
  public boolean isReset() {
    return isReset;
  }
}
