package io.nereid.watchtower.history.trim;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.disk.LogCursor;
import io.nereid.watchtower.archive.EncodedBlock;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.history.log.HistoryStore;
import io.nereid.watchtower.history.log.TrimPoint;
import io.nereid.watchtower.history.read.BlockReader;
import io.nereid.watchtower.history.read.RetentionPolicy;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Selects the notes of a segment that are still needed, and archives its copies of older blocks,
 * which repairs the archive.
 */
final class NoteTrimTask implements TrimTask {
  private final HistoryStore store;
  private final TrimPoint start;
  private final long endPosition;
  private long position;
  private boolean hasFoundDamage;

  NoteTrimTask(HistoryStore store, long endPosition) {
    this.store = store;
    this.start = store.getTrimPoint();
    this.endPosition = endPosition;
    this.position = start.position();
  }

  boolean hasFoundDamage() {
    return hasFoundDamage;
  }

  @Override
  public boolean isComplete() {
    return position >= endPosition;
  }

  @Override
  public List<LogNote> runStep(
      IntFunction<BlockReader> readers, IntFunction<RetentionPolicy> policies) {
    // A set, since a restart during a trim appends its notes again.
    Set<LogNote> notes = new LinkedHashSet<>();
    Map<Integer, NavigableMap<Long, EncodedBlock>> copiesByZone = new TreeMap<>();
    LogCursor cursor = new LogCursor(store.getLog(), position);
    while (cursor.getPosition() < Math.min(endPosition, position + STEP_BYTES)) {
      byte[] record = cursor.readNext();
      hasFoundDamage |= record == null;
      LogNote note = record != null && LogNote.isNote(record) ? LogNote.decode(record) : null;
      if (note instanceof LogNote.Replacement(int zone, long height, Bytes payload)
          && height <= start.getHeight(zone)) {
        EncodedBlock copy = EncodedBlock.wrap(payload);
        copiesByZone.computeIfAbsent(zone, _ -> new TreeMap<>()).put(height, copy);
        notes.addAll(policies.apply(zone).listRetainedNotes(copy.decode(), payload));
      } else if (note instanceof LogNote.Evidence evidence
          && policies.apply(evidence.getInclusion().header().zone()).isLatest(evidence)) {
        notes.add(note);
      } else if (note instanceof LogNote.SealedRevocation) {
        notes.add(note);
      }
    }
    copiesByZone
        .values()
        .forEach(copies -> store.getArchive().storeBlocks(List.copyOf(copies.values())));
    position = cursor.getPosition();
    return List.copyOf(notes);
  }
}
