package io.nereid.ledger.contract;

import io.nereid.protocol.ledger.Attestation;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.WatchtowerSlot;
import io.nereid.protocol.ledger.ZoneDisputes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who approves one zone's exits: the zone's key while it is live, and two of its watchtowers' slots
 * once it is sealed. It also times the fallback, which begins if those stay silent.
 */
final class Approvals {
  /** What {@code slot} has attested of an exit that is not approved yet. */
  record Vote(int slot, int exitIndex, ExitTotals totals) {}

  record Snapshot(
      List<WatchtowerSlot> slots, List<Integer> attestingSlots, List<Vote> votes, long progressAt) {
    static final Snapshot INITIAL =
        new Snapshot(ZoneDisputes.INITIAL.slots(), List.of(), List.of(), 0);
  }

  private static final int QUORUM = 2;

  private final ZoneRecord zone;
  private final List<WatchtowerSlot> slots;

  /** The slots that have attested the present books. */
  private final Set<Integer> attestingSlots;

  /** By exit index, then by slot. */
  private final Map<Integer, Map<Integer, Vote>> votes = new TreeMap<>();

  /** No countdown for an approval starts before this ledger block. */
  private long progressAt;

  Approvals(ZoneRecord zone, Snapshot snapshot) {
    this.zone = zone;
    slots = new ArrayList<>(snapshot.slots);
    attestingSlots = new TreeSet<>(snapshot.attestingSlots);
    snapshot.votes.forEach(this::addVote);
    progressAt = snapshot.progressAt;
  }

  Snapshot takeSnapshot() {
    return new Snapshot(
        getSlots(),
        List.copyOf(attestingSlots),
        votes.values().stream().flatMap(exit -> exit.values().stream()).toList(),
        progressAt);
  }

  List<WatchtowerSlot> getSlots() {
    return List.copyOf(slots);
  }

  /** A slot's generation never falls, and a lost generation never returns. */
  boolean checkSlotChange(Instruction.SetSlot change) {
    WatchtowerSlot current = slots.get(change.slot());
    WatchtowerSlot next = change.value();
    if (next.equals(current)) {
      return false;
    }
    if (next.lost()
        ? next.generation() != current.generation()
        : next.generation() <= current.generation()) {
      throw new ClaimRejectedException(
          "generation is %d, but slot %d of zone %d is at generation %d%s",
          next.generation(),
          change.slot(),
          zone.zone,
          current.generation(),
          current.lost() ? ", which is lost" : "");
    }
    if (next.key() != null
        && slots.stream().anyMatch(slot -> Objects.equals(slot.key(), next.key()))) {
      throw new ClaimRejectedException(
          "key %s already holds a slot of zone %d", next.key(), zone.zone);
    }
    return true;
  }

  void applySlotChange(Instruction.SetSlot change) {
    slots.set(change.slot(), change.value());
    // A lost watchtower's key may be stolen, so its open attestations are void.
    if (change.value().lost() && !zone.rules.isBeforeV3()) {
      attestingSlots.remove(change.slot());
      votes.values().forEach(exitVotes -> exitVotes.remove(change.slot()));
    }
  }

  boolean checkClosing(Instruction.Closing closing) {
    int approvedCount = zone.exits.getApprovedCount();
    zone.exits.requireOwners(closing.firstExitIndex(), closing.exits());
    if (closing.firstExitIndex() + closing.exits().size() <= approvedCount) {
      return false;
    }
    if (zone.authority.isSealed() || zone.authority.isRetired(closing.provenance().generation())) {
      throw new ClaimRejectedException(
          "generation %d of zone %d is retired or sealed, and cannot sign closing totals",
          closing.provenance().generation(), zone.zone);
    }
    if (closing.firstExitIndex() > approvedCount) {
      throw new ClaimRejectedException(
          "first_exit_index is %d, expected at most %d", closing.firstExitIndex(), approvedCount);
    }
    return true;
  }

  void applyClosing(Instruction.Closing closing, long height, List<LedgerEvent> events) {
    List<ExitTotals> exits = closing.exits();
    List<ExitTotals> unapproved =
        exits.subList(zone.exits.getApprovedCount() - closing.firstExitIndex(), exits.size());
    for (ExitTotals totals : unapproved) {
      zone.exits.approveNext(Observation.ofApproval(closing.provenance(), totals), events);
    }
    // A zone that works through a backlog at full speed is not sealed; one that stalls it is.
    if (unapproved.size() == ExitTotals.MAX_PER_CLAIM) {
      progressAt = height;
    }
  }

