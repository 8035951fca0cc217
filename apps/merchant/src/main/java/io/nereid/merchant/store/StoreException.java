package io.nereid.merchant.store;

/** A database failure. If it was in a commit, the transaction may have taken effect. */
public final class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StoreException(Exception cause) {
    super("the database failed: " + cause.getMessage(), cause);
  }
}
