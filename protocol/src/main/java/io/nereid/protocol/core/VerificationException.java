package io.nereid.protocol.core;

/** Evidence that is well formed but does not prove what it claims. */
public final class VerificationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public VerificationException(String message) {
    super(message);
  }
}
