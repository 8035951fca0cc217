package io.nereid.protocol.block;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;

/** The Merkle leaves that evidence discloses. They hold no total, and no unsalted hash of one. */
public final class Leaves {
  private Leaves() {}

  public static Hash hashDebit(Hash transferId, long linkSequence) {
    return Domain.DEBIT_LEAF.hashWith(out -> transferId.writeTo(out).writeLong(linkSequence));
  }

  public static Hash hashCredit(Hash sourceId, Hash creditStateHash) {
    return Domain.CREDIT_LEAF.hashWith(out -> creditStateHash.writeTo(sourceId.writeTo(out)));
  }

  public static Hash hashRefusal(Hash transferId, RefusalReason reason) {
    return Domain.REFUSAL_LEAF.hash(new RefusalLeaf(transferId, reason));
  }

  private record RefusalLeaf(Hash transferId, RefusalReason reason) {}
}
