package io.nereid.protocol.channel;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;

/** The frozen fields of a version 1 transfer, for the stored types that have no message prefix. */
public record TransferV1(
    Hash networkId,
    Address sender,
    Address recipient,
    long amount,
    long sequence,
    Hash priorStateHash,
    Hash nextStateHash,
    long expiresAt,
    String reference) {
  public Transfer toTransfer() {
    return new Transfer(
        networkId,
        sender,
        recipient,
        amount,
        sequence,
        priorStateHash,
        nextStateHash,
        expiresAt,
        reference);
  }
}
