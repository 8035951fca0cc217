package io.nereid.merchant.store;

import java.sql.SQLException;

/** A database failure. If it was in a commit, the transaction may have taken effect. */
public final class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StoreException(Exception cause) {
    super("the database failed: " + cause.getMessage(), cause);
  }

  /** Returns true if a parameter had a character that PostgreSQL's encoding lacks. */
  public boolean isUnencodableText() {
    return getCause() instanceof SQLException cause && "22P05".equals(cause.getSQLState());
  }
}
