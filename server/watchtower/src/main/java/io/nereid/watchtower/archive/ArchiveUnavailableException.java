package io.nereid.watchtower.archive;

import java.io.IOException;
import java.io.UncheckedIOException;

/** The archive cannot be used now, which is no sign of damage. */
public final class ArchiveUnavailableException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  ArchiveUnavailableException(String message) {
    super(message, new IOException(message));
  }
}
