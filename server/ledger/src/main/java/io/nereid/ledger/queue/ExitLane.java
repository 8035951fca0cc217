package io.nereid.ledger.queue;

import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.contract.Instruction.Dispute;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Int128;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exits: silent and sealed zones before most live ones, round-robin by zone, largest balance first.
 * A full lane evicts the smallest exit of the zone that has the most, so dust cannot keep another
 * exit out.
 */
final class ExitLane implements Lane {
  private record QueuedExit(Dispute exit, Int128 balance, long arrivalIndex) {}

  private static final Comparator<QueuedExit> ORDER =
      Comparator.comparing(QueuedExit::balance)
          .reversed()
          .thenComparingLong(QueuedExit::arrivalIndex);

  /** While both wait, live zones get one in this many exits. */
  private static final int LIVE_ZONE_PERIOD = 8;

  private final ContractReader reader;
  private final int capacity;
  private final Map<Address, QueuedExit> exits = new HashMap<>();
  private final List<TreeSet<QueuedExit>> zones;
  private final RoundRobin silentRotation;
  private final RoundRobin liveRotation;
  private long arrivalCount;
  private long pollCount;

  ExitLane(ContractReader reader, int capacity) {
    this.reader = reader;
    this.capacity = capacity;
    this.zones = Stream.generate(() -> new TreeSet<>(ORDER)).limit(Genesis.MAX_ZONES).toList();
    this.silentRotation = new RoundRobin(zones.size());
    this.liveRotation = new RoundRobin(zones.size());
  }

  /** Adds {@code exit} or replaces its channel's. Returns false if it is the one to be evicted. */
  boolean offer(Dispute exit) {
    QueuedExit prior = exits.get(exit.channel());
    long arrivalIndex = prior == null ? arrivalCount++ : prior.arrivalIndex;
    remove(exit.channel());
    QueuedExit queued = new QueuedExit(exit, reader.computeBalance(exit), arrivalIndex);
    exits.put(exit.channel(), queued);
    zones.get(exit.zone()).add(queued);
    if (exits.size() > capacity) {
      remove(Collections.max(zones, Comparator.comparingInt(Set::size)).last().exit.channel());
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
      zones.get(channel.zone()).remove(queued);
    }
  }

  @Override
  public @Nullable Instruction poll() {
    int zone =
        ++pollCount % LIVE_ZONE_PERIOD == 0
            ? liveRotation.selectNext(index -> hasExits(index) && !reader.isSilentOrSealed(index))
            : -1;
    if (zone < 0) {
      zone = silentRotation.selectNext(index -> hasExits(index) && reader.isSilentOrSealed(index));
    }
    if (zone < 0) {
      zone = liveRotation.selectNext(this::hasExits);
    }
    if (zone < 0) {
      return null;
    }
    Dispute exit = zones.get(zone).first().exit;
    remove(exit.channel());
    return exit;
  }

  @Override
  public int size() {
    return exits.size();
  }

  private boolean hasExits(int zone) {
    return !zones.get(zone).isEmpty();
  }
}
