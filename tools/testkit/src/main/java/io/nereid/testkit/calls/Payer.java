package io.nereid.testkit.calls;

import io.nereid.client.submit.Submitter;
import io.nereid.client.wallet.Payment;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.testkit.load.LoadRuntime;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A funded channel that signs without a store, to build long chains quickly. For one thread. */
final class Payer {
  static final long BALANCE = 1_000_000_000;
  private static final Duration TRANSFER_LIFETIME = Duration.ofSeconds(25);

  private final SecureRandom random = new SecureRandom();
  private final SigningKey key = SigningKey.generate(random);
  private final Hash networkId;
  private final Address address;
  private Totals totals = Totals.ZERO.addCredit(BALANCE);
  private long sequence;
  private Hash stateHash;

  /** The caller pays {@link #BALANCE} to the new channel. */
  Payer(Hash networkId, int zone) {
    this.networkId = networkId;
    this.address = new Address(zone, key.getPublicKey());
    this.stateHash = Transfer.computeInitialStateHash(networkId, address);
  }

  Address getAddress() {
    return address;
  }

  Submission signPayment(Payment payment) {
    totals = totals.addDebit(payment.amount());
    StateOpening opening = new StateOpening(totals, Hash.generate(random));
    Transfer terms =
        Transfer.create(
            networkId,
            address,
            payment.recipient(),
            payment.amount(),
            ++sequence,
            stateHash,
            System.currentTimeMillis() + TRANSFER_LIFETIME.toMillis(),
            payment.reference(),
            opening);
    stateHash = terms.nextStateHash();
    return new Submission(SignedTransfer.sign(terms, key), opening);
  }

  /** Returns once all {@code payments} have verified receipts, and throws if one has none. */
  void payAll(LoadRuntime runtime, List<Payment> payments) {
    List<Submission> submissions = payments.stream().map(this::signPayment).toList();
    Submitter submitter = runtime.getSubmitters().getFirst();
    runtime.run(
        () ->
            CompletableFuture.allOf(
                submissions.stream()
                    .map(submission -> submitTransfer(submitter, submission))
                    .toArray(CompletableFuture<?>[]::new)));
  }

  static CompletableFuture<Void> submitTransfer(Submitter submitter, Submission submission) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    submitter.submit(
        submission,
        CallFixture.TIMEOUT,
        outcome -> {
          if (outcome instanceof Outcome.Final) {
            result.complete(null);
          } else {
            result.completeExceptionally(
                new VerificationException("the outcome is " + outcome + ", expected a receipt"));
          }
        });
    return result;
  }
}
