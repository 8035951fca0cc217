package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import java.io.Console;
import java.util.Locale;
import java.util.Optional;

/** Prompts, and text from other people that is safe to print. */
public final class Terminal {
  private Terminal() {}

  @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null without a terminal again.
  public static Optional<Console> findConsole() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal);
  }

  /** Asks a person at a terminal to confirm {@code action}. A script is not asked. */
  static void confirm(String action) {
    Optional<Console> console = findConsole();
    if (console.isPresent()
        && !String.valueOf(console.get().readLine("%s [y/N] ", action))
            .strip()
            .matches("(?i)y(es)?")) {
      throw new CommandException("not confirmed; nothing was changed");
    }
  }

  /** Replaces the control characters, with which a payer's text could rewrite the screen. */
  public static String sanitize(String text) {
    return text.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202A-\\u202E\\u2066-\\u2069]", "?");
  }

  public static String toLowerCase(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
