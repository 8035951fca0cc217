package io.nereid.client.store;

import io.nereid.client.NearDuplicates;
import io.nereid.client.References;
import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.StateRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a key's stored payments by recipient and reference. Owned by the event loop. */
public final class PaymentIndex {
  private static final int MAX_SIMILAR_REFERENCES = 16;

  /** The latest references that share one of {@link NearDuplicates#listKeys}. */
  record SimilarReferences(List<String> references) {}

  private final KeyValueLog log;
  private final LongFunction<StateRecord> states;
  private boolean hasOtherChannels;

  PaymentIndex(KeyValueLog log, LongFunction<StateRecord> states, boolean hasOtherChannels) {
    this.log = log;
    this.states = states;
    this.hasOtherChannels = hasOtherChannels;
  }

  /** Returns the payment with the canonical {@code reference}, from any channel of the key. */
  public @Nullable StateRecord findPayment(Address recipient, String reference) {
    Long sequence = log.get(createKey("reference", recipient, reference), Long.class);
    if (sequence != null) {
      return states.apply(sequence);
    }
    return hasOtherChannels
        ? log.get(createKey("other-channel", recipient, reference), StateRecord.class)
        : null;
  }

  /**
   * Returns the paid references that the unpaid, canonical {@code reference} may be a rewrite of.
   */
  public List<String> listNearDuplicates(Address recipient, String reference) {
    List<String> candidates = new ArrayList<>();
    for (String key : NearDuplicates.listKeys(reference)) {
      if (!key.equals(reference) && findPayment(recipient, key) != null) {
        candidates.add(key);
      }
      candidates.addAll(listSimilarReferences(recipient, key));
    }
    return candidates.stream()
        .filter(paid -> NearDuplicates.isNearDuplicate(paid, reference))
        .toList();
  }

  /** Returns the paid references {@code batchName/NUMBER}, oldest first. */
  public List<String> listNumberedReferences(Address recipient, String batchName) {
    List<String> references = new ArrayList<>();
    for (String reference = findLastNumbered(recipient, batchName);
        !reference.isEmpty();
        reference =
            Objects.requireNonNull(
                log.get(createKey("previous-numbered", recipient, reference), String.class))) {
      references.add(reference);
    }
    Collections.reverse(references);
    return references;
  }

  /** Returns the sum of the stored refunds of {@code paymentId} to {@code payer}. */
  public Int128 getRefundedAmount(Address payer, Hash paymentId) {
    return Objects.requireNonNullElse(
        log.get(createKey("refunded", payer, paymentId), Int128.class), Int128.ZERO);
  }

  /** Adds the key of a refund that version 2 of the store indexed with its white space. */
  void addMissingRefundKey(Transfer terms) {
    if (terms.reference().startsWith(RefundReference.PREFIX)
        && findPayment(terms.recipient(), References.canonicalize(terms.reference())) == null) {
      addReference(terms);
    }
  }

  /** Writes nothing for most states of version 1, since uncommitted records stay on the heap. */
  void addMissingReference(Transfer terms) {
    TrieKey key =
        createKey("reference", terms.recipient(), References.canonicalize(terms.reference()));
    if (log.get(key, Long.class) == null) {
      log.put(key, Long.class, terms.sequence());
    }
  }

  /** Adds the keys for payouts that version 2 of the store did not write. */
  void addPayoutKeys(Transfer terms) {
    String reference = References.canonicalize(terms.reference());
    addSimilarReference(terms.recipient(), reference);
    addNumberedReference(terms.recipient(), reference);
  }

  /** Indexes a state of the wallet's channel. Call it once for each. */
  void addState(Transfer terms) {
    addReference(terms);
    RefundReference.parse(terms.reference())
        .ifPresent(
            refund ->
                log.put(
                    createKey("refunded", terms.recipient(), refund.paymentId()),
                    Int128.class,
                    getRefundedAmount(terms.recipient(), refund.paymentId()).add(terms.amount())));
  }

  private void addReference(Transfer terms) {
    String reference = References.canonicalize(terms.reference());
    TrieKey key = createKey("reference", terms.recipient(), reference);
    Long indexedSequence = log.get(key, Long.class);
    // A stolen device can repeat a reference. The first state is the payment, as in a search.
    if (indexedSequence == null || terms.sequence() < indexedSequence) {
      log.put(key, Long.class, terms.sequence());
    }
    addSimilarReference(terms.recipient(), reference);
    addNumberedReference(terms.recipient(), reference);
  }

  boolean isMarkedFirst(Transfer terms) {
    return log.get(createKey("first", terms.sender(), terms.sequence()), Boolean.class) != null;
  }

  void markFirst(Transfer terms) {
    log.put(createKey("first", terms.sender(), terms.sequence()), Boolean.class, true);
  }

  @Nullable StateRecord findMemberOfOtherChannel(Address sender, long sequence) {
    return log.get(createKey("other-member", sender, sequence), StateRecord.class);
  }

  void putStateOfOtherChannel(StateRecord record) {
    if (record.terms().split() != null) {
      log.put(
          createKey("other-member", record.terms().sender(), record.terms().sequence()),
          StateRecord.class,
          record);
    }
    Address recipient = record.terms().recipient();
    String reference = References.canonicalize(record.terms().reference());
    hasOtherChannels = true;
    log.put(createKey("other-channel", recipient, reference), StateRecord.class, record);
    addSimilarReference(recipient, reference);
    addNumberedReference(recipient, reference);
  }

  /** The references of one batch name and recipient are a linked list, which ends with "". */
  private void addNumberedReference(Address recipient, String reference) {
    String batchName = References.findBatchName(reference).orElse(null);
    if (batchName == null) {
      return;
    }
    TrieKey link = createKey("previous-numbered", recipient, reference);
    if (log.get(link, String.class) == null) {
      log.put(link, String.class, findLastNumbered(recipient, batchName));
      log.put(createKey("last-numbered", recipient, batchName), String.class, reference);
    }
  }

  private String findLastNumbered(Address recipient, String batchName) {
    return Objects.requireNonNullElse(
        log.get(createKey("last-numbered", recipient, batchName), String.class), "");
  }

  /** A reference that is its own key needs no entry, since the exact index finds it. */
  private void addSimilarReference(Address recipient, String reference) {
    for (String key : NearDuplicates.listKeys(reference)) {
      if (key.equals(reference)) {
        continue;
      }
      List<String> stored = listSimilarReferences(recipient, key);
      if (!stored.contains(reference)) {
        List<String> references =
            Stream.concat(Stream.of(reference), stored.stream())
                .limit(MAX_SIMILAR_REFERENCES)
                .toList();
        log.put(
            createKey("similar", recipient, key),
            SimilarReferences.class,
            new SimilarReferences(references));
      }
    }
  }

  private List<String> listSimilarReferences(Address recipient, String key) {
    SimilarReferences stored =
        log.get(createKey("similar", recipient, key), SimilarReferences.class);
    return stored == null ? List.of() : stored.references;
  }

  private static TrieKey createKey(String table, Address address, Object suffix) {
    return TrieKey.ofName(table + "/" + address.zone() + "/" + address.key() + "/" + suffix);
  }
}
