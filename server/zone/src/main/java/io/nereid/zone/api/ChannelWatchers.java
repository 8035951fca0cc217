package io.nereid.zone.api;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.ChainStream;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.zone.ZoneLimits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Passes each released block's records to the open streams. Owned by the client loop. */
final class ChannelWatchers {
  /** An open stream, or a gateway's subscription. */
  interface Watcher {
    /** {@code credit} is null for a state, whose finality a later block decides. */
    void onAdvanced(long sequence, @Nullable CreditRecord credit);

    ReadAuthorization getToken();

    /** Returns false until the token's signatures are checked. */
    default boolean isVerified() {
      return true;
    }

    /** This replica no longer leads, or the token's delegate is revoked. */
    void onClosed(ApiError error);
  }

  private record Key(PublicKey owner, ChainName chain) {}

  /** Is never iterated for a block, so the enum's identity hash does not reach a simulation. */
  private final Map<Key, List<Watcher>> watchers = new LinkedHashMap<>();

  private int watcherCount;

  /** Closes {@code watcher} if too many streams are open. */
  void add(Address channel, ChainName chain, Watcher watcher) {
    if (!tryAdd(channel, chain, watcher, Watcher::isVerified)) {
      watcher.onClosed(ChainStream.TOO_MANY_STREAMS);
    }
  }

  /**
   * Adds {@code watcher} if there is room. It does not count against {@link #add}, so forged tokens
   * keep no stream of the owner out.
   */
  boolean addUnverified(Address channel, ChainName chain, Watcher watcher) {
    return tryAdd(channel, chain, watcher, _ -> true);
  }

  private boolean tryAdd(
      Address channel, ChainName chain, Watcher watcher, Predicate<Watcher> isCounted) {
    Key key = new Key(channel.key(), chain);
    if (watcherCount >= ZoneLimits.MAX_WATCHERS
        || watchers.getOrDefault(key, List.of()).stream().filter(isCounted).count()
            >= ZoneLimits.MAX_WATCHERS_PER_CHAIN) {
      return false;
    }
    watcherCount++;
    watchers.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(watcher);
    return true;
  }

  void remove(Address channel, ChainName chain, Watcher watcher) {
    Key key = new Key(channel.key(), chain);
    List<Watcher> chainWatchers = watchers.get(key);
    if (chainWatchers != null && chainWatchers.remove(watcher)) {
      watcherCount--;
      if (chainWatchers.isEmpty()) {
        watchers.remove(key);
      }
    }
  }

  void onReleased(ProvenBlock block) {
    List<Entry> entries = watchers.isEmpty() ? List.of() : block.getBlock().entries();
    for (int index = 0; index < entries.size(); index++) {
      switch (entries.get(index)) {
        case Entry.Debit debit -> {
          Transfer terms = debit.transfer().terms();
          listWatchers(terms.sender(), ChainName.STATES)
              .forEach(watcher -> watcher.onAdvanced(terms.sequence(), null));
        }
        case Entry.Credit credit -> pushCredit(credit.transfer().terms().recipient(), block, index);
        case Entry.LedgerCredit credit -> pushCredit(credit.event().channel(), block, index);
        default -> {}
      }
    }
  }

  void closeRevoked(Revocation.Terms terms) {
    for (ChainName chain : ChainName.values()) {
      for (Watcher watcher : listWatchers(terms.channel(), chain)) {
        if (terms.equals(watcher.getToken().toRevocationTerms())) {
          watcher.onClosed(terms.toReadError());
        }
      }
    }
  }

  void closeAll(ApiError error) {
    watchers.values().stream().flatMap(List::stream).toList().forEach(it -> it.onClosed(error));
  }

  private void pushCredit(Address channel, ProvenBlock block, int index) {
    List<Watcher> listening = listWatchers(channel, ChainName.CREDITS);
    if (!listening.isEmpty()) {
      CreditRecord credit = block.getCreditRecord(index);
      listening.forEach(watcher -> watcher.onAdvanced(credit.getCreditSequence(), credit));
    }
  }

  /** Returns a copy, since a watcher may remove itself. */
  private List<Watcher> listWatchers(Address channel, ChainName chain) {
    return List.copyOf(watchers.getOrDefault(new Key(channel.key(), chain), List.of()));
  }
}
