package io.nereid.watchtower.duty;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.Claim;
import io.nereid.watchtower.history.read.ZoneArchive;
import io.nereid.watchtower.history.read.ZoneHistory;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Looks for two signatures of one zone's key that conflict: two successors of one state in its
 * chain, or a debit that another zone has credited and its chain contradicts. An honest history
 * costs one table lookup for each debit. Owned by the event loop. See journal/stolen-keys.md.
 */
final class ConflictDetector {
  private static final int MAX_ARRIVALS = 64;

  /** An arrival is looked up after this many ticks, when its block is no longer in flight. */
  private static final int ARRIVAL_TICKS = 5;

  /** A state to look up. {@code foreign} is its evidence if another zone's block holds that. */
  private record Lookup(Address channel, long sequence, @Nullable DebitEvidence foreign) {}

  /** Entry {@code index} of another zone's {@code block}, which holds a header of this zone. */
  private record Arrival(ProvenBlock block, int index, Entry.Arrival entry) {}

  private final ZoneArchive archive;
  private final DutyContext context;
  private final EquivocationDuty duty;
  private SequenceTable sequences;

  /** False until {@code sequences} includes the blocks from before this process's start. */
  private boolean isTableComplete;

  /** Debits that are out of order, or that are missing from the chain. */
  private final Deque<Lookup> suspects = new ArrayDeque<>();

  /** Debits of channels whose earlier states are in the index alone. */
  private final Deque<Lookup> unchecked = new ArrayDeque<>();

  private final Deque<Arrival> arrivals = new ArrayDeque<>();
  private long tickCount;
  private long skippedCount;
  private boolean reading;

  ConflictDetector(DutyContext context, EquivocationDuty duty) {
    this.archive = context.archive();
    this.context = context;
    this.duty = duty;
    this.sequences =
        new SequenceTable(
            context.env().loop().getRandom(), WatchtowerLimits.MAX_CONFLICT_TABLE_SLOTS);
    this.isTableComplete = archive.getHead() == null;
    context.env().loop().scheduleRepeating(WatchtowerLimits.CONFLICT_TICK_PERIOD, this::tick);
    context
        .env()
        .metrics()
        .registerCounter(
            "nereid_watchtower_skipped_conflict_checks_total",
            "Debits and arrivals that were not checked for equivocation, since a queue was full.",
            () -> skippedCount,
            "zone",
            Integer.toString(context.zone()));
  }

  /** Takes a debit of a block that has become actionable. */
  void checkDebit(Transfer terms) {
    SequenceTable.Result result = sequences.addSequence(terms.sender().key(), terms.sequence());
    if (result == SequenceTable.Result.NOT_HIGHER) {
      enqueue(
          suspects,
          new Lookup(terms.sender(), terms.sequence(), null),
          WatchtowerLimits.MAX_QUEUED_CONFLICT_LOOKUPS);
    } else if (result == SequenceTable.Result.ABSENT
        && (!isTableComplete || sequences.hasEvicted())) {
      enqueue(
          unchecked,
          new Lookup(terms.sender(), terms.sequence(), null),
          isTableComplete
              ? WatchtowerLimits.MAX_QUEUED_CONFLICT_LOOKUPS
              : WatchtowerLimits.MAX_FIRST_DEBITS);
    }
  }

  SequenceTable createTable() {
    return sequences.createEmpty();
  }

  /** Takes a table of {@link #createTable} with the sequences from before this process's start. */
  void completeTable(SequenceTable earlier) {
    unchecked.removeIf(
        lookup ->
            earlier.addSequence(lookup.channel.key(), lookup.sequence)
                    != SequenceTable.Result.NOT_HIGHER
                && !earlier.hasEvicted());
    earlier.addAll(sequences);
    sequences = earlier;
    isTableComplete = true;
  }

  /** Takes the {@link Entry.Arrival} from this zone at {@code index} of another zone's block. */
  void checkArrival(ProvenBlock block, int index) {
    Entry.Arrival entry = (Entry.Arrival) block.getEntry(index);
    if (!archive.hasRecentHeader(entry.source().header())) {
      // Zones' blocks are released in any order here, so most queued arrivals match by now.
      while (!arrivals.isEmpty() && isInChain(arrivals.getFirst())) {
        arrivals.removeFirst();
      }
      enqueue(arrivals, new Arrival(block, index, entry), MAX_ARRIVALS);
    }
  }

