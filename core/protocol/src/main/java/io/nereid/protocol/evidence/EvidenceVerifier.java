package io.nereid.protocol.evidence;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.Leaves;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Backports;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.UnconfirmedEvidenceException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.ZoneKey;
import io.nereid.protocol.merkle.SumNode;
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
   * Requires that the newest key of {@code zone} has signed {@code terms}. No block holds such an
   * answer to a nonce, so an older key, which may be stolen, does not count.
   */
  public void verifyAnswer(int zone, Domain domain, Record terms, Signature signature) {
    List<List<ZoneKey>> keys = getRegistry().zones();
    VerificationException.require(
        zone < keys.size()
            && Backports.getLast(keys.get(zone)).key().verify(domain, terms, signature),
        "zone %s has not signed %s with its newest key",
        zone,
        terms);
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

  public void verifySplitReceipt(SplitReceipt proof) {
    proof.requireConsistent();
    verifyReceipt(proof.receipt());
  }

  /** Verifies that the zone of {@code channel} has logged {@code entry}. */
  public void verifyEntry(Address channel, Entry entry, Inclusion inclusion) {
    verifyInclusion(inclusion, channel, entry.computeLeaf());
  }

  /** Verifies the signatures of the sender and of the sender's zone. */
  public void verifyDebit(DebitEvidence debit) {
    verifyZoneSignature(debit);
    verifyTransfer(debit.transfer());
  }

  /** Verifies the signature and the authority of the transfer's signer. */
  public void verifyTransfer(SignedTransfer transfer) {
    if (deferred != null) {
      transfer.addTo(deferred.batch);
    } else if (!transfer.hasValidSignature()) {
      transfer.requireConsistent();
      throw new VerificationException("transfer " + transfer.id() + " has an invalid signature");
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
    verifyCountersignature(transfer.id(), transfer.terms().recipient(), credit);
  }

  public void verifyCountersignature(Hash sourceId, Address recipient, Countersignature credit) {
    verifyInclusion(
        credit.inclusion(), recipient, Leaves.hashCredit(sourceId, credit.creditStateHash()));
  }

  public void verifyRefusal(SignedTransfer transfer, RefusalReason reason, Inclusion inclusion) {
    verifyInclusion(
        inclusion, transfer.terms().sender(), Leaves.hashRefusal(transfer.id(), reason));
  }

  /** Verifies a refusal by any zone, for a reader who has only the transfer's id. */
  public void verifyRefusal(Hash transferId, RefusalReason reason, Inclusion inclusion) {
    verifyInclusion(inclusion, inclusion.header().zone(), Leaves.hashRefusal(transferId, reason));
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

  /** Verifies that the owner authorized a grant, and that its zone logged it. */
  public void verifyGrant(GrantEvidence evidence) {
    GrantChain grants = evidence.grants();
    registry.requireNetwork(grants.terms().networkId());
    grants.requireConsistent();
    verifyEntry(grants.terms().channel(), new Entry.Granted(grants), evidence.inclusion());
    VerificationException.require(
        SignatureBatch.verifyGroups(List.of(grants), GrantChain::addTo)[0],
        "grant %s has an invalid signature",
        grants.terms().computeId());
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
    verifyStatus(record.terms(), record.status());
  }

  /** No signature covers {@code status}, so it must fit the signed terms and the ledger's head. */
  public void verifyStatus(Transfer terms, StateRecord.Status status) {
    boolean isByLedger =
        status == StateRecord.Status.RECLAIMED || status == StateRecord.Status.DELIVERED;
    int recipientZone = terms.recipient().zone();
    VerificationException.require(
        terms.isWithdrawal() == (status == StateRecord.Status.WITHDRAWAL)
            && !(isByLedger && (terms.isSameZone() || recipientZone >= registry.getZoneCount())),
        "status %s does not match recipient %s",
        status,
        terms.recipient());
    if (!isByLedger) {
      return;
    }
    KeyRegistry.ZoneStatus sender = registry.statuses().get(terms.sender().zone());
    boolean isConfirmed =
        status == StateRecord.Status.RECLAIMED
            ? sender.reclaimedZones().contains(recipientZone)
            : sender.sealed() || registry.statuses().get(recipientZone).sealed();
    if (!isConfirmed) {
      throw new UnconfirmedEvidenceException(
          "the ledger's head does not allow status %s on the link from zone %d to zone %d"
              .formatted(status, terms.sender().zone(), recipientZone));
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
    if (books.peers().size() > registry.getZoneCount()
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
    // The tree counts a negative title as zero, so an overpaid exit raises it above the books.
    Entry.Checkpoint checkpoint = evidence.checkpoint();
    VerificationException.require(
        checkpoint.titlesRoot().sum().equals(checkpoint.books().titlesTotal()),
        "the sum tree of zone %d holds %s, but its titles_total is %s",
        evidence.block().header().zone(),
        checkpoint.titlesRoot().sum(),
        checkpoint.books().titlesTotal());
    checkpoint.books().requireConsistent(evidence.block().header().zone());
  }

  public void verifyTitle(TitleProof proof) {
    CheckpointEvidence evidence = proof.checkpoint();
    verifyCheckpoint(evidence);
    registry.requireUsable(evidence.block().header());
    if (evidence.block().header().zone() != proof.channel().zone()
        || proof.title().isGreaterThan(evidence.checkpoint().titlesRoot().sum())
        || !proof.computeRoot().equals(evidence.checkpoint().titlesRoot().hash())) {
      throw new VerificationException(
          "title " + proof.title() + " of " + proof.channel() + " is not in the checkpoint");
    }
  }

  /** Verifies that the titles of {@code list} are all the leaves of its checkpoint, and its sum. */
  public void verifyTitleList(TitleList list) {
    verifyCheckpoint(list.checkpoint());
    SumNode root = list.computeRoot();
    SumNode signed = list.checkpoint().checkpoint().titlesRoot();
    VerificationException.require(
        root.equals(signed),
        "the titles yield the root %s with sum %s, but the checkpoint has %s with sum %s",
        root.hash(),
        root.sum(),
        signed.hash(),
        signed.sum());
  }

  private void verifyInclusion(Inclusion inclusion, Address channel, Hash leaf) {
    verifyInclusion(inclusion, channel.zone(), leaf);
  }

  private void verifyInclusion(Inclusion inclusion, int zone, Hash leaf) {
    if (inclusion.header().zone() != zone) {
      throw new VerificationException(
          "zone " + inclusion.header().zone() + " signed for a channel of zone " + zone);
    }
    inclusion.requireLeaf(leaf);
    verifyHeader(inclusion.block());
    registry.requireUsable(inclusion.header());
  }
}
