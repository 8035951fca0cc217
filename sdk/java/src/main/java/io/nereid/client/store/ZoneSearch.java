package io.nereid.client.store;

import io.nereid.client.store.KeyValueLog.TrieKey;

/** Whether the search for the key's other channels has ended. Owned by the event loop. */
public final class ZoneSearch {
  private static final TrieKey KEY = TrieKey.ofName("final-zone-search");
  private static final TrieKey FIRST_TRANSFER_KEY = TrieKey.ofName("first-transfer-signed");

  private final KeyValueLog log;
  private boolean isFinal;
  private boolean isFirstTransferSigned;

  ZoneSearch(KeyValueLog log) {
    this.log = log;
    this.isFinal = log.get(KEY, Boolean.class) != null;
    this.isFirstTransferSigned = log.get(FIRST_TRANSFER_KEY, Boolean.class) != null;
  }

  /**
   * Returns whether a search directly preceded the channel's first payment, or followed it. No
   * other channel of the key starts to pay after that, until this one is closed.
   */
  public boolean isFinal() {
    return isFinal;
  }

  /**
   * Returns whether this store has signed a first transfer, after it set its flag and searched. An
   * earlier release's transfer does not count.
   */
  public boolean isFirstTransferSigned() {
    return isFirstTransferSigned;
  }

  public void markFirstTransferSigned() {
    if (!isFirstTransferSigned) {
      isFirstTransferSigned = true;
      log.put(FIRST_TRANSFER_KEY, Boolean.class, true);
    }
  }

  public void markFinal() {
    if (!isFinal) {
      isFinal = true;
      log.put(KEY, Boolean.class, true);
    }
  }
}
