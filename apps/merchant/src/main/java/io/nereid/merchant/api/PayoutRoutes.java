package io.nereid.merchant.api;

import io.nereid.client.Connection;
import io.nereid.client.References;
import io.nereid.client.wallet.Payment;
import io.nereid.merchant.RequestException;
import io.nereid.merchant.leader.PayoutCancellations;
import io.nereid.merchant.leader.ZoneMonitor;
import io.nereid.merchant.store.ApiKey;
import io.nereid.merchant.store.ApiKeys;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.merchant.store.Payout;
import io.nereid.merchant.store.Payouts;
import io.nereid.merchant.store.Sql;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Queues, reads and cancels bulk payouts. A request queues all of its rows or none. */
public record PayoutRoutes(
    Database database,
    Address address,
    Connection connection,
    ZoneMonitor zone,
    LimitCharges charges,
    PayoutCancellations cancellations) {
  public static final int MAX_ROW_COUNT = 2_000;

  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(5);

  record NewPayout(List<Payment> rows) {}

  public void addRoutes(ApiRouter router) {
    router.addRoute("POST", "/v1/payouts", ApiKey.Scope.PAYOUT, this::createPayout);
    router.addRoute(
        "POST", "/v1/payouts/{id}/cancel", ApiKey.Scope.PAYOUT, this::cancelPayout, "wait_millis");
    router.addRoute(
        "GET",
        "/v1/payouts/{id}",
        ApiKey.Scope.READ,
        request -> database.call(sql -> new Payouts(sql).getPayout(request.getPathId())));
    router.addRoute(
        "GET",
        "/v1/payouts/{id}/rows",
        ApiKey.Scope.READ,
        request -> Map.of("rows", database.call(sql -> listRows(sql, request.getPathId()))));
  }

  private Payout createPayout(ApiRequest request) {
    String id = request.getIdempotencyKey();
    NewPayout body = request.decodeBody(NewPayout.class);
    Ranges.require("the row count", body.rows.size(), 1, MAX_ROW_COUNT);
    int lastZone = Payment.findLastZone(body.rows.stream());
    connection.await(
        () ->
            connection
                .getNetwork()
                .getTopologyFollower()
                .discoverZone(lastZone, DISCOVERY_TIMEOUT));
    List<OutgoingPayment> rows =
        IntStream.range(0, body.rows.size())
            .mapToObj(index -> validateRow(id, index, body.rows.get(index)))
            .toList();
    Hash requestHash = Domain.hashEncoded(Json.encode(body));
    Instant now = zone.getNetworkTime();
    long total = charges.computeCharge(request.key(), rows, now);
    return database.callInTransaction(
        sql -> {
          if (new Payouts(sql).insertPayout(id, requestHash, rows.size())) {
            if (new OutgoingPayments(sql).insertPayments(rows, request.key().name(), now)
                < rows.size()) {
              throw describeDuplicate(rows, Set.copyOf(listRows(sql, id)));
            }
            // Last, since it locks the key against its refunds.
            new ApiKeys(sql).chargeKey(request.key(), total, now);
          }
          return new Payouts(sql).getPayout(id);
        });
  }

  private Payout cancelPayout(ApiRequest request) throws InterruptedException {
    String id = request.getPathId();
    return request.waitForResult(
        () -> storeCancellation(id),
        _ -> database.call(sql -> new Payouts(sql).getPayout(id)),
        Payout::completed);
  }

  /** The database comes first, so that the payments stop even if the request fails. */
  private Payout storeCancellation(String id) {
    Payout payout =
        database.callInTransaction(
            sql -> {
              Payout stored = new Payouts(sql).getPayout(id);
              new OutgoingPayments(sql).cancelPayout(id);
              return stored;
            });
    try {
      if (!payout.completed()) {
        cancellations.exportCancellation(id);
      }
      return payout;
    } catch (ApiException e) {
      throw new RequestException(
          RequestException.Code.UNAVAILABLE,
          "payout '%s' is cancelled, but a restore could undo that until the zone records it: %s"
              .formatted(id, e.getMessage()));
    }
  }

  private OutgoingPayment validateRow(String id, int index, Payment payment) {
    try {
      RefundReference.requireUnreserved(
          ApiRequest.requirePrintable("reference", References.requireValid(payment.reference())));
      Payment.requireValidRecipient(payment.recipient(), address);
      Payment.requireKnownZone(payment.recipient(), connection.getNetwork().getTopology());
      return OutgoingPayment.ofPayoutRow(id, index, payment);
    } catch (MalformedException e) {
      throw new MalformedException("rows." + index + ": " + e.getMessage());
    }
  }

  private static RequestException describeDuplicate(
      List<OutgoingPayment> rows, Set<OutgoingPayment> inserted) {
    OutgoingPayment duplicate =
        rows.stream().filter(row -> !inserted.contains(row)).findFirst().orElseThrow();
    return new RequestException(
        RequestException.Code.CONFLICT,
        "rows.%d: another payout row has recipient %s and reference '%s'"
            .formatted(duplicate.rowIndex(), duplicate.recipient(), duplicate.reference()));
  }

  private static List<OutgoingPayment> listRows(Sql sql, String id) {
    return new OutgoingPayments(sql)
        .listPayments(OutgoingPayment.Kind.PAYOUT, new Payouts(sql).getPayout(id).id());
  }
}
