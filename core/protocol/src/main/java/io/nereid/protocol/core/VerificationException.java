package io.nereid.protocol.core;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Evidence that is well formed but does not prove what it claims. */
public sealed class VerificationException extends RuntimeException
    permits UnconfirmedEvidenceException {
  private static final long serialVersionUID = 1;

  public VerificationException(String message) {
    super(message);
  }

  /** Throws with the formatted message unless {@code condition} holds. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation would add a dependency.
  public static void require(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new VerificationException(String.format(Locale.ROOT, format, arguments));
    }
  }
}
