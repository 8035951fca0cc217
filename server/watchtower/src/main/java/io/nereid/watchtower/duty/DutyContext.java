package io.nereid.watchtower.duty;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.protocol.ledger.ZoneDisputes;
import io.nereid.runtime.Environment;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.block.ZoneHead;
import io.nereid.watchtower.history.read.ZoneArchive;
import io.nereid.watchtower.history.read.ZoneHistory;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What every duty of one zone needs. */
record DutyContext(
    Environment env,
    Genesis genesis,
    LedgerClient ledger,
    ZoneArchive archive,
    List<NodeId> watchtowers,
    Schedule schedule) {

  int zone() {
    return archive.getZone();
  }

  /** Returns the newest ledger head. Duties start only once there is one. */
  LedgerHead getLedgerHead() {
    return Objects.requireNonNull(ledger.getHead());
  }

  /** Returns whether the newest ledger head has the zone, which its duties require. */
  boolean isRegistered() {
    LedgerHead head = ledger.getHead();
    return head != null && head.hasZone(zone());
  }

  ZoneAccount getAccount() {
    return getLedgerHead().getZone(zone());
  }

  ZoneDisputes getDisputes() {
    return getLedgerHead().getDisputes(zone());
  }

  /** Returns the totals of the link with {@code peer} after the newest actionable block. */
  LinkTotals getLink(int peer) {
    ZoneHead head = archive.getHead();
    if (head == null) {
      return LinkTotals.ZERO;
    }
    return peer == Address.LEDGER_ZONE ? head.books().ledger() : head.books().getPeer(peer);
  }

  /** Builds each key's claim off the event loop. {@code builder} returns null if none is needed. */
  <K> void readClaims(
      List<K> keys,
      BiFunction<ZoneHistory, K, @Nullable Claim> builder,
      Consumer<@Nullable Claims<K>> callback) {
    archive.read(
        history -> {
          Map<K, Claim> claims = new HashMap<>();
          long startNanos = env.loop().nanoTime();
          int readCount = 0;
          while (readCount < keys.size()
              && env.loop().nanoTime() - startNanos < WatchtowerLimits.MAX_DUTY_READ_NANOS) {
            K key = keys.get(readCount++);
            Claim claim = builder.apply(history, key);
            if (claim != null) {
              claims.put(key, claim);
            }
          }
          return new Claims<>(claims, keys.subList(readCount, keys.size()));
        },
        callback);
  }
}
