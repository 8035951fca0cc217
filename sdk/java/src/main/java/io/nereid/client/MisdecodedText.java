package io.nereid.client;

import java.nio.charset.StandardCharsets;

/** Text as release 0.1.0 of the CLI read it from arguments and variables in an ASCII locale. */
public final class MisdecodedText {
  public static final char REPLACEMENT = '\uFFFD';

  private MisdecodedText() {}

  /** Returns {@code text} with {@link #REPLACEMENT} for each non-ASCII byte of its UTF-8. */
  public static String decodeAsAscii(String text) {
    return new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.US_ASCII);
  }
}
