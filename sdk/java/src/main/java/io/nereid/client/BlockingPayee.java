package io.nereid.client;

import io.nereid.client.wallet.Payee;
import io.nereid.client.wallet.PaymentLookup;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.GrantStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The blocking form of {@link Payee}, which documents each call. Thread-safe. */
public final class BlockingPayee {
  private final Connection connection;
  private final Payee payee;
  private final Supplier<Duration> timeout;

  BlockingPayee(Connection connection, Payee payee, Supplier<Duration> timeout) {
    this.connection = connection;
    this.payee = payee;
    this.timeout = timeout;
  }

  public BlockingPayee withRecipient(Address channel) {
    return new BlockingPayee(connection, payee.withRecipient(channel), timeout);
  }

  public GrantStatus verifyGrant(GrantEvidence evidence) {
    return connection.await(() -> payee.verifyGrant(evidence, timeout.get()));
  }

  public GrantStatus getGrantStatus(GrantChain grants) {
    return connection.await(() -> payee.getGrantStatus(grants, timeout.get()));
  }

  public PaymentResult charge(GrantChain mandate, long amount, String reference) {
    return connection.join(chargeAsync(mandate, amount, reference));
  }

  /** Starts a charge. Dependent stages of the result run on the event loop and must not block. */
  public CompletableFuture<PaymentResult> chargeAsync(
      GrantChain mandate, long amount, String reference) {
    return connection.submit(() -> payee.charge(mandate, amount, reference, timeout.get()));
  }

  public PaymentResult capture(GrantChain hold, long amount, String reference) {
    return connection.await(() -> payee.capture(hold, amount, reference, timeout.get()));
  }

  public PaymentLookup getCharge(GrantChain grants, String reference) {
    return connection.await(() -> payee.getCharge(grants, reference, timeout.get()));
  }

  public void endMandate(GrantChain mandate) {
    connection.await(() -> payee.endMandate(mandate, timeout.get()));
  }

  public void voidHold(GrantChain hold) {
    connection.await(() -> payee.voidHold(hold, timeout.get()));
  }
}