  private boolean isInChain(Arrival arrival) {
    return archive.hasRecentHeader(arrival.entry.source().header());
  }

  private <T> void enqueue(Deque<T> queue, T element, int maxLength) {
    if (queue.size() < maxLength) {
      queue.add(element);
    } else {
      skippedCount++;
    }
  }

  private void tick() {
    if (!context.isRegistered()) {
      return; // Peers can release blocks this early, but a proof needs the ledger's keys.
    }
    arrivals.removeIf(this::isInChain);
    if (++tickCount % ARRIVAL_TICKS == 0) {
      for (int count = Math.min(arrivals.size(), WatchtowerLimits.CONFLICT_LOOKUPS_PER_TICK);
          count > 0;
          count--) {
        compareArrival(arrivals.removeFirst());
      }
    }
    startLookups();
  }

  /** An arrival above the chain stays queued, since the zone may sign that height later. */
  private void compareArrival(Arrival arrival) {
    SignedHeader source = arrival.entry.source();
    if (source.header().height() > archive.getStatus().actionableHeight()) {
      if (duty.isActiveKey(source.header().generation())) {
        arrivals.add(arrival);
        addForeignDebit(arrival);
      }
      return;
    }
    archive.findHeader(
        source.header().height(),
        stored -> {
          if (stored != null && !stored.header().equals(source.header())) {
            duty.addConflict(stored, source);
          }
        });
  }

  /** Takes the arrival's debits in turn, one for each comparison. */
  private void addForeignDebit(Arrival arrival) {
    int debitCount = arrival.entry.proof().indices().size();
    if (debitCount == 0) {
      return;
    }
    int index = arrival.index + 1 + (int) (tickCount / ARRIVAL_TICKS % debitCount);
    try {
      DebitEvidence debit = Objects.requireNonNull(arrival.block.getCreditRecord(index).debit());
      Transfer terms = debit.terms();
      enqueue(
          suspects,
          new Lookup(terms.sender(), terms.sequence(), debit),
          WatchtowerLimits.MAX_QUEUED_CONFLICT_LOOKUPS);
    } catch (MalformedException | VerificationException e) {
      // The other zone signed an invalid proof, which says nothing about this zone's key.
      arrivals.removeLast();
    }
  }

  private void startLookups() {
    if (reading || (suspects.isEmpty() && unchecked.isEmpty())) {
      return;
    }
    List<Lookup> batch = new ArrayList<>();
    while (batch.size() < WatchtowerLimits.CONFLICT_LOOKUPS_PER_TICK
        && !(suspects.isEmpty() && unchecked.isEmpty())) {
      batch.add((suspects.isEmpty() ? unchecked : suspects).removeFirst());
    }
    reading = true;
    archive.<List<Claim.StateEquivocation>>read(
        history -> batch.stream().flatMap(lookup -> findProof(history, lookup).stream()).toList(),
        proofs -> {
          reading = false;
          if (proofs == null) {
            batch.forEach(
                lookup -> enqueue(suspects, lookup, WatchtowerLimits.MAX_QUEUED_CONFLICT_LOOKUPS));
          } else {
            proofs.forEach(duty::addConflict);
          }
        });
  }

  private static Optional<Claim.StateEquivocation> findProof(ZoneHistory history, Lookup lookup) {
    int minCount = lookup.foreign == null ? 2 : 1;
    List<DebitEvidence> debits =
        new ArrayList<>(history.listSuccessors(lookup.channel, lookup.sequence, minCount));
    if (lookup.foreign != null) {
      debits.add(lookup.foreign);
    }
    // A stolen zone key can store a debit without its owner's signature, which a proof needs.
    debits.removeIf(debit -> !debit.transfer().hasValidSignature());
    return debits.stream()
        .flatMap(
            first ->
                debits.stream()
                    .filter(second -> !first.transfer().id().equals(second.transfer().id()))
                    .filter(second -> getGeneration(first) == getGeneration(second))
                    .map(second -> new Claim.StateEquivocation(first, second)))
        .findFirst();
  }

  private static int getGeneration(DebitEvidence debit) {
    return debit.inclusion().header().generation();
  }
}
