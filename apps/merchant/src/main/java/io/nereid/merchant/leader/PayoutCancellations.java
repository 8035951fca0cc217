package io.nereid.merchant.leader;

import io.nereid.client.ZoneSealedException;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.merchant.store.Payouts;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * Keeps a marker in the zone for each cancelled payout. Until one of its rows has failed, nothing
 * else shows a restore of the database and the wallets. Calls throw ApiException without an answer.
 * Thread-safe.
 */
public final class PayoutCancellations {
  private static final int MAX_CONCURRENT_READS = 32;

  private final Database database;
  private final ZoneMarkers markers;

  PayoutCancellations(Database database, ZoneMarkers markers) {
    this.database = database;
    this.markers = markers;
  }

  /** Returns once no restore can undo the cancellation of the payout {@code id}. */
  public void exportCancellation(String id) {
    try {
      markers.setMarker(getMarkerName(id));
    } catch (ZoneSealedException _) {
      // A sealed zone pays nothing.
    }
  }

  /** Returns the ids of the payouts that have a marker, and that the database would still pay. */
  List<String> listLostCancellations() {
    Map<String, String> names = new TreeMap<>();
    for (String id : database.call(sql -> new OutgoingPayments(sql).listPayablePayouts())) {
      names.put(id, getMarkerName(id));
    }
    return names.entrySet().stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_READS,
                name -> Optional.of(name.getKey()).filter(_ -> markers.hasMarker(name.getValue()))))
        .flatMap(Optional::stream)
        .toList();
  }

  /** After a restore, another payout can have the same id. */
  private String getMarkerName(String id) {
    return "cancelled-payout "
        + database.call(sql -> new Payouts(sql).getRequestHash(id))
        + " "
        + id;
  }
}
