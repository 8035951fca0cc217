package io.nereid.merchant.api;

import io.nereid.client.ChannelViewer;
import io.nereid.merchant.RequestException;
import io.nereid.merchant.leader.ZoneMonitor;
import io.nereid.merchant.store.ApiKey;
import io.nereid.merchant.store.ApiKeys;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.merchant.store.Sql;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.CreditRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;

/** Queues and reads refunds. A request waits a short time for its refund to finish. */
public record RefundRoutes(
    Database database, ChannelViewer viewer, ZoneMonitor zone, LimitCharges charges) {
  private static final long DEFAULT_WAIT_MILLIS = 5_000;
  private static final long MAX_WAIT_MILLIS = 30_000;
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(5);

  record NewRefund(long paymentSequence, long amount) {}

  public void addRoutes(ApiRouter router) {
    router.addRoute(
        "POST",
        "/v1/refunds",
        ApiKey.Scope.REFUND,
        request -> waitForRefund(request, this::queueRefund),
        "wait_millis");
    router.addRoute(
        "POST",
        "/v1/refunds/{id}/retry",
        ApiKey.Scope.REFUND,
        request -> waitForRefund(request, this::requeueRefund),
        "wait_millis");
    router.addRoute(
        "GET",
        "/v1/refunds/{id}",
        ApiKey.Scope.READ,
        request -> database.call(sql -> getRefund(sql, request.getPathId())));
  }

  private OutgoingPayment queueRefund(ApiRequest request) {
    String id = request.getIdempotencyKey();
    NewRefund body = request.decodeBody(NewRefund.class);
    Ranges.require("payment_sequence", body.paymentSequence, 1, StatePage.MAX_SEQUENCE);
    CreditRecord credit = ChannelRoutes.readPayment(viewer, body.paymentSequence);
    long paidAmount = credit.credit().state().amount();
    long amount = Ranges.require("amount", body.amount, 1, paidAmount);
    OutgoingPayment refund = OutgoingPayment.ofRefund(id, credit, amount);
    Instant now = zone.getNetworkTime();
    long charge = charges.computeCharge(request.key(), List.of(refund), now);
    return database.callInTransaction(
        sql -> {
          if (new OutgoingPayments(sql).insertPayments(List.of(refund), request.key().name(), now)
              == 1) {
            new ApiKeys(sql).chargeKey(request.key(), charge, now);
            return refund;
          }
          OutgoingPayment earlier = getRefund(sql, id);
          if (earlier.amount() != amount || !earlier.reference().equals(refund.reference())) {
            throw new RequestException(
                RequestException.Code.CONFLICT,
                "Idempotency-Key '%s' was used with payment_sequence %d and amount %d"
                    .formatted(id, earlier.paymentSequence(), earlier.amount()));
          }
          return earlier;
        });
  }

  private OutgoingPayment requeueRefund(ApiRequest request) {
    Instant now = zone.getNetworkTime();
    OutgoingPayment stored = database.call(sql -> getRefund(sql, request.getPathId()));
    long charge = charges.computeCharge(request.key(), List.of(stored), now);
    return database.callInTransaction(
        sql -> {
          boolean isRequeued =
              new OutgoingPayments(sql).requeueRefund(request.getPathId(), request.key().name());
          OutgoingPayment refund = getRefund(sql, request.getPathId());
          if (isRequeued) {
            new ApiKeys(sql).chargeKey(request.key(), charge, now);
          }
          return refund;
        });
  }

  private OutgoingPayment waitForRefund(
      ApiRequest request, Function<ApiRequest, OutgoingPayment> enqueue)
      throws InterruptedException {
    Duration timeout =
        Duration.ofMillis(
            request.getQueryLong("wait_millis", DEFAULT_WAIT_MILLIS, 0, MAX_WAIT_MILLIS));
    OutgoingPayment refund = enqueue.apply(request);
    String id = refund.id();
    long startNanos = System.nanoTime();
    Duration elapsed = Duration.ZERO;
    while (!refund.isFinished() && elapsed.compareTo(timeout) < 0) {
      Thread.sleep(MIN_POLL_INTERVAL.plus(elapsed.dividedBy(16)));
      refund = database.call(sql -> getRefund(sql, id));
      elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    }
    return refund;
  }

  private static OutgoingPayment getRefund(Sql sql, String id) {
    return new OutgoingPayments(sql)
        .findRefund(id)
        .orElseThrow(() -> RequestException.ofMissing("refund", id));
  }
}
