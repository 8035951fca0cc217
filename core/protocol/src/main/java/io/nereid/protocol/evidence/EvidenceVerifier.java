package io.nereid.protocol.evidence;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.Leaves;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.ledger.KeyRegistry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Verifies evidence offline against a {@link KeyRegistry}. Each method returns normally or throws
 * {@link VerificationException}. Thread-safe.
 */
public final class EvidenceVerifier {
  /** Many receipts share a block, so a header's signature is verified once. */
  private static final int MAX_CACHED_HEADERS = 8_192;

  /** The signatures that {@link #verifyAll} has collected and not verified yet. */
  private record DeferredSignatures(SignatureBatch batch, Set<SignedHeader> headers) {}

  private final KeyRegistry registry;
  private final Set<SignedHeader> verifiedHeaders;
  private final @Nullable DeferredSignatures deferred;

  public EvidenceVerifier(KeyRegistry registry) {
    this(registry, ConcurrentHashMap.newKeySet(), null);
  }

  private EvidenceVerifier(
      KeyRegistry registry,
      Set<SignedHeader> verifiedHeaders,
      @Nullable DeferredSignatures deferred) {
    this.registry = registry;
    this.verifiedHeaders = verifiedHeaders;
    this.deferred = deferred;
  }

  public KeyRegistry getRegistry() {
    return registry;
  }

  /**
   * Runs {@code check} on each item, and verifies all their signatures as one batch. {@code check}
   * must have no side effect and must not keep its verifier: it returns before the batch is
   * verified, and runs again to name the invalid item if the batch fails.
   */
  public <T> void verifyAll(List<T> items, BiConsumer<EvidenceVerifier, T> check) {
    DeferredSignatures signatures = new DeferredSignatures(new SignatureBatch(), new HashSet<>());
    EvidenceVerifier collector = new EvidenceVerifier(registry, verifiedHeaders, signatures);
    items.forEach(item -> check.accept(collector, item));
    for (boolean valid : signatures.batch.verify()) {
      if (!valid) {
        items.forEach(item -> check.accept(this, item));
        throw new VerificationException("the evidence has an invalid signature");
      }
    }
    signatures.headers.forEach(this::cacheHeader);
  }

  public void verifyHeader(SignedHeader signed) {
    if (verifiedHeaders.contains(signed)) {
      return;
    }
    BlockHeader header = signed.header();
    PublicKey key = registry.getKey(header);
    if (deferred != null) {
      if (deferred.headers.add(signed)) {
        deferred.batch.add(key, Domain.BLOCK_HEADER.encode(header), signed.signature());
      }
      return;
    }
    if (!key.verify(Domain.BLOCK_HEADER, header, signed.signature())) {
      throw new VerificationException(
          "block " + header.height() + " of zone " + header.zone() + " has an invalid signature");
    }
    cacheHeader(signed);
  }

  private void cacheHeader(SignedHeader signed) {
    if (verifiedHeaders.size() >= MAX_CACHED_HEADERS) {
      verifiedHeaders.clear();
    }
    verifiedHeaders.add(signed);
  }

  public void verifyReceipt(Receipt receipt) {
    verifyDebit(receipt.debit());
    verifyCountersignature(receipt.debit().transfer(), receipt.credit());
  }

  /** Verifies the signatures of the sender and of the sender's zone. */
  public void verifyDebit(DebitEvidence debit) {
    verifyZoneSignature(debit);
    if (deferred != null) {
      debit.transfer().addTo(deferred.batch);
    } else if (!debit.transfer().hasValidSignature()) {
      throw new VerificationException(
          "transfer " + debit.transfer().id() + " has an invalid signature");
    }
  }

  /** Verifies only the sender zone's signature, for a caller that signed the transfer itself. */
  public void verifyZoneSignature(DebitEvidence debit) {
    registry.requireNetwork(debit.terms().networkId());
    verifyInclusion(
        debit.inclusion(),
        debit.terms().sender(),
        Leaves.hashDebit(debit.transfer().id(), debit.linkSequence()));
  }

