package io.nereid.client.store;

import io.nereid.client.rpc.RefreshingVerifier;
import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerHead;

/**
 * Keeps a ledger head once the zones' keys differ from those of the genesis, so that a cold start
 * downloads none. Owned by the event loop.
 */
final class StoredKeys {
  private static final TrieKey KEYS_HEAD = TrieKey.ofName("keys-head");

  private final KeyValueLog log;
  private final RefreshingVerifier verifier;
  private KeyRegistry storedRegistry;

  /** Passes the stored head to {@code verifier}. */
  StoredKeys(KeyValueLog log, RefreshingVerifier verifier, Genesis genesis) {
    this.log = log;
    this.verifier = verifier;
    LedgerHead head = log.get(KEYS_HEAD, LedgerHead.class);
    this.storedRegistry = head == null ? KeyRegistry.fromGenesis(genesis) : head.toRegistry();
    if (head != null && head.getHeight() > verifier.getLedgerHeight()) {
      verifier.acceptHead(head);
    }
  }

  void writeChanges() {
    KeyRegistry registry = verifier.getCurrent().getRegistry();
    if (!registry.equals(storedRegistry)) {
      log.put(KEYS_HEAD, LedgerHead.class, verifier.findHead().orElseThrow());
    }
    // Also if they are equal, so that the next comparison ends at the identity.
    storedRegistry = registry;
  }
}
