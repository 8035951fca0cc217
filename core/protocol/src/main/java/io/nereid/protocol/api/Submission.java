package io.nereid.protocol.api;

import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Transfer;

/** The body of {@code POST /v1/transfers}: a transfer, and the opening of its next state. */
public record Submission(SignedTransfer transfer, StateOpening opening) {
  public Transfer terms() {
    return transfer.terms();
  }
}
