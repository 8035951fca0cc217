package io.nereid.merchant.api;

import static io.nereid.merchant.store.StoredGrant.Kind.HOLD;
import static io.nereid.merchant.store.StoredGrant.Kind.SUBSCRIPTION;

import io.nereid.merchant.RequestException;
import io.nereid.merchant.leader.ZoneMonitor;
import io.nereid.merchant.store.ApiKey;
import io.nereid.merchant.store.Charge;
import io.nereid.merchant.store.ChargeReferences;
import io.nereid.merchant.store.Charges;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.Sql;
import io.nereid.merchant.store.StoredGrant;
import io.nereid.merchant.store.StoredGrants;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantEvidence;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Subscriptions and holds. A request stores its change, and waits a short time for the leader. */
public record GrantRoutes(
    Database database, GrantIntake intake, ChargeReferences references, ZoneMonitor zone) {
  private static final long MAX_PERIOD_SECONDS = Duration.ofDays(3_660).toSeconds();

  record NewSubscription(GrantEvidence mandate, long amount, long periodSeconds) {}

  record NewHold(GrantEvidence hold, long amount, long validForSeconds) {}

  record NewCapture(long amount) {}

  public void addRoutes(ApiRouter router) {
    router.addRoute(
        "POST", "/v1/subscriptions", ApiKey.Scope.CHARGE, this::createSubscription, "wait_millis");
    router.addRoute(
        "POST",
        "/v1/subscriptions/{id}/retry",
        ApiKey.Scope.CHARGE,
        this::retryCharge,
        "wait_millis");
    router.addRoute(
        "POST",
        "/v1/subscriptions/{id}/cancel",
        ApiKey.Scope.CHARGE,
        request -> endGrant(request, SUBSCRIPTION),
        "wait_millis");
    router.addRoute(
        "GET",
        "/v1/subscriptions/{id}",
        ApiKey.Scope.READ,
        request -> readView(SUBSCRIPTION, request.getPathId()));
    router.addRoute("POST", "/v1/holds", ApiKey.Scope.CHARGE, this::createHold);
    router.addRoute(
        "POST", "/v1/holds/{id}/captures", ApiKey.Scope.CHARGE, this::captureHold, "wait_millis");
    router.addRoute(
        "POST",
        "/v1/holds/{id}/void",
        ApiKey.Scope.CHARGE,
        request -> endGrant(request, HOLD),
        "wait_millis");
    router.addRoute(
        "GET", "/v1/holds/{id}", ApiKey.Scope.READ, request -> readView(HOLD, request.getPathId()));
  }

  private StoredGrant.View createSubscription(ApiRequest request) throws InterruptedException {
    NewSubscription body = request.decodeBody(NewSubscription.class);
    Grant.Terms terms = body.mandate.grants().terms();
    long periodMillis =
        Ranges.require("period_seconds", body.periodSeconds, 1, MAX_PERIOD_SECONDS) * 1_000;
    GrantIntake.requireField("period_millis", terms.limits().periodMillis(), periodMillis);
    long now = zone.getNetworkTime().toEpochMilli();
    return waitForView(
        request,
        () ->
            intake.acceptGrant(
                request,
                SUBSCRIPTION,
                body.mandate,
                body.amount,
                time ->
                    Ranges.require(
                        "the grant's starts_at",
                        terms.startsAt(),
                        0,
                        time + MAX_PERIOD_SECONDS * 1_000)),
        view -> terms.startsAt() > now || isChargeDecided(view));
  }

  private StoredGrant.View retryCharge(ApiRequest request) throws InterruptedException {
    long now = zone.getNetworkTime().toEpochMilli();
    return waitForView(
        request,
        () ->
            changeGrant(
                request,
                SUBSCRIPTION,
                (sql, grant) -> {
                  requireActive(grant);
                  new Charges(sql)
                      .requeueFailedCharge(
                          references
                              .createCharge(
                                  grant, Long.toString(grant.computePeriod(now)), grant.amount())
                              .reference());
                  return grant;
                }),
        GrantRoutes::isChargeDecided);
  }

  private static boolean isChargeDecided(StoredGrant.View view) {
    return view.charges().isEmpty()
        ? view.status() != StoredGrant.Status.ACTIVE
        : !view.charges().getFirst().isQueued();
  }

  private StoredGrant.View createHold(ApiRequest request) {
    String id = request.getIdempotencyKey();
    NewHold body = request.decodeBody(NewHold.class);
    Grant.Terms terms = body.hold.grants().terms();
    long lifetimeMillis =
        Ranges.require("valid_for_seconds", body.validForSeconds, 1, Grant.MAX_HOLD_MILLIS / 1_000)
            * 1_000;
    try {
      return acceptHold(request, body, lifetimeMillis);
    } catch (MalformedException | RequestException e) {
      // True for each request that could have succeeded at an earlier time.
      boolean fitsOrder =
          terms.limits().periodLimit() == body.amount
              && body.hold.grants().computePaymentLimit() >= body.amount
              && terms.startsAt() <= zone.getNetworkTime().toEpochMilli()
              && terms.expiresAt() - terms.startsAt() >= lifetimeMillis;
      if (!intake.voidRejectedHold(id, body.hold, fitsOrder)) {
        throw e;
      }
      throw new RequestException(
          e instanceof RequestException refusal
              ? refusal.getCode()
              : RequestException.Code.MALFORMED,
          e.getMessage() + ". The hold is voided");
    }
  }

  /**
   * A payer signs the terms, so each one that could keep the total from being captured is checked.
   */
  private StoredGrant.View acceptHold(ApiRequest request, NewHold body, long lifetimeMillis) {
    Grant.Terms terms = body.hold.grants().terms();
    GrantIntake.requireField("period_limit", terms.limits().periodLimit(), body.amount);
    StoredGrant grant =
        intake.acceptGrant(
            request,
            HOLD,
            body.hold,
            body.amount,
            now -> {
              Ranges.require("the grant's starts_at", terms.startsAt(), 0, now);
              Ranges.require(
                  "the grant's expires_at",
                  terms.expiresAt(),
                  now + lifetimeMillis,
                  Long.MAX_VALUE);
            });
    return readView(HOLD, grant.id());
  }

  private Charge captureHold(ApiRequest request) throws InterruptedException {
    String name = request.getIdempotencyKey();
    long amount = request.decodeBody(NewCapture.class).amount;
    Ranges.requirePositive("amount", amount);
    long now = zone.getNetworkTime().toEpochMilli();
    return request.waitForResult(
        () ->
            changeGrant(
                request,
                HOLD,
                (sql, hold) ->
                    queueCapture(
                        new Charges(sql), hold, references.createCharge(hold, name, amount), now)),
        charge ->
            database.call(sql -> new Charges(sql).findCharge(charge.reference())).orElse(charge),
        charge -> !charge.isQueued());
  }

  private static Charge queueCapture(Charges charges, StoredGrant hold, Charge capture, long now) {

    List<Charge> earlier = charges.listCharges(hold);
    long remainder = hold.amount();
    for (Charge other : earlier) {
      if (other.name().equals(capture.name())) {
        if (other.amount() != capture.amount()) {
          throw createConflict(
              "Idempotency-Key '%s' was used with amount %d"
                  .formatted(other.name(), other.amount()));
        }
        return other;
      }
      remainder -= other.status() == OutgoingPayment.Status.FAILED ? 0 : other.amount();
    }
    requireActive(hold);
    if (capture.amount() > remainder) {
      throw createConflict(
          "amount is %d, but the hold has %d left".formatted(capture.amount(), remainder));
    }
    if (earlier.size() >= Charges.MAX_LISTED) {
      throw createConflict(
          "the hold has %d captures, which is the limit".formatted(earlier.size()));
    }
    charges.insertCharges(List.of(capture), now);
    return capture;
  }

  private StoredGrant.View endGrant(ApiRequest request, StoredGrant.Kind kind)
      throws InterruptedException {
    return waitForView(
        request,
        () ->
            changeGrant(
                request,
                kind,
                (sql, grant) -> {
                  new StoredGrants(sql).requestEnd(grant);
                  return grant;
                }),
        view -> view.status() != StoredGrant.Status.ENDING);
  }

  private <T> T changeGrant(
      ApiRequest request, StoredGrant.Kind kind, BiFunction<Sql, StoredGrant, T> change) {
    String id = request.getPathId();
    return database.callInTransaction(
        sql ->
            change.apply(
                sql,
                new StoredGrants(sql)
                    .lockGrant(kind, id)
                    .orElseThrow(() -> RequestException.ofMissing(kind.getNoun(), id))));
  }

  private StoredGrant.View waitForView(
      ApiRequest request, Supplier<StoredGrant> start, Predicate<StoredGrant.View> isFinished)
      throws InterruptedException {
    return request.waitForResult(
        () -> {
          StoredGrant grant = start.get();
          return readView(grant.kind(), grant.id());
        },
        view -> readView(view.kind(), view.id()),
        isFinished);
  }

  private StoredGrant.View readView(StoredGrant.Kind kind, String id) {
    return database.call(
        sql -> {
          StoredGrant grant =
              new StoredGrants(sql)
                  .findGrant(kind, id)
                  .orElseThrow(() -> RequestException.ofMissing(kind.getNoun(), id));
          return grant.toView(new Charges(sql).listCharges(grant));
        });
  }

  private static void requireActive(StoredGrant grant) {
    if (grant.status() != StoredGrant.Status.ACTIVE) {
      throw createConflict(
          "the %s's status is %s, expected active"
              .formatted(grant.kind().getNoun(), grant.status().name().toLowerCase(Locale.ROOT)));
    }
  }

  private static RequestException createConflict(String message) {
    return new RequestException(RequestException.Code.CONFLICT, message);
  }
}