  boolean checkAttestation(Attestation attestation) {
    int slot = attestation.slot();
    ZoneAuthority.SettledBooks books = zone.authority.getBooks();
    if (!zone.authority.isSealed()) {
      throw new ClaimRejectedException("zone %d is not sealed", zone.zone);
    }
    if (!attestation.key().equals(slots.get(slot).key())) {
      throw new ClaimRejectedException(
          "key %s does not hold slot %d of zone %d", attestation.key(), slot, zone.zone);
    }
    if (attestation.height() != books.height()
        || !attestation.headerHash().equals(books.headerHash())) {
      throw new ClaimRejectedException(
          "height is %d with header_hash %s, but the books are of block %d with hash %s",
          attestation.height(), attestation.headerHash(), books.height(), books.headerHash());
    }
    zone.exits.requireOwners(attestation.firstExitIndex(), attestation.exits());
    return !(zone.authority.isFrozen() || attestingSlots.contains(slot))
        || listVotes(attestation)
            .anyMatch(vote -> !votes.getOrDefault(vote.exitIndex, Map.of()).containsValue(vote));
  }

  void applyAttestation(Attestation attestation, long height, List<LedgerEvent> events) {
    attestingSlots.add(attestation.slot());
    listVotes(attestation).forEach(this::addVote);
    if (attestingSlots.size() >= QUORUM && !zone.authority.isFrozen()) {
      zone.authority.freezeBooks(height);
      progressAt = height;
    }
    ZoneAuthority.SettledBooks books = zone.authority.getBooks();
    Provenance head = new Provenance(zone.zone, books.generation(), books.height());
    for (ExitTotals totals = findAgreement(); totals != null; totals = findAgreement()) {
      votes.remove(zone.exits.getApprovedCount());
      zone.exits.approveNext(Observation.ofApproval(head, totals), events);
      progressAt = height;
    }
  }

  /** Forgets the attestations of a head that is no longer the ledger's. */
  void discardAttestations() {
    attestingSlots.clear();
    votes.clear();
  }

  /** Requires every approval again, and restarts the countdowns at block {@code height}. */
  void revokeApprovals(long height) {
    zone.exits.revokeApprovals();
    progressAt = height;
  }

  /** Like {@link #revokeApprovals}, except for the exits that version 1 paid in full. */
  void requireApprovalsAfterV1(long height) {
    zone.exits.requireApprovalsAfterV1();
    progressAt = height;
  }

  /** Ends block {@code height}. A paid exit that is owed more later gets a whole countdown. */
  void advanceTime(long height) {
    if (zone.exits.getApprovedCount() < zone.exits.getCount()
        && getUnapprovedSince() == 0
        && getUnattestedSince() == 0) {
      progressAt = height;
    }
  }

  /** Returns since when the oldest unapproved exit has waited, or 0 if there is none. */
  long getUnapprovedSince() {
    long includedAt = zone.exits.findOldestUnapproved();
    return includedAt == 0 ? 0 : Math.max(includedAt, progressAt);
  }

  /** Returns the start of the countdown to the fallback, or 0. */
  long getUnattestedSince() {
    if (!zone.authority.isSealed() || zone.authority.isInFallback()) {
      return 0;
    }
    return zone.authority.isFrozen()
        ? getUnapprovedSince()
        : Math.max(zone.authority.getSealedAt(), progressAt);
  }

  private Stream<Vote> listVotes(Attestation attestation) {
    return IntStream.range(0, attestation.exits().size())
        .mapToObj(
            offset ->
                new Vote(
                    attestation.slot(),
                    attestation.firstExitIndex() + offset,
                    attestation.exits().get(offset)))
        .filter(vote -> vote.exitIndex >= zone.exits.getApprovedCount());
  }

  private void addVote(Vote vote) {
    votes.computeIfAbsent(vote.exitIndex, _ -> new TreeMap<>()).put(vote.slot, vote);
  }

  /** Returns the totals that a quorum has attested for the oldest unapproved exit. */
  private @Nullable ExitTotals findAgreement() {
    List<ExitTotals> attested =
        votes.getOrDefault(zone.exits.getApprovedCount(), Map.of()).values().stream()
            .map(Vote::totals)
            .toList();
    return attested.stream()
        .filter(totals -> Collections.frequency(attested, totals) >= QUORUM)
        .findFirst()
        .orElse(null);
  }
}
