package io.nereid.node;

/** A cluster or node that cannot be set up, started or reached. The message says why. */
public final class ClusterException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ClusterException(String message) {
    super(message);
  }
}
