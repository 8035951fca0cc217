package io.nereid.protocol.ledger;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.VerificationException;
import java.util.List;

/** The zones' keys, by zone and generation, as of some ledger block. */
public record KeyRegistry(Hash networkId, List<List<ZoneKey>> zones) {
  /** Returns the registry before any key was replaced. */
  public static KeyRegistry fromGenesis(Genesis genesis) {
    return new KeyRegistry(
        genesis.computeNetworkId(),
        genesis.zones().stream()
            .map(zone -> List.of(new ZoneKey(zone.key(), 0, Hash.ZERO, false)))
            .toList());
  }

  public int getZoneCount() {
    return zones.size();
  }

  public void requireNetwork(Hash actual) {
    if (!actual.equals(networkId)) {
      throw new VerificationException("network_id is " + actual + ", expected " + networkId);
    }
  }

  /** Returns the key that must have signed {@code header}, or throws if the header is void. */
  public PublicKey getKey(BlockHeader header) {
    requireNetwork(header.networkId());
    int generation = header.generation();
    List<ZoneKey> keys = header.zone() < zones.size() ? zones.get(header.zone()) : List.of();
    if (generation >= keys.size()) {
      throw new VerificationException(
          "zone " + header.zone() + " has no registered key of generation " + generation);
    }
    boolean superseded =
        keys.subList(generation + 1, keys.size()).stream()
            .anyMatch(later -> header.height() > later.cutHeight());
    if (superseded || header.height() <= keys.get(generation).cutHeight()) {
      throw new VerificationException(
          "generation "
              + generation
              + " of zone "
              + header.zone()
              + " cannot sign height "
              + header.height());
    }
    return keys.get(generation).key();
  }
}
