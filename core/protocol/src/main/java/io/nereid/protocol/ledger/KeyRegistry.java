package io.nereid.protocol.ledger;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.UnconfirmedEvidenceException;
import io.nereid.protocol.core.VerificationException;
import java.util.Collections;
import java.util.List;

/** The zones' keys, by zone and generation, and their status, as of some ledger block. */
public record KeyRegistry(Hash networkId, List<List<ZoneKey>> zones, List<ZoneStatus> statuses) {
  /**
   * What the ledger's account of a zone says about that zone's evidence.
   *
   * @param usableHeight the last block whose entries the ledger accepts. Between a key's retirement
   *     and the rebuild or seal, it is that of the settled books.
   * @param reclaimedZones the recipient zones of this zone's reclaimed transfers
   */
  public record ZoneStatus(long usableHeight, boolean sealed, List<Integer> reclaimedZones) {
    static final ZoneStatus INITIAL = new ZoneStatus(Long.MAX_VALUE, false, List.of());

    static ZoneStatus of(ZoneAccount account) {
      return new ZoneStatus(
          account.isKeyRetired() && !account.isSealed() ? account.booksHeight() : Long.MAX_VALUE,
          account.isSealed(),
          account.reclaimed().stream().map(ZoneAccount.Reclaimed::recipientZone).toList());
    }
  }

  public KeyRegistry(Hash networkId, List<List<ZoneKey>> zones) {
    this(networkId, zones, Collections.nCopies(zones.size(), ZoneStatus.INITIAL));
  }

  /** Returns the registry before any key was replaced. */
  public static KeyRegistry fromGenesis(Genesis genesis) {
    return new KeyRegistry(
        genesis.computeNetworkId(),
        genesis.zones().stream()
            .map(zone -> List.of(new ZoneKey(zone.key(), 0, Hash.ZERO, false)))
            .toList());
  }

  /** For a caller that proves equivocation, or that applies the rule of retired keys itself. */
  public KeyRegistry acceptRetiredKeys() {
    return new KeyRegistry(
        networkId,
        zones,
        statuses.stream()
            .map(it -> new ZoneStatus(Long.MAX_VALUE, it.sealed, it.reclaimedZones))
            .toList());
  }

  /** Requires that the ledger would act on an entry of the validly signed block {@code header}. */
  public void requireUsable(BlockHeader header) {
    if (header.generation() == zones.get(header.zone()).size() - 1
        && header.height() > statuses.get(header.zone()).usableHeight) {
      throw new UnconfirmedEvidenceException(
          "block %d of zone %d is signed by the retired key of generation %d; it counts only if a rebuild includes it or the zone is sealed"
              .formatted(header.height(), header.zone(), header.generation()));
    }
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
    boolean superseded = false;
    for (int later = generation + 1; later < keys.size() && !superseded; later++) {
      superseded = header.height() > keys.get(later).cutHeight();
    }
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
