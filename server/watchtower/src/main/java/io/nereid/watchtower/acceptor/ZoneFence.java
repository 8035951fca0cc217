package io.nereid.watchtower.acceptor;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.protocol.ledger.ZoneDisputes;
import io.nereid.protocol.ledger.ZoneKey;
import org.jspecify.annotations.Nullable;

/** What the ledger says about one zone: which blocks are valid, and whether new ones may count. */
public record ZoneFence(KeyRegistry registry, ZoneAccount account, ZoneDisputes disputes) {
  /**
   * Returns whether two attestations ended the chain: later blocks are void unless known released.
   */
  public boolean hasAttestedBooks() {
    return disputes.isFrozen() && !hasUnattestedBooks();
  }

  /** Returns whether the fallback froze the books, so that any later block may have been final. */
  public boolean hasUnattestedBooks() {
    return disputes.isFrozen() && disputes.frozenAt() == disputes.fallbackAt();
  }

  public int getGeneration() {
    return account.getGeneration();
  }

  /** Returns the last block of the earlier generations. */
  public BlockId getCut() {
    ZoneKey key = account.keys().getLast();
    return new BlockId(key.cutHeight(), key.cutHash());
  }

  public boolean isRetired() {
    return account.isKeyRetired();
  }

  public boolean isOpen() {
    return !isRetired() && !account.isSealed();
  }

  /** Returns the key that signs {@code header}, or null if the header is void. */
  public @Nullable PublicKey findKey(BlockHeader header) {
    try {
      return registry.getKey(header);
    } catch (VerificationException e) {
      return null;
    }
  }

  /** Returns whether a registered cut excludes the block {@code id}, which has {@code header}. */
  boolean isVoid(BlockHeader header, BlockId id) {
    return findKey(header) == null || (id.height() == getCut().height() && !id.equals(getCut()));
  }
}
