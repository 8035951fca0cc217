package io.nereid.ledger.queue;

import io.nereid.ledger.LedgerLimits;
import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.contract.Instruction.Dispute;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Int128;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exits: silent and sealed zones before most live ones, and round-robin by zone. A zone's largest
 * balance and its oldest exit take turns, since stale evidence can show any balance.
 *
 * <p>A full lane evicts the smallest exit of the zone that has the most, so dust cannot keep
 * another exit out. Half of the lane is exempt from that, and goes to the exits that were first
 * tried earliest, so one that is retried outlasts any flood of later ones.
 */
final class ExitLane implements Lane {
  private record QueuedExit(Dispute exit, Int128 balance, long arrivalIndex) {}

  private static final class ZoneQueue {
    final TreeSet<QueuedExit> byBalance = new TreeSet<>(ORDER);
    final TreeSet<QueuedExit> byAge = new TreeSet<>(AGE_ORDER);
    final TreeSet<QueuedExit> evictable = new TreeSet<>(ORDER);
    long pollCount;
  }

  private static final Comparator<QueuedExit> AGE_ORDER =
      Comparator.comparingLong(QueuedExit::arrivalIndex);

  private static final Comparator<QueuedExit> ORDER =
      Comparator.comparing(QueuedExit::balance).reversed().thenComparing(AGE_ORDER);

  private final ContractReader reader;
  private final int capacity;
  private final Map<Address, QueuedExit> exits = new HashMap<>();
  private final List<ZoneQueue> zones;
  private final RoundRobin silentRotation;
  private final RoundRobin liveRotation;
  private final TreeSet<QueuedExit> exempt = new TreeSet<>(AGE_ORDER);
  private final ArrivalOrder arrivals = new ArrivalOrder();
  private long pollCount;

  ExitLane(ContractReader reader, int capacity) {
    this.reader = reader;
    this.capacity = capacity;
    this.zones = Stream.generate(ZoneQueue::new).limit(Genesis.MAX_ZONES).toList();
    this.silentRotation = new RoundRobin(zones.size());
    this.liveRotation = new RoundRobin(zones.size());
  }

  /** Adds {@code exit} or replaces its channel's. Returns false if it is the one to be evicted. */
  boolean offer(Dispute exit) {
    QueuedExit prior = exits.get(exit.channel());
    long arrivalIndex = prior == null ? arrivals.assignIndex(exit.channel()) : prior.arrivalIndex;
    remove(exit.channel());
    QueuedExit queued = new QueuedExit(exit, reader.computeBalance(exit), arrivalIndex);
    exits.put(exit.channel(), queued);
    ZoneQueue zone = zones.get(exit.zone());
    zone.byBalance.add(queued);
    zone.byAge.add(queued);
    exempt.add(queued);
    if (exempt.size() > capacity / 2) {
      QueuedExit newest = exempt.removeLast();
      zones.get(newest.exit.zone()).evictable.add(newest);
    }
    if (exits.size() > capacity) {
      ZoneQueue largest =
          zones.stream()
              .filter(candidate -> !candidate.evictable.isEmpty())
              .max(Comparator.comparingInt(candidate -> candidate.byAge.size()))
              .orElseThrow();
      QueuedExit smallest = largest.evictable.last();
      remove(smallest.exit.channel());
      arrivals.recordEviction(smallest.exit.channel(), smallest.arrivalIndex);
    }
    return exits.containsKey(exit.channel());
  }

  @Nullable Dispute find(Address channel) {
    QueuedExit queued = exits.get(channel);
    return queued == null ? null : queued.exit;
  }

  void remove(Address channel) {
    QueuedExit queued = exits.remove(channel);
    if (queued != null) {
      ZoneQueue zone = zones.get(channel.zone());
      zone.byBalance.remove(queued);
      zone.byAge.remove(queued);
      zone.evictable.remove(queued);
      exempt.remove(queued);
    }
  }

  @Override
  public @Nullable Instruction poll() {
    int zone =
        ++pollCount % LedgerLimits.LIVE_ZONE_EXIT_PERIOD == 0
            ? liveRotation.selectNext(index -> hasExits(index) && !reader.isSilentOrSealed(index))
            : -1;
    if (zone < 0) {
      zone = silentRotation.selectNext(index -> hasExits(index) && reader.isSilentOrSealed(index));
    }
    if (zone < 0) {
      zone = liveRotation.selectNext(this::hasExits);
    }
    if (zone < 0) {
      arrivals.clearEvictions();
      return null;
    }
    ZoneQueue queue = zones.get(zone);
    Dispute exit = (queue.pollCount++ % 2 == 0 ? queue.byBalance : queue.byAge).first().exit;
    remove(exit.channel());
    return exit;
  }

  @Override
  public int size() {
    return exits.size();
  }

  private boolean hasExits(int zone) {
    return !zones.get(zone).byAge.isEmpty();
  }
}
