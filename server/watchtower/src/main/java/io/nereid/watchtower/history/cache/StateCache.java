package io.nereid.watchtower.history.cache;

import io.nereid.protocol.api.CompactPage;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.Disk;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Finished copies of recent states on the disk, each with a pointer to its channel's previous one.
 * A channel's last states then take one read each and no index lookup, whatever the size of the
 * history. Any state may be absent, and is then read from the log. Owned by the event loop. See
 * journal/history-pages.md.
 */
public final class StateCache {
  /** A state from the log costs about as much as this many that the cache skips. */
  private static final int MAX_READS_PER_STATE = 4;

  /** A read of the cache, which blocks and may run on any thread. */
  public interface Lookup {
    Lookup NONE = Map::of;

    /** Returns the states that the cache has, by sequence. */
    Map<Long, StateRecord> readStates();
  }

  private final EventLoop loop;
  private final Disk directory;
  private final int fileBytes;
  private final int fileCount;
  private final Set<Integer> eligibleZones;
  private final Map<Integer, CachedZone> zones = new HashMap<>();
  private final LongAdder hitCount = new LongAdder();
  private @Nullable RecordRing ring;

  /** It touches {@code directory} only after the first lookup in one of {@code eligibleZones}. */
  public StateCache(
      EventLoop loop, Disk directory, int fileBytes, int fileCount, Set<Integer> eligibleZones) {
    this.loop = loop;
    this.directory = directory;
    this.fileBytes = fileBytes;
    this.fileCount = fileCount;
    this.eligibleZones = eligibleZones;
  }

  /** Returns how many states the lookups have found. */
  public long getHitCount() {
    return hitCount.sum();
  }

  /** Takes a zone's next released block. */
  public void addBlock(ProvenBlock block) {
    CachedZone zone = zones.get(block.getHeader().zone());
    if (zone != null
        && loop.nanoTime() - zone.lookupNanos
            < WatchtowerLimits.STATE_CACHE_IDLE_TIMEOUT.toNanos()) {
      zone.finalStates.addBlock(block);
    }
  }

  /**
   * Prepares a read of the {@code count} states from {@code fromSequence} on, of a chain that ends
   * at {@code headSequence}. The zone's later states are cached from now on.
   */
  public Lookup startLookup(Address channel, long fromSequence, int count, long headSequence) {
    if (!eligibleZones.contains(channel.zone())) {
      return Lookup.NONE;
    }
    if (ring == null) {
      ring = new RecordRing(loop, directory, fileBytes, fileCount);
    }
    RecordRing records = ring;
    CachedZone zone = zones.computeIfAbsent(channel.zone(), _ -> new CachedZone(records));
    zone.lookupNanos = loop.nanoTime();
    if (headSequence - fromSequence
        >= Math.min(WatchtowerLimits.MAX_STATE_CACHE_DEPTH, (long) MAX_READS_PER_STATE * count)) {
      return Lookup.NONE;
    }
    long pointer = zone.pointers.getPointer(channel.key());
    return () -> followChain(records, pointer, channel, fromSequence, count);
  }

  /**
   * A chain is in the order in which its states became final, which may differ from that of their
   * sequences. It also has the states of channels with the same fingerprint.
   */
  private Map<Long, StateRecord> followChain(
      RecordRing records, long firstPointer, Address channel, long fromSequence, int count) {
    Map<Long, StateRecord> states = new HashMap<>();
    long pointer = firstPointer;
    for (int depth = 0;
        depth < WatchtowerLimits.MAX_STATE_CACHE_DEPTH
            && pointer != RecordRing.NO_RECORD
            && states.size() < count;
        depth++) {
      byte[] record = records.findRecord(pointer);
      if (record == null) {
        break;
      }
      pointer = ByteBuffer.wrap(record).getLong();
      StateRecord state =
          CompactPage.STATES
              .decode(Arrays.copyOfRange(record, Long.BYTES, record.length))
              .states()
              .getFirst();
      long offset = state.terms().sequence() - fromSequence;
      if (state.terms().sender().equals(channel)) {
        if (offset < 0) {
          break;
        } else if (offset < count) {
          states.put(state.terms().sequence(), state);
        }
      }
    }
    hitCount.add(states.size());
    return states;
  }

  private final class CachedZone {
    final FinalStates finalStates = new FinalStates(this::appendState);
    final PointerTable pointers;
    private final RecordRing records;
    long lookupNanos;

    CachedZone(RecordRing records) {
      this.records = records;
      this.pointers =
          new PointerTable(
              loop.getRandom().nextLong(),
              WatchtowerLimits.MAX_STATE_CACHE_SLOTS,
              records::isRetained);
    }

    private void appendState(StateRecord state) {
      PublicKey owner = state.terms().sender().key();
      byte[] encoded = CompactPage.STATES.encode(new StatePage(List.of(state), 0));
      long pointer =
          records.appendRecord(
              ByteBuffer.allocate(Long.BYTES + encoded.length)
                  .putLong(pointers.getPointer(owner))
                  .put(encoded)
                  .array());
      if (pointer != RecordRing.NO_RECORD) {
        pointers.setPointer(owner, pointer);
      }
    }
  }
}
