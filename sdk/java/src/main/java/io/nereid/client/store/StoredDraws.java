package io.nereid.client.store;

import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.grant.Draw;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The draws that a payee has signed and that have no outcome yet, at most one for each payment. The
 * log cannot delete a key, so they reuse numbered slots. Owned by the event loop.
 */
public final class StoredDraws {
  /** What makes two draws the same payment. {@code reference} is canonical. */
  public record Key(Address payer, Address recipient, String reference) {
    static Key of(Transfer terms) {
      return new Key(terms.sender(), terms.recipient(), terms.reference());
    }
  }

  /** {@code draw} is absent in a free slot. */
  record Slot(@Nullable Draw draw) {}

  private record OpenDraw(int slotIndex, Draw draw) {}

  private static final int DRAW_TABLE = 5;

  private final KeyValueLog log;
  private final Map<Key, OpenDraw> drawsByKey = new LinkedHashMap<>();
  private final Deque<Integer> freeSlots = new ArrayDeque<>();
  private final Map<Integer, Long> blockTimesByZone = new HashMap<>();

  StoredDraws(KeyValueLog log) {
    this.log = log;
    for (int index = 0; ; index++) {
      Slot slot = log.get(TrieKey.ofSequence(DRAW_TABLE, index), Slot.class);
      if (slot == null) {
        return;
      } else if (slot.draw == null) {
        freeSlots.add(index);
      } else {
        drawsByKey.put(Key.of(slot.draw.terms()), new OpenDraw(index, slot.draw));
      }
    }
  }

  public @Nullable Draw find(Key key) {
    OpenDraw open = drawsByKey.get(key);
    return open == null ? null : open.draw;
  }

  /**
   * Replaces any draw of the same payment. The store's next commit makes it durable.
   *
   * @param blockTime a time that a block of the payer's zone has reached
   */
  public void put(Draw draw, long blockTime) {
    Key key = Key.of(draw.terms());
    remove(key);
    blockTimesByZone.merge(key.payer.zone(), blockTime, Math::max);
    if (freeSlots.isEmpty()) {
      removeExpired();
    }
    int index = freeSlots.isEmpty() ? drawsByKey.size() : freeSlots.remove();
    drawsByKey.put(key, new OpenDraw(index, draw));
    log.put(TrieKey.ofSequence(DRAW_TABLE, index), Slot.class, new Slot(draw));
  }

  public void remove(Key key) {
    OpenDraw open = drawsByKey.remove(key);
    if (open != null) {
      freeSlots.add(open.slotIndex);
      log.put(TrieKey.ofSequence(DRAW_TABLE, open.slotIndex), Slot.class, new Slot(null));
    }
  }

  /** An expired draw is paid or void, and the zone's search tells which. */
  private void removeExpired() {
    drawsByKey.values().stream()
        .map(open -> open.draw.terms())
        .filter(it -> it.expiresAt() < blockTimesByZone.getOrDefault(it.sender().zone(), 0L))
        .toList()
        .forEach(terms -> remove(Key.of(terms)));
  }
}
