package io.nereid.protocol.evidence;

import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;

/** A transfer that its sender and the sender's zone have signed. It is irrevocable. */
public record DebitEvidence(SignedTransfer transfer, long linkSequence, Inclusion inclusion) {
  public Transfer terms() {
    return transfer.terms();
  }
}
