package io.nereid.testkit.check;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.DebitEvidence;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Payees draw each reference of a channel once, and never one that they were told is unpaid. */
final class DrawnOnce extends Invariant {
  private record Key(Address payer, Address recipient, String reference) {}

  private final Map<Key, Hash> transferIds = new HashMap<>();
  private final Set<Key> abandonedKeys = new HashSet<>();

  DrawnOnce(History history) {
    super("Grants", history);
  }

  void recordAbandonment(Address payer, Address recipient, String reference) {
    Key key = new Key(payer, recipient, reference);
    abandonedKeys.add(key);
    checkAbandonment(key);
  }

  @Override
  void onDebit(DebitEvidence debit) {
    if (debit.transfer().hasPayeeSigner()) {
      Transfer terms = debit.terms();
      Key key = new Key(terms.sender(), terms.recipient(), terms.reference());
      Hash id = debit.transfer().id();
      Hash first = transferIds.computeIfAbsent(key, _ -> id);
      require(first.equals(id), "%s was drawn by %s and by %s", key, first, id);
      checkAbandonment(key);
    }
  }

  private void checkAbandonment(Key key) {
    require(
        !(abandonedKeys.contains(key) && transferIds.containsKey(key)),
        "%s was abandoned, and drawn by %s",
        key,
        String.valueOf(transferIds.get(key)));
  }
}
