package io.nereid.client.store;

import io.nereid.client.store.KeyValueLog.TrieKey;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** How far the repeated search for the key's other channels has come. Owned by the event loop. */
public final class ZoneSearch {
  private static final TrieKey KEY = TrieKey.ofName("zone-search");

  record Stored(boolean isFinal, List<Integer> unsearchedZones) {}

  private final KeyValueLog log;
  private final Set<Integer> unsearchedZones = new TreeSet<>();
  private boolean isFinal;
  private boolean isChanged;

  ZoneSearch(KeyValueLog log) {
    this.log = log;
    Stored stored = log.get(KEY, Stored.class);
    if (stored != null) {
      isFinal = stored.isFinal;
      unsearchedZones.addAll(stored.unsearchedZones);
    }
  }

  /**
   * Returns whether a search directly preceded the channel's first payment, or followed it. No
   * other channel of the key starts to pay after that, until this one is closed.
   */
  public boolean isFinal() {
    return isFinal;
  }

  public void markFinal() {
    isChanged |= !isFinal;
    isFinal = true;
  }

  /** Returns the zones that a later start asks again. */
  public Set<Integer> listUnsearchedZones() {
    return Set.copyOf(unsearchedZones);
  }

  public void setSearched(int zone, boolean isSearched) {
    isChanged |= isSearched ? unsearchedZones.remove(zone) : unsearchedZones.add(zone);
  }

  void writeChanges() {
    if (isChanged) {
      isChanged = false;
      log.put(KEY, Stored.class, new Stored(isFinal, List.copyOf(unsearchedZones)));
    }
  }
}
