package io.nereid.client.merchant;

import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.PaymentResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;

/**
 * Moves a payout's rows to a zone that is down behind all others. Each refusal costs a round trip
 * and voids the transfers behind it, so a window of them would make the other rows time out. A
 * zone's first row shows whether it is down. The rows of one zone keep their order.
 */
final class PayoutOrder {
  private final Set<Integer> probedZones = new HashSet<>();

  /** The row indexes that wait, for each zone that is down or whose first row is open. */
  private final Map<Integer, List<Integer>> postponedIndexes = new HashMap<>();

  private final Queue<Integer> readyIndexes = new PriorityQueue<>();

  void addRow(int index, int zone) {
    List<Integer> postponed = postponedIndexes.get(zone);
    (postponed == null ? readyIndexes : postponed).add(index);
    if (probedZones.add(zone)) {
      postponedIndexes.put(zone, new ArrayList<>());
    }
  }

  OptionalInt pollReadyIndex() {
    return readyIndexes.isEmpty() ? OptionalInt.empty() : OptionalInt.of(readyIndexes.remove());
  }

  void recordResult(PaymentResult result) {
    int zone = result.payment().recipient().zone();
    boolean isZoneDown =
        result.reason() == AbandonReason.LINK_DOWN
            || result.reason() == AbandonReason.RECIPIENT_ZONE_SEALED
            || result.status() == PaymentResult.Status.PENDING;
    if (!isZoneDown && postponedIndexes.containsKey(zone)) {
      readyIndexes.addAll(postponedIndexes.remove(zone));
    }
  }

  /** Call it once no other row is left. Returns whether any row is ready. */
  boolean releasePostponedRows() {
    postponedIndexes.values().forEach(readyIndexes::addAll);
    postponedIndexes.clear();
    return !readyIndexes.isEmpty();
  }
}