  public void verifyCountersignature(SignedTransfer transfer, Countersignature credit) {
    verifyInclusion(
        credit.inclusion(),
        transfer.terms().recipient(),
        Leaves.hashCredit(transfer.id(), credit.creditStateHash()));
  }

  public void verifyRefusal(SignedTransfer transfer, RefusalReason reason, Inclusion inclusion) {
    verifyInclusion(
        inclusion, transfer.terms().sender(), Leaves.hashRefusal(transfer.id(), reason));
  }

  /** Verifies that {@code winner} holds the position in the chain that {@code loser} names. */
  public void verifyConflict(SignedTransfer loser, DebitEvidence winner) {
    verifyDebit(winner);
    if (!winner.terms().sender().equals(loser.terms().sender())
        || winner.terms().sequence() != loser.terms().sequence()
        || winner.transfer().id().equals(loser.id())) {
      throw new VerificationException(
          "transfer " + winner.transfer().id() + " does not conflict with " + loser.id());
    }
  }

  public void verifyState(StateEvidence state) {
    verifyDebit(state.debit());
    if (!state.debit().terms().isOpenedBy(state.opening())) {
      throw new VerificationException(
          "the opening does not match next_state_hash of transfer "
              + state.debit().transfer().id());
    }
  }

  public void verifyCredit(CreditEvidence credit) {
    CreditState state = credit.state();
    verifyInclusion(
        credit.inclusion(),
        state.channel(),
        Leaves.hashCredit(state.sourceId(), state.computeHash()));
  }

  public void verifyStateRecord(StateRecord record) {
    verifyState(record.state());
    if (record.credit() != null) {
      verifyCountersignature(record.state().debit().transfer(), record.credit());
    }
    if (record.terms().isWithdrawal() != (record.status() == StateRecord.Status.WITHDRAWAL)) {
      throw new VerificationException(
          "status " + record.status() + " does not match recipient " + record.terms().recipient());
    }
  }

  public void verifyCreditRecord(CreditRecord record) {
    verifyCredit(record.credit());
    DebitEvidence debit = record.debit();
    if (debit == null) {
      return;
    }
    verifyDebit(debit);
    CreditState state = record.credit().state();
    if (!state.sourceId().equals(debit.transfer().id())
        || !state.channel().equals(debit.terms().recipient())
        || state.amount() != debit.terms().amount()) {
      throw new VerificationException(
          "credit "
              + record.getCreditSequence()
              + " does not match transfer "
              + debit.transfer().id());
    }
  }

  public void verifyBooks(SignedHeader block, Books books) {
    verifyHeader(block);
    if (books.peers().size() != registry.getZoneCount()
        || !books.computeHash().equals(block.header().booksHash())) {
      throw new VerificationException(
          "the books do not match block "
              + block.header().height()
              + " of zone "
              + block.header().zone());
    }
  }

  public void verifyCheckpoint(CheckpointEvidence evidence) {
    verifyBooks(evidence.block(), evidence.checkpoint().books());
    if (evidence.block().header().entryCount() != 1) {
      throw new VerificationException(
          "a checkpoint block has 1 entry, not " + evidence.block().header().entryCount());
    }
    new Inclusion(evidence.block(), 0, List.of()).requireLeaf(evidence.checkpoint().computeLeaf());
  }

  public void verifyTitle(TitleProof proof) {
    CheckpointEvidence evidence = proof.checkpoint();
    verifyCheckpoint(evidence);
    if (evidence.block().header().zone() != proof.channel().zone()
        || !proof.computeRoot().equals(evidence.checkpoint().titlesRoot())) {
      throw new VerificationException(
          "title " + proof.title() + " of " + proof.channel() + " is not in the checkpoint");
    }
  }

  private void verifyInclusion(Inclusion inclusion, Address channel, Hash leaf) {
    if (inclusion.header().zone() != channel.zone()) {
      throw new VerificationException(
          "zone " + inclusion.header().zone() + " signed for a channel of zone " + channel.zone());
    }
    inclusion.requireLeaf(leaf);
    verifyHeader(inclusion.block());
  }
}
