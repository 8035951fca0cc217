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
import java.time.Instant;
import java.util.List;
import java.util.function.Function;

/** Queues and reads refunds. A request waits a short time for its refund to finish. */
public record RefundRoutes(
    Database database, ChannelViewer viewer, ZoneMonitor zone, LimitCharges charges) {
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
    return request.waitForResult(
        () -> enqueue.apply(request),
        refund -> database.call(sql -> getRefund(sql, refund.id())),
        OutgoingPayment::isFinished);
  }

  private static OutgoingPayment getRefund(Sql sql, String id) {
    return new OutgoingPayments(sql)
        .findRefund(id)
        .orElseThrow(() -> RequestException.ofMissing("refund", id));
  }
}
