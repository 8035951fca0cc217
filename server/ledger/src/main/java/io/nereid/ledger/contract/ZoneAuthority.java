package io.nereid.ledger.contract;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.protocol.ledger.ZoneKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Which of a zone's signatures the ledger acts on: its keys, its newest books and its seal. */
final class ZoneAuthority {
  /**
   * The newest books claim.
   *
   * @param withdrawalCount the withdrawals that the zone had signed
   */
  record SettledBooks(
      int generation,
      long height,
      Hash headerHash,
      long ledgerHeight,
      long includedAt,
      long withdrawalCount) {}

  record Snapshot(
      List<ZoneKey> keys,
      SettledBooks books,
      long retiredKeyWithdrawalCount,
      long retiredAt,
      long closeRequestedAt,
      long sealedAt,
      long frozenAt,
      long fallbackAt) {
    /** No block before {@code registeredAt} has an event of the zone, so it counts as consumed. */
    static Snapshot createInitial(List<ZoneKey> keys, long registeredAt) {
      SettledBooks books =
          new SettledBooks(0, 0, Hash.ZERO, Math.max(0, registeredAt - 1), registeredAt, 0);
      return new Snapshot(keys, books, 0, 0, 0, 0, 0, 0);
    }
  }

  private final int zone;
  private final List<ZoneKey> keys;
  private SettledBooks books;

  /** An upper bound on the withdrawals that the retired keys signed before their cuts. */
  private long retiredKeyWithdrawalCount;

  // Ledger heights; 0 if the event has not happened, or has been answered.
  private long retiredAt;
  private long closeRequestedAt;
  private long sealedAt;
  private long frozenAt;
  private long fallbackAt;

  ZoneAuthority(int zone, Snapshot snapshot) {
    this.zone = zone;
    this.keys = new ArrayList<>(snapshot.keys);
    this.books = snapshot.books;
    this.retiredKeyWithdrawalCount = snapshot.retiredKeyWithdrawalCount;
    this.retiredAt = snapshot.retiredAt;
    this.closeRequestedAt = snapshot.closeRequestedAt;
    this.sealedAt = snapshot.sealedAt;
    this.frozenAt = snapshot.frozenAt;
    this.fallbackAt = snapshot.fallbackAt;
  }

  Snapshot takeSnapshot() {
    return new Snapshot(
        getKeys(),
        books,
        retiredKeyWithdrawalCount,
        retiredAt,
        closeRequestedAt,
        sealedAt,
        frozenAt,
        fallbackAt);
  }

  /**
   * Returns whether the signed block is certain to stay valid. Between a retirement and the rebuild
   * or seal, that holds only up to the settled books, below which no cut can be.
   */
  boolean isUsable(Provenance signed) {
    if (signed.generation() < getGeneration()) {
      return signed.height() <= keys.get(signed.generation() + 1).cutHeight();
    }
    return !isStopped(signed.generation()) || signed.height() <= books.height;
  }

  /** Returns whether a rebuild has cut the signed block off, so that it never becomes usable. */
  boolean isVoid(Provenance signed) {
    return signed.generation() < getGeneration() && !isUsable(signed);
  }

  /** Returns whether the books cover the signed block, and its key is not retired. */
  boolean isSettled(Provenance signed) {
    return signed.height() <= books.height && !isRetired(signed.generation());
  }

  void requireUsable(Provenance signed) {
    if (!isUsable(signed)) {
      throw new ClaimRejectedException(
          "block %d of zone %d is signed by the retired key of generation %d; it counts only if a rebuild includes it or the zone is sealed",
          signed.height(), zone, signed.generation());
    }
  }

  /** A retired key can still sign old heights, so it gets no withdrawal that no books show. */
  void requireUsableWithdrawal(Instruction.Debit debit) {
    requireUsable(debit.provenance());
    if (isStopped(debit.provenance().generation())
        && debit.linkSequence() > retiredKeyWithdrawalCount) {
      throw new ClaimRejectedException(
          "link_sequence is %d, but the books cover the withdrawals of zone %d's retired keys only up to %d",
          debit.linkSequence(), zone, retiredKeyWithdrawalCount);
    }
  }

  boolean checkBooks(BlockHeader header, long ledgerHeight) {
    if (header.height() <= books.height) {
      return false;
    }
    if (isFrozen()) {
      throw new ClaimRejectedException(
          "the books of zone %d were frozen at block %d", zone, frozenAt);
    }
    if (isStopped(header.generation())) {
      throw new ClaimRejectedException(
          "generation %d of zone %d is retired and cannot sign books", header.generation(), zone);
    }
    requireUsable(Provenance.of(header));
    if (header.ledgerHeight() > ledgerHeight) {
      throw new ClaimRejectedException(
          "ledger_height is %d, expected at most %d", header.ledgerHeight(), ledgerHeight);
    }
    return true;
  }

