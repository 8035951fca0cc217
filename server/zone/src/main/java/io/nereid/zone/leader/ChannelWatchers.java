package io.nereid.zone.leader;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.evidence.ProvenBlock;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Tells open streams that a released block has changed their channel. */
public final class ChannelWatchers {
  private static final int MAX_WATCHERS = 8_192;

  /** An open stream. */
  public interface Watcher {
    void onChanged();

    /** This replica no longer leads. */
    void onClosed();
  }

  private final Map<PublicKey, Set<Watcher>> watchers = new LinkedHashMap<>();
  private int watcherCount;

  /** Returns false if too many streams are open. */
  public boolean add(Address channel, Watcher watcher) {
    if (watcherCount >= MAX_WATCHERS) {
      return false;
    }
    watcherCount++;
    return watchers.computeIfAbsent(channel.key(), _ -> new LinkedHashSet<>()).add(watcher);
  }

  public void remove(Address channel, Watcher watcher) {
    Set<Watcher> channelWatchers = watchers.get(channel.key());
    if (channelWatchers != null && channelWatchers.remove(watcher)) {
      watcherCount--;
      if (channelWatchers.isEmpty()) {
        watchers.remove(channel.key());
      }
    }
  }

  void onReleased(ProvenBlock block) {
    if (watchers.isEmpty()) {
      return;
    }
    Set<Watcher> changed = new LinkedHashSet<>();
    for (Entry entry : block.getBlock().entries()) {
      Address channel =
          switch (entry) {
            case Entry.Debit debit -> debit.transfer().terms().sender();
            case Entry.Credit credit -> credit.transfer().terms().recipient();
            case Entry.LedgerCredit credit -> credit.event().channel();
            default -> null;
          };
      if (channel != null) {
        changed.addAll(watchers.getOrDefault(channel.key(), Set.of()));
      }
    }
    changed.forEach(Watcher::onChanged);
  }

  void closeAll() {
    watchers.values().stream().flatMap(Set::stream).toList().forEach(Watcher::onClosed);
  }
}
