package io.nereid.merchant.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LinkBreakerTest {
  private final SigningKey payee = SigningKey.generate(new SecureRandom());
  private final List<Payment.Key> aborted = new ArrayList<>();
  private final LinkBreaker breaker = new LinkBreaker(aborted::add);

  @Test
  void zoneThatIsDownGetsOnePaymentAtATime() {
    assertThat(List.of(startPayment(1, "a"), startPayment(1, "b"), startPayment(2, "c")))
        .containsOnly(true);

    finishPayment(1, "a", AbandonReason.LINK_DOWN);
    assertThat(aborted).containsExactly(createKey(1, "b"));
    finishPayment(1, "b", null);

    assertThat(List.of(startPayment(1, "d"), startPayment(1, "e"), startPayment(2, "f")))
        .containsExactly(true, false, true);

    finishPayment(1, "d", AbandonReason.NET_DEBIT_CAP);
    assertThat(List.of(startPayment(1, "e"), startPayment(1, "g"))).containsOnly(true);
  }

  private boolean startPayment(int zone, String reference) {
    return breaker.tryStartPayment(createKey(zone, reference));
  }

  /** Without a {@code reason}, the payment was not sent. */
  private void finishPayment(int zone, String reference, AbandonReason reason) {
    Payment.Key key = createKey(zone, reference);
    breaker.finishPayment(
        key,
        new PaymentResult(
            reason == null ? PaymentResult.Status.NOT_SENT : PaymentResult.Status.ABANDONED,
            new Payment(key.recipient(), 1, reference),
            false,
            reason,
            "",
            null,
            null));
  }

  private Payment.Key createKey(int zone, String reference) {
    return new Payment.Key(new Address(zone, payee.getPublicKey()), reference);
  }
}
