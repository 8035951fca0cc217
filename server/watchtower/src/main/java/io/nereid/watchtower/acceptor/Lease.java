package io.nereid.watchtower.acceptor;

/** The time until which a ledger head counts as fresh. */
public record Lease(boolean isGranted, long endNanos) {
  public static final Lease NONE = new Lease(false, 0);

  public boolean isFresh(long nowNanos) {
    return isGranted && nowNanos - endNanos < 0;
  }
}
