package io.nereid.watchtower.duty;

import io.nereid.protocol.ledger.Claim;
import java.util.List;
import java.util.Map;

/** The claims of a batch of keys. A key that is in neither field needs none. */
record Claims<K>(Map<K, Claim> byKey, List<K> unreadKeys) {
  Claims(Map<K, Claim> byKey) {
    this(byKey, List.of());
  }
}
