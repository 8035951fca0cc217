package io.nereid.ledger.contract;

import java.util.Locale;

/** A claim whose precondition does not hold at the current block. It has changed nothing. */
public final class ClaimRejectedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  @SuppressWarnings("AnnotateFormatMethod") // The tests of the rules format these messages.
  ClaimRejectedException(String format, Object... arguments) {
    // No stack trace: a flood of invalid claims throws one for each.
    super(String.format(Locale.ROOT, format, arguments), null, false, false);
  }
}
