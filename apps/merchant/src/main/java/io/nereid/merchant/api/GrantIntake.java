package io.nereid.merchant.api;

import io.nereid.client.Connection;
import io.nereid.client.Signer;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.DrawClient;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.GrantClient;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.merchant.RequestException;
import io.nereid.merchant.leader.ZoneMonitor;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.StoredGrant;
import io.nereid.merchant.store.StoredGrants;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.UnconfirmedEvidenceException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.GrantStatus;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Checks and stores the mandates and holds that shoppers present. Thread-safe. */
public final class GrantIntake {
  private static final Duration ZONE_TIMEOUT = Duration.ofSeconds(5);

  private final Database database;
  private final Connection connection;
  private final Signer signer;
  private final ZoneMonitor zone;
  private final Batcher<StoredGrant, Integer> insertions;

  public GrantIntake(Database database, Connection connection, Signer signer, ZoneMonitor zone) {
    this.database = database;
    this.connection = connection;
    this.signer = signer;
    this.zone = zone;
    this.insertions =
        new Batcher<>(
            batch -> database.callInTransaction(sql -> new StoredGrants(sql).insertGrants(batch)));
  }

  /**
   * Returns the stored grant with the request's idempotency key. A new one must pass {@code
   * timeCheck}, which gets the network's time, and be active in its zone.
   */
  StoredGrant acceptGrant(
      ApiRequest request,
      StoredGrant.Kind kind,
      GrantEvidence evidence,
      long amount,
      LongConsumer timeCheck) {
    String id = request.getIdempotencyKey();
    Grant.Terms terms = evidence.grants().terms();
    requireOrder(id, kind, terms);
    Ranges.require("amount", amount, 1, evidence.grants().computePaymentLimit());
    StoredGrant stored =
        database
            .call(sql -> new StoredGrants(sql).findGrant(kind, id))
            .orElseGet(
                () -> {
                  long now = zone.getNetworkTime().toEpochMilli();
                  timeCheck.accept(now);
                  requireActive(evidence);
                  insertions.call(
                      new StoredGrant(
                          kind,
                          id,
                          evidence.grants(),
                          amount,
                          now,
                          StoredGrant.Status.ACTIVE,
                          0,
                          0));
                  return database
                      .call(sql -> new StoredGrants(sql).findGrant(kind, id))
                      .orElseThrow();
                });
    if (!stored.terms().equals(terms) || stored.amount() != amount) {
      throw new RequestException(
          RequestException.Code.CONFLICT,
          "Idempotency-Key '%s' was used with grant %s and amount %d"
              .formatted(id, stored.terms().computeId(), stored.amount()));
    }
    return stored;
  }

  /**
   * Voids a rejected hold of the order {@code id}, which its payer cannot release, and returns
   * whether it did. A hold that the server has accepted stays.
   *
   * @param fitsOrder whether an earlier request, which a restore has lost, may have accepted it
   */
  boolean voidRejectedHold(String id, GrantEvidence evidence, boolean fitsOrder) {
    Grant.Terms terms = evidence.grants().terms();
    if (database
        .call(sql -> new StoredGrants(sql).findGrant(StoredGrant.Kind.HOLD, id))
        .map(stored -> stored.terms().equals(terms))
        .orElse(fitsOrder)) {
      return false;
    }
    try {
      requireOrder(id, StoredGrant.Kind.HOLD, terms);
      if (readState(evidence) != GrantStatus.State.ACTIVE) {
        return false;
      }
    } catch (MalformedException _) {
      return false;
    }
    connection.await(
        () ->
            new GrantClient(connection.getNetwork())
                .revokeGrant(terms, signer.key(), ZONE_TIMEOUT));
    return true;
  }

  private void requireOrder(String id, StoredGrant.Kind kind, Grant.Terms terms) {
    requireField(
        "kind", terms.kind(), kind == StoredGrant.Kind.HOLD ? Grant.Kind.HOLD : Grant.Kind.MANDATE);
    requireField("network_id", terms.networkId(), signer.networkId());
    requireField("recipient", terms.recipient(), signer.address());
    requireField("grantee", terms.grantee(), signer.address().key());
    // Whoever sees a grant could otherwise present it for an order of their own.
    requireField("label", terms.label(), id);
  }

  static void requireField(String name, @Nullable Object actual, Object expected) {
    if (!expected.equals(actual)) {
      throw new MalformedException(
          "the grant's %s is '%s', expected '%s'".formatted(name, actual, expected));
    }
  }

  private void requireActive(GrantEvidence evidence) {
    GrantStatus.State state = readState(evidence);
    if (state != GrantStatus.State.ACTIVE) {
      throw new RequestException(
          RequestException.Code.CONFLICT,
          "the grant's state is %s, expected active"
              .formatted(state.name().toLowerCase(Locale.ROOT)));
    }
  }

  /** Verifies {@code evidence} first. */
  private GrantStatus.State readState(GrantEvidence evidence) {
    NetworkClient network = connection.getNetwork();
    int payerZone = evidence.grants().terms().channel().zone();
    try {
      return connection.await(
          () -> {
            Deadline deadline = Deadline.after(network.getLoop(), ZONE_TIMEOUT);
            return network
                .getTopologyFollower()
                .discoverZone(payerZone, ZONE_TIMEOUT)
                .thenCompose(
                    _ ->
                        network
                            .getVerifier()
                            .verify(
                                network.requireZone(payerZone),
                                evidence,
                                EvidenceVerifier::verifyGrant,
                                deadline))
                .thenCompose(
                    _ ->
                        new DrawClient(network)
                            .readStatus(evidence.grants(), signer.key(), deadline)
                            .exceptionallyCompose(GrantIntake::reportUnknownState))
                .thenApply(GrantStatus::state);
          });
    } catch (UnconfirmedEvidenceException e) {
      throw new RequestException(RequestException.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
    } catch (VerificationException e) {
      throw new MalformedException("the grant's evidence is invalid: " + e.getMessage());
    }
  }

  /**
   * An error or a forged status says nothing about the grant, so the caller repeats its request.
   */
  private static CompletableFuture<GrantStatus> reportUnknownState(Throwable failure) {
    return CompletableFuture.failedFuture(
        new RequestException(
            RequestException.Code.UNAVAILABLE,
            "the grant's state is unknown: " + Futures.describeFailure(failure)));
  }
}
