package io.nereid.ledger;

import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.ledger.LedgerHeader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change of the ledger's files, which its copies agree on. Applying it again changes nothing,
 * so a copy's files may be ahead of its replicated log. An empty one confirms the leadership.
 */
record Update(
    List<TransferStore.Addition> transfers,
    List<ZoneBlockStore.Addition> zoneBlocks,
    @Nullable UnsignedBlock block) {
  static final Codec<Update> CODEC = Codec.of(Update.class).withVersion(1);

  /** Each copy executes and signs it once it is committed. */
  record UnsignedBlock(LedgerHeader header, ClaimQueue.Selection selection) {}
}
