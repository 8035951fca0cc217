package io.nereid.client;

import io.nereid.protocol.api.CanonicalReferences;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What makes two texts the same payment reference (docs/payments.md). */
public final class References {
  private static final Pattern BATCH_ROW = Pattern.compile("(?s)(.+)/[1-9]\\d{0,6}");

  private References() {}

  /**
   * Returns the NFC of {@code reference}, without white space at either end, or before a refund's
   * key.
   */
  public static String canonicalize(String reference) {
    return CanonicalReferences.canonicalize(reference);
  }

  /** Returns the canonical {@code NAME} of a reference {@code NAME/NUMBER}. */
  public static Optional<String> findBatchName(String reference) {
    Matcher row = BATCH_ROW.matcher(reference);
    return row.matches() ? Optional.of(canonicalize(row.group(1))) : Optional.empty();
  }

  /** Returns whether a payout with the canonical {@code batchName} generates {@code reference}. */
  public static boolean isInBatch(String reference, String batchName) {
    return reference.equals(batchName) || findBatchName(reference).equals(Optional.of(batchName));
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
