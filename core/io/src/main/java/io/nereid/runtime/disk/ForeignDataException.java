package io.nereid.runtime.disk;

import io.nereid.protocol.core.Hash;

/** An intact file of another network. Its owner must refuse to start, and never discard it. */
public final class ForeignDataException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public ForeignDataException(String path, Hash storedNetworkId, Hash expectedNetworkId) {
    super(path + " belongs to network " + storedNetworkId + ", expected " + expectedNetworkId);
  }
}
