package io.nereid.client;

import io.nereid.protocol.core.Address;

/** A device's wallet was asked for something that only the channel's owner can sign. */
public final class OwnerKeyRequiredException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public OwnerKeyRequiredException(String operation, Address channel) {
    super(operation + " needs the owner's key, but this wallet is a device of " + channel);
  }
}
