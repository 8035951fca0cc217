package io.nereid.ledger.table;

import java.io.UncheckedIOException;

/** The file of a {@link PageCache} has failed. The process must stop, and a start rebuilds it. */
public final class PageFileException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  PageFileException(UncheckedIOException failure) {
    super(
        "the contract's page file failed, and the next start rebuilds it: " + failure.getMessage(),
        failure.getCause());
  }
}
