package io.nereid.runtime.disk;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Data that was synced is missing, unreadable or fails its checksum. Like any disk failure it stops
 * the node, unless the owner of the data catches it and recovers from its peers.
 */
public final class CorruptDataException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public CorruptDataException(String message) {
    this(message, new IOException(message));
  }

  public CorruptDataException(String message, IOException cause) {
    super(message, cause);
  }
}
