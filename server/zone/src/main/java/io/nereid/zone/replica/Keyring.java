package io.nereid.zone.replica;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Matches the keys that a group replica holds with those that the ledger has registered. */
public final class Keyring {
  private static final Logger LOG = LoggerFactory.getLogger(Keyring.class);

  private record KeyId(int zone, int generation) {}

  private final Supplier<List<Integer>> zones;
  private final ZoneKeys source;

  /** An empty value is a missing key, which is looked up again at the next ledger block. */
  private final Map<KeyId, Optional<ReplicaKey>> keys = new HashMap<>();

  private KeyRegistry registry;

  Keyring(
      Genesis genesis,
      @Nullable LedgerHead storedHead,
      Supplier<List<Integer>> zones,
      ZoneKeys source) {
    this.zones = zones;
    this.source = source;
    registry = storedHead == null ? KeyRegistry.fromGenesis(genesis) : storedHead.toRegistry();
  }

  /** Adopts the keys of {@code head}, and returns the newest log that a held one belongs to. */
  public int refreshKeys(LedgerHead head) {
    registry = head.toRegistry();
    keys.values().removeIf(Optional::isEmpty);
    int logGeneration = 0;
    for (int zone : zones.get()) {
      int generation = getRegisteredGeneration(zone);
      ReplicaKey key = findKey(zone, generation);
      if (key == null) {
        LOG.warn("This replica lacks the key of zone {} and generation {}", zone, generation);
      } else {
        logGeneration = Math.max(logGeneration, key.logGeneration());
      }
    }
    return logGeneration;
  }

  /** Reads the keys of {@code zone} again, since a move replaces or deletes their files. */
  void forgetKeys(int zone) {
    keys.keySet().removeIf(id -> id.zone == zone);
  }

  /** Returns the newest generation that this replica has seen on the ledger. */
  int getRegisteredGeneration(int zone) {
    return Math.max(0, listRegisteredKeys(zone).size() - 1);
  }

  /** Returns false for an added zone until this replica has seen its registration. */
  boolean isRegistered(int zone) {
    return zone < registry.getZoneCount();
  }

  /** Returns the block after which the registered {@code generation} starts. */
  BlockId getCut(int zone, int generation) {
    ZoneKey key = registry.zones().get(zone).get(generation);
    return new BlockId(key.cutHeight(), key.cutHash());
  }

  /** Returns null if the key is missing, or is known to differ from the registered one. */
  @Nullable ReplicaKey findKey(int zone, int generation) {
    KeyId id = new KeyId(zone, generation);
    List<ZoneKey> registered = listRegisteredKeys(zone);
    Optional<ReplicaKey> key =
        keys.computeIfAbsent(id, _ -> Optional.ofNullable(source.findKey(zone, generation)))
            .filter(
                it -> generation >= registered.size() || matches(it, registered.get(generation)));
    keys.put(id, key);
    return key.orElse(null);
  }

  private List<ZoneKey> listRegisteredKeys(int zone) {
    return isRegistered(zone) ? registry.zones().get(zone) : List.of();
  }

  private static boolean matches(ReplicaKey held, ZoneKey registered) {
    return held.signingKey().getPublicKey().equals(registered.key());
  }
}
