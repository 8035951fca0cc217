package io.nereid.client.store;

import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.Receipt;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A channel's latest receipt from each other zone. A link delivers in order, so each one proves to
 * the ledger that no earlier payment from that zone can be reclaimed either.
 */
public record LatestReceipts(KeyValueLog log) {
  /** Keeps the receipt of {@code credit}, which is verified and later than every earlier call's. */
  public void addCredit(CreditRecord credit) {
    Receipt receipt = credit.toReceipt();
    if (receipt != null && !receipt.terms().isSameZone()) {
      log.put(createKey(receipt.terms().sender().zone()), Receipt.class, receipt);
    }
  }

  public List<Receipt> listReceipts(int zoneCount) {
    return IntStream.range(0, zoneCount)
        .mapToObj(zone -> log.get(createKey(zone), Receipt.class))
        .filter(Objects::nonNull)
        .toList();
  }

  private static TrieKey createKey(int senderZone) {
    return TrieKey.ofName("zone-receipt/" + senderZone);
  }
}