  void settleBooks(BlockHeader header, Books signed, long height) {
    long withdrawalCount = Math.max(books.withdrawalCount, signed.ledger().sentCount());
    if (header.generation() > books.generation) {
      retiredKeyWithdrawalCount = withdrawalCount;
    }
    long ledgerHeight = Math.max(books.ledgerHeight, header.ledgerHeight());
    books =
        new SettledBooks(
            header.generation(),
            header.height(),
            header.computeHash(),
            ledgerHeight,
            height,
            withdrawalCount);
    if (ledgerHeight >= closeRequestedAt) {
      closeRequestedAt = 0;
    }
  }

  boolean checkRetirement(int generation) {
    if (generation > getGeneration()) {
      throw new ClaimRejectedException(
          "generation is %d, but zone %d is at generation %d", generation, zone, getGeneration());
    }
    return !isRetired(generation);
  }

  void retireKey(long height) {
    ZoneKey key = keys.removeLast();
    keys.add(new ZoneKey(key.key(), key.cutHeight(), key.cutHash(), true));
    retiredAt = height;
    retiredKeyWithdrawalCount = books.withdrawalCount;
  }

  boolean checkRegistration(OperatorOrder.RegisterKey order) {
    if (order.generation() <= getGeneration()) {
      ZoneKey registered = keys.get(order.generation());
      if (registered.equals(toKey(order, registered.retired()))) {
        return false;
      }
    }
    if (order.generation() != keys.size()) {
      throw new ClaimRejectedException(
          "generation is %d, expected %d", order.generation(), keys.size());
    }
    if (isSealed()) {
      throw new ClaimRejectedException("zone %d was sealed at block %d", zone, sealedAt);
    }
    if (!keys.getLast().retired()) {
      throw new ClaimRejectedException(
          "generation %d of zone %d is not retired", getGeneration(), zone);
    }
    if (keys.stream().anyMatch(key -> key.key().equals(order.key()))) {
      throw new ClaimRejectedException("key %s is a retired key of zone %d", order.key(), zone);
    }
    requireCut(order, "the settled books", books.height, books.headerHash);
    requireCut(order, "the prior cut", keys.getLast().cutHeight(), keys.getLast().cutHash());
    return true;
  }

  void registerKey(OperatorOrder.RegisterKey order) {
    keys.add(toKey(order, false));
    retiredAt = 0;
  }

  boolean acceptsCloseRequest() {
    return !isSealed() && closeRequestedAt == 0;
  }

  void requestClose(long height) {
    closeRequestedAt = height;
  }

  /** Returns the start of the seal countdown, or 0. {@code oldestExit} is a height, or 0. */
  long getUnacknowledgedSince(long oldestExit) {
    return LongStream.of(oldestExit, closeRequestedAt, retiredAt)
        .filter(height -> height > 0 && !isSealed())
        .min()
        .orElse(0);
  }

  void seal(long height) {
    sealedAt = height;
  }

  boolean isSealed() {
    return sealedAt > 0;
  }

  long getSealedAt() {
    return sealedAt;
  }

  void freezeBooks(long height) {
    frozenAt = isFrozen() ? frozenAt : height;
  }

  boolean isFrozen() {
    return frozenAt > 0;
  }

  long getFrozenAt() {
    return frozenAt;
  }

  void beginFallback(long height) {
    freezeBooks(height);
    fallbackAt = height;
  }

  boolean isInFallback() {
    return fallbackAt > 0;
  }

  long getFallbackAt() {
    return fallbackAt;
  }

  boolean isRetired(int generation) {
    return keys.get(generation).retired();
  }

  SettledBooks getBooks() {
    return books;
  }

  List<ZoneKey> getKeys() {
    return List.copyOf(keys);
  }

  private int getGeneration() {
    return keys.size() - 1;
  }

  /** A seal ends the wait for a rebuild: owners then need all that the key has signed. */
  private boolean isStopped(int generation) {
    return isRetired(generation) && !isSealed();
  }

  private static void requireCut(
      OperatorOrder.RegisterKey order, String name, long height, Hash hash) {
    if (order.cutHeight() < height
        || (order.cutHeight() == height && !order.cutHash().equals(hash))) {
      throw new ClaimRejectedException(
          "cut_height %d with cut_hash %s does not include %s, block %d with hash %s",
          order.cutHeight(), order.cutHash(), name, height, hash);
    }
  }

  private static ZoneKey toKey(OperatorOrder.RegisterKey order, boolean retired) {
    return new ZoneKey(order.key(), order.cutHeight(), order.cutHash(), retired);
  }
}
