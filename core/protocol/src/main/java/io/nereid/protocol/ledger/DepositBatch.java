package io.nereid.protocol.ledger;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Many deposits from one ledger account, under one signature. Each has the id of the {@link
 * DepositOrder} with the same fields, so it executes once, whichever claims carry it.
 */
public record DepositBatch(Hash networkId, PublicKey account, List<Item> items, Hash nonce) {
  /** The JSON of a full batch fits the size limit of one claim. */
  public static final int MAX_ITEMS = 500;

  /** One deposit of a batch. */
  public record Item(Address recipient, long amount) {
    public Item {
      Ranges.requirePositive("amount", amount);
    }
  }

  public DepositBatch {
    items = List.copyOf(items);
    Ranges.require("item count", items.size(), 1, MAX_ITEMS);
    Set<Address> recipients = new HashSet<>();
    long total = 0;
    for (Item item : items) {
      total += Ranges.require("amount", item.amount, 1, Long.MAX_VALUE - total);
      if (!recipients.add(item.recipient)) {
        throw new MalformedException("recipient " + item.recipient + " occurs twice in items");
      }
    }
  }

  public List<DepositOrder> toOrders() {
    return items.stream()
        .map(item -> new DepositOrder(networkId, account, item.recipient, item.amount, nonce))
        .toList();
  }

  public Claim.Deposits sign(SigningKey key) {
    return new Claim.Deposits(this, key.sign(Domain.DEPOSIT_BATCH, this));
  }

  public Claim.Expiring signExpiring(SigningKey key, long signedAt) {
    Signature signature = new DatedOrder(Domain.DEPOSIT_BATCH.hash(this), signedAt).sign(key);
    return new Claim.Expiring(signedAt, new Claim.Deposits(this, signature));
  }
}
