package io.nereid.client;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What makes two texts the same payment reference (docs/payments.md). */
public final class References {
  private static final Pattern OUTER_WHITE_SPACE =
      Pattern.compile("^[\\s\\p{Z}\\uFEFF]+|[\\s\\p{Z}\\uFEFF]+\\z");

  private References() {}

  /** Returns the NFC of {@code reference}, without white space at either end. */
  public static String canonicalize(String reference) {
    boolean isCanonical = true;
    for (int i = 0; i < reference.length() && isCanonical; i++) {
      isCanonical = reference.charAt(i) > ' ' && reference.charAt(i) < 0x7f;
    }
    return isCanonical
        ? reference
        : OUTER_WHITE_SPACE
            .matcher(Normalizer.normalize(reference, Normalizer.Form.NFC))
            .replaceAll("");
  }

  /** Returns the canonical form of a new {@code reference}, or throws if it is invalid. */
  public static String requireValid(String reference) {
    String canonical = canonicalize(reference);
    if (canonical.indexOf(MisdecodedText.REPLACEMENT) >= 0) {
      throw new MalformedException(
          "reference '"
              + reference
              + "' has U+FFFD, so its text was decoded with the wrong encoding");
    }
    if (canonical.isEmpty()) {
      throw new MalformedException("reference is '" + reference + "', expected visible text");
    }
    Transfer.requireValidReference(canonical);
    return canonical;
  }

  /** Returns the texts that a wallet of any release may have signed for {@code reference}. */
  public static List<String> listSpellings(String reference) {
    String canonical = canonicalize(reference);
    return Stream.of(
            canonical,
            reference,
            Normalizer.normalize(canonical, Normalizer.Form.NFD),
            MisdecodedText.decodeAsAscii(canonical))
        .distinct()
        .filter(text -> !text.isEmpty())
        .filter(
            text -> text.getBytes(StandardCharsets.UTF_8).length <= Transfer.MAX_REFERENCE_BYTES)
        .toList();
  }
}
