package io.nereid.merchant.leader;

import io.nereid.merchant.store.ApiKeys;
import io.nereid.merchant.store.Database;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a marker in the zone for each revoked API key, so that it stays revoked if the wallets are
 * restored with the database. For one thread at a time.
 */
final class KeyRevocations {
  private static final String PREFIX = "api-key ";

  private final Database database;
  private final ZoneMarkers markers;
  private final Set<String> markedHashes = new HashSet<>();
  private boolean hasImported;

  KeyRevocations(Database database, ZoneMarkers markers) {
    this.database = database;
    this.markers = markers;
  }

  /** Revokes the keys that have a marker, until that has succeeded once. */
  void importRevocations() {
    if (!hasImported) {
      List<String> revoked =
          listHashes(false).stream().filter(hash -> markers.hasMarker(PREFIX + hash)).toList();
      database.call(sql -> new ApiKeys(sql).mergeRevocations(revoked));
      hasImported = true;
    }
  }

  void exportRevocations() {
    for (String hash : listHashes(true)) {
      if (!markedHashes.contains(hash) && !markers.hasMarker(PREFIX + hash)) {
        markers.setMarker(PREFIX + hash);
      }
      markedHashes.add(hash);
    }
  }

  private List<String> listHashes(boolean isRevoked) {
    return database.call(sql -> new ApiKeys(sql).listSecretHashes(isRevoked));
  }
}
