package io.nereid.client.wallet;

import io.nereid.client.References;
import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.DrawClient;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.GrantClient;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.GrantStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Draws payments from other channels, under the mandates and holds whose grantee is this wallet's
 * key and whose recipient is its channel. Owned by the event loop, like {@link AsyncWallet}. An
 * invalid argument throws at once.
 */
public final class Payee {
  private final WalletContext wallet;
  private final DrawQueue queue;
  private final Address recipient;

  Payee(WalletContext wallet) {
    this(wallet, new DrawQueue(), wallet.owner().channel());
  }

  private Payee(WalletContext wallet, DrawQueue queue, Address recipient) {
    this.wallet = wallet;
    this.queue = queue;
    this.recipient = recipient;
  }

  /**
   * Returns the payee that draws for {@code channel}, in place of the wallet's own. Thread-safe.
   */
  public Payee withRecipient(Address channel) {
    return new Payee(wallet, queue, channel);
  }

  /**
   * Verifies that the payer's zone has logged a grant for this key, and returns its status now. The
   * caller checks the terms, and that it has not accepted the grant's id for another order.
   */
  public CompletableFuture<GrantStatus> verifyGrant(GrantEvidence evidence, Duration timeout) {
    requireCapturable(evidence);
    Deadline deadline = createDeadline(timeout);
    int zone = evidence.grants().terms().channel().zone();
    return getGrantStatus(evidence.grants(), timeout)
        .thenCompose(
            status ->
                wallet
                    .network()
                    .getVerifier()
                    .verify(zone, evidence, EvidenceVerifier::verifyGrant, deadline)
                    .thenApply(unused -> status));
  }

  /** Returns whether the grant can still pay, and how much. Poll it to learn of an exit. */
  public CompletableFuture<GrantStatus> getGrantStatus(GrantChain grants, Duration timeout) {
    requireGrantee(grants);
    return new DrawClient(wallet.network())
        .readStatus(grants, wallet.signer().key(), createDeadline(timeout));
  }

  /**
   * Draws {@code amount} under a mandate. The payer's channel pays the recipient once for {@code
   * reference}, however often and from wherever this is called, and whoever signs the payment. A
   * timeout is a status, as for {@link AsyncWallet#pay}.
   */
  public CompletableFuture<PaymentResult> charge(
      GrantChain mandate, long amount, String reference, Duration timeout) {
    requireKind(mandate, Grant.Kind.MANDATE);
    return drawPayment(mandate, amount, reference, timeout);
  }

  /**
   * Like {@link #charge}, for a part of a hold. The payer must not be able to guess {@code
   * reference}, or it can pay a smaller amount under it first.
   */
  public CompletableFuture<PaymentResult> capture(
      GrantChain hold, long amount, String reference, Duration timeout) {
    requireKind(hold, Grant.Kind.HOLD);
    return drawPayment(hold, amount, reference, timeout);
  }

  /** Returns what became of a charge or a capture, also after the grant's end. It draws nothing. */
  public CompletableFuture<PaymentLookup> getCharge(
      GrantChain grants, String reference, Duration timeout) {
    return createCall(grants, 1, reference, timeout)
        .findPayment(queue.waitForCalls(grants.terms().channel()));
  }

  /** Completes once the mandate can never pay again. */
  public CompletableFuture<Void> endMandate(GrantChain mandate, Duration timeout) {
    requireKind(mandate, Grant.Kind.MANDATE);
    return revokeGrant(mandate, timeout);
  }

  /** Releases what the hold still reserves. This wallet's earlier captures are tried first. */
  public CompletableFuture<Void> voidHold(GrantChain hold, Duration timeout) {
    requireKind(hold, Grant.Kind.HOLD);
    return revokeGrant(hold, timeout);
  }

  private CompletableFuture<PaymentResult> drawPayment(
      GrantChain grants, long amount, String reference, Duration timeout) {
    return queue.addCall(grants.terms().channel(), createCall(grants, amount, reference, timeout));
  }

  private CompletableFuture<Void> revokeGrant(GrantChain grants, Duration timeout) {
    requireGrantee(grants);
    Deadline deadline = createDeadline(timeout);
    NetworkClient network = wallet.network();
    Address payer = grants.terms().channel();
    return Futures.limitWait(wallet.getLoop(), queue.waitForCalls(payer), timeout)
        .thenCompose(
            unused ->
                network.getTopologyFollower().discoverZone(payer.zone(), deadline.getRemaining()))
        .thenCompose(
            unused ->
                new GrantClient(network)
                    .revokeGrant(grants.terms(), wallet.signer().key(), deadline.getRemaining()))
        .handle(
            (unused, failure) -> {
              // A seal has ended every grant of the zone.
              if (failure != null && !(Futures.unwrap(failure) instanceof ZoneSealedException)) {
                throw new CompletionException(Futures.unwrap(failure));
              }
              return null;
            });
  }

  private DrawCall createCall(GrantChain grants, long amount, String reference, Duration timeout) {
    requireGrantee(grants);
    String canonical = References.canonicalize(References.requireValid(reference));
    RefundReference.requireUnreserved(canonical);
    Payment payment = new Payment(recipient, amount, canonical);
    return new DrawCall(wallet, grants, payment, createDeadline(timeout));
  }

  private void requireGrantee(GrantChain grants) {
    Grant.Terms terms = grants.terms();
    PublicKey key = wallet.signer().key().getPublicKey();
    Hash networkId = wallet.network().getNetworkId();
    if (!terms.grantee().equals(key) || !terms.networkId().equals(networkId)) {
      throw new IllegalArgumentException(
          "the grant is for key %s of network %s, expected key %s of network %s"
              .formatted(terms.grantee(), terms.networkId(), key, networkId));
    }
    // A payer could otherwise authorize this key to pay another channel of the payer's own.
    if (!recipient.equals(terms.recipient())) {
      throw new IllegalArgumentException(
          "the grant's recipient is " + terms.recipient() + ", expected " + recipient);
    }
  }

  /** A zone logs a hold whose total is reserved, even if its terms let no capture take that. */
  private static void requireCapturable(GrantEvidence evidence) {
    Grant.Terms terms = evidence.grants().terms();
    long logTime = evidence.inclusion().header().time();
    VerificationException.require(
        terms.kind() != Grant.Kind.HOLD
            || (terms.limits().paymentLimit() == terms.limits().periodLimit()
                && terms.startsAt() <= logTime),
        "the hold has %s and starts_at %d, expected equal limits and a start by %d",
        terms.limits(),
        terms.startsAt(),
        logTime);
  }

  private static void requireKind(GrantChain grants, Grant.Kind expected) {
    if (grants.terms().kind() != expected) {
      throw new IllegalArgumentException(
          "kind is " + grants.terms().kind() + ", expected " + expected);
    }
  }

  private Deadline createDeadline(Duration timeout) {
    return Deadline.after(wallet.getLoop(), timeout);
  }
}
