package io.nereid.ledger;

import io.nereid.protocol.api.IncomingTransfer;
import io.nereid.protocol.channel.TransferV1;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.evidence.Receipt;
import org.jspecify.annotations.Nullable;

/** The frozen layout of version 1 of {@link TransferStore.Entry}, whose terms have no prefix. */
record TransferEntryV1(@Nullable Incoming transfer, @Nullable Receipt receipt) {
  record Incoming(TransferV1 terms, long signedAt) {}

  static TransferStore.Entry read(Decoder in) {
    TransferEntryV1 entry = Codec.of(TransferEntryV1.class).read(in);
    Incoming transfer = entry.transfer;
    return new TransferStore.Entry(
        transfer == null
            ? null
            : new IncomingTransfer(transfer.terms.toTransfer(), transfer.signedAt),
        entry.receipt);
  }
}
