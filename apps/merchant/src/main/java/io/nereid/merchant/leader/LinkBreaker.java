package io.nereid.merchant.leader;

import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps payments to a zone that is down out of the wallet's queue, except for one at a time. Each
 * refusal costs a round trip and voids the transfers behind it, so a window of them would starve
 * all others. Owned by the wallet's event loop.
 */
final class LinkBreaker {
  private final Map<Integer, Set<Payment.Key>> openPayments = new HashMap<>();
  private final Set<Integer> downZones = new HashSet<>();
  private final Consumer<Payment.Key> aborter;

  /** {@code aborter} ends an open payment as its timeout would. */
  LinkBreaker(Consumer<Payment.Key> aborter) {
    this.aborter = aborter;
  }

  /** Returns false if the payment must wait. Otherwise, call {@link #finishPayment} at its end. */
  boolean tryStartPayment(Payment.Key key) {
    Set<Payment.Key> open = getOpenPayments(key);
    if (downZones.contains(key.recipient().zone()) && !open.isEmpty()) {
      return false;
    }
    open.add(key);
    return true;
  }

  /** {@code result} is null if the wallet has thrown. */
  void finishPayment(Payment.Key key, @Nullable PaymentResult result) {
    Set<Payment.Key> open = getOpenPayments(key);
    open.remove(key);
    if (result == null) {
      return;
    }
    if (result.reason() == AbandonReason.LINK_DOWN) {
      if (downZones.add(key.recipient().zone())) {
        List.copyOf(open).forEach(aborter);
      }
    } else if (result.debit() != null ? !result.duplicate() : result.reason() != null) {
      downZones.remove(key.recipient().zone());
    }
  }

  private Set<Payment.Key> getOpenPayments(Payment.Key key) {
    return openPayments.computeIfAbsent(key.recipient().zone(), _ -> new HashSet<>());
  }
}
