package io.nereid.protocol.api;

import java.text.Normalizer;
import java.util.regex.Pattern;

/** The form in which wallets, and the watchtowers' index, compare references (docs/payments.md). */
public final class CanonicalReferences {
  private static final Pattern OUTER_WHITE_SPACE =
      Pattern.compile("^[\\s\\p{Z}\\uFEFF]+|[\\s\\p{Z}\\uFEFF]+\\z");

  private static final Pattern WHITE_SPACE_BEFORE_REFUND_KEY =
      Pattern.compile("^(" + RefundReference.PREFIX + "[0-9a-f]{64}:)[\\s\\p{Z}\\uFEFF]+");

  private CanonicalReferences() {}

  /**
   * Returns the NFC of {@code reference}, without white space at either end, or before a refund's
   * key.
   */
  public static String canonicalize(String reference) {
    boolean isCanonical = true;
    for (int i = 0; i < reference.length() && isCanonical; i++) {
      isCanonical = reference.charAt(i) > ' ' && reference.charAt(i) < 0x7f;
    }
    if (isCanonical) {
      return reference;
    }
    String trimmed =
        OUTER_WHITE_SPACE
            .matcher(Normalizer.normalize(reference, Normalizer.Form.NFC))
            .replaceAll("");
    return WHITE_SPACE_BEFORE_REFUND_KEY.matcher(trimmed).replaceFirst("$1");
  }
}
