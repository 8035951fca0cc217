package io.nereid.client;

/** A call that needs a zone which the ledger has sealed. No repetition can succeed. */
public final class ZoneSealedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ZoneSealedException(int zone) {
    super(
        "zone %d is sealed for good; exit its channels, and deposit the payout in another zone"
            .formatted(zone));
  }
}
