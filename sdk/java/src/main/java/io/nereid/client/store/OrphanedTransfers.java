package io.nereid.client.store;

import io.nereid.client.References;
import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The transfers that may have been sent, and whose calls have ended without an outcome. Only a
 * repeated call sends one again. Each stays here until the chain shows that it is paid or can no
 * longer be.
 */
public final class OrphanedTransfers {

  private static final TrieKey KEY = TrieKey.ofName("orphans");
  private static final TrieKey LOST_EXPIRY_KEY = TrieKey.ofName("lost-transfer-expiry");
  private static final TrieKey INSTANCE_KEY = TrieKey.ofName("instance");
  private static final long UNKNOWN_EXPIRY = Long.MAX_VALUE;

  record Stored(List<Submission> submissions) {}

  private final KeyValueLog log;

  /** In sequence order. */
  private final List<Submission> submissions = new ArrayList<>();

  private boolean isChanged;

  /** The zone time until which a transfer of a lost store may be valid; 0 once none can be. */
  private long lostTransferExpiry;

  OrphanedTransfers(KeyValueLog log) {
    this.log = log;
    this.lostTransferExpiry = Objects.requireNonNullElse(log.get(LOST_EXPIRY_KEY, Long.class), 0L);
    Stored stored = log.get(KEY, Stored.class);
    if (stored != null) {
      submissions.addAll(stored.submissions);
    }
  }

  public List<Submission> listAll() {
    return Collections.unmodifiableList(submissions);
  }

  /** Returns an orphan that pays {@code recipient} with the canonical {@code reference}. */
  public @Nullable Transfer findTransfer(Address recipient, String reference) {
    for (Submission submission : submissions) {
      Transfer terms = submission.terms();
      if (terms.recipient().equals(recipient)
          && References.canonicalize(terms.reference()).equals(reference)) {
        return terms;
      }
    }
    return null;
  }

  /** Removes and returns the orphan that {@code condition} accepts, if there is one. */
  public Optional<Submission> take(Predicate<Transfer> condition) {
    Optional<Submission> found =
        submissions.stream().filter(item -> condition.test(item.terms())).findFirst();
    isChanged |= found.isPresent() && submissions.remove(found.get());
    return found;
  }

  /** Removes those that depend on {@code abandoned}. */
  public void removeSuccessorsOf(Transfer abandoned) {
    removeWithSuccessors(terms -> terms.priorStateHash().equals(abandoned.nextStateHash()));
  }

  /** Removes the unsigned ones that {@code view} shows to have expired, or to follow an exit. */
  public void removeExpired(ChannelView view) {
    dateLostTransfers(view);
    removeWithSuccessors(
        terms ->
            terms.sequence() > view.sequence()
                && (view.exiting() || view.computeMinBlockTime() > terms.expiresAt()));
  }

  /**
   * Returns the latest expiry of any orphan, and of the lost transfers once a view has dated it.
   */
  public long getMaxExpiry() {
    return submissions.stream()
        .mapToLong(submission -> submission.terms().expiresAt())
        .reduce(lostTransferExpiry == UNKNOWN_EXPIRY ? 0 : lostTransferExpiry, Math::max);
  }

  /** Removes those that {@code cancellation} covers, which the zone has refused as expired. */
  public void removeCancelled(Transfer cancellation) {
    if (lostTransferExpiry <= cancellation.expiresAt()) {
      excludeLostTransfers();
    }
    removeWithSuccessors(
        terms ->
            terms.sequence() >= cancellation.sequence()
                && terms.expiresAt() <= cancellation.expiresAt());
  }

  /** Removes those beyond {@code lastSequence}, at which the chain has ended for good. */
  public void removeAfter(long lastSequence) {
    excludeLostTransfers();
    removeWithSuccessors(terms -> terms.sequence() > lastSequence);
  }

  /** Records that this store replaces one whose last transfers may still reach the zone. */
  public void expectLostTransfers() {
    setLostTransferExpiry(UNKNOWN_EXPIRY);
  }

  /**
   * Expects lost transfers if the store was last opened, or else created, with another {@code
   * instanceId}, and so is a copy. Returns whether anything has changed.
   */
  public boolean recordInstance(String instanceId, @Nullable String firstId) {
    String lastId = log.get(INSTANCE_KEY, String.class);
    if (instanceId.equals(lastId)) {
      return false;
    }
    log.put(INSTANCE_KEY, String.class, instanceId);
    if (lastId != null || (firstId != null && !firstId.equals(instanceId))) {
      expectLostTransfers();
    }
    return true;
  }

  public boolean mayHaveLostTransfers() {
    return lostTransferExpiry > 0;
  }

  /** Returns true if lost transfers are still expected, and all expire before {@code zoneTime}. */
  public boolean haveLostTransfersExpired(long zoneTime) {
    return mayHaveLostTransfers() && lostTransferExpiry < zoneTime;
  }

  public void excludeLostTransfers() {
    setLostTransferExpiry(0);
  }

  /**
   * The first view after a restore bounds the lost transfers' expiry, and a later one passes it.
   */
  public void dateLostTransfers(ChannelView view) {
    if (view.exiting()
        || view.creditSequence() == 0
        || view.computeMinBlockTime() > lostTransferExpiry) {
      excludeLostTransfers();
    } else if (lostTransferExpiry == UNKNOWN_EXPIRY) {
      setLostTransferExpiry(view.zoneTime() + Transfer.MAX_LIFETIME_MILLIS);
    }
  }

  private void setLostTransferExpiry(long expiry) {
    if (expiry != lostTransferExpiry) {
      lostTransferExpiry = expiry;
      log.put(LOST_EXPIRY_KEY, Long.class, expiry);
    }
  }

  void add(Submission submission) {
    submissions.add(submission);
    submissions.sort(Comparator.comparingLong(item -> item.terms().sequence()));
    isChanged = true;
  }

  /** Removes those that the zone's signature on {@code state} decides. */
  void removeDecidedBy(Transfer state) {
    if (!submissions.isEmpty()) {
      isChanged |= submissions.removeIf(submission -> submission.terms().equals(state));
      removeWithSuccessors(
          terms ->
              terms.sequence() == state.sequence()
                  || (terms.sequence() == state.sequence() + 1
                      && !terms.priorStateHash().equals(state.nextStateHash())));
    }
  }

  void writeChanges() {
    if (isChanged) {
      isChanged = false;
      log.put(KEY, Stored.class, new Stored(submissions));
    }
  }

  private void removeWithSuccessors(Predicate<Transfer> isAbandoned) {
    Set<Hash> abandonedStates = new HashSet<>();
    for (Iterator<Submission> iterator = submissions.iterator(); iterator.hasNext(); ) {
      Transfer terms = iterator.next().terms();
      if (isAbandoned.test(terms) || abandonedStates.contains(terms.priorStateHash())) {
        abandonedStates.add(terms.nextStateHash());
        iterator.remove();
        isChanged = true;
      }
    }
  }
}
