package io.nereid.protocol.grant;

import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;

/** The body of {@code POST /v1/draws}: the signed terms of a {@link PreparedDraw.Unpaid}. */
public record Draw(SignedTransfer transfer, Bytes encryptedOpening) {
  public Draw {
    if (!transfer.hasPayeeSigner()) {
      throw new MalformedException(
          "transfer " + transfer.id() + " has no mandate or hold; send it to /v1/transfers");
    }
  }

  public Transfer terms() {
    return transfer.terms();
  }
}
