package io.nereid.merchant.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.nereid.client.ChannelViewer;
import io.nereid.client.HistoryEntry;
import io.nereid.client.ZoneSealedException;
import io.nereid.client.merchant.DailySummary;
import io.nereid.client.rpc.Chain;
import io.nereid.merchant.RequestException;
import io.nereid.merchant.store.ApiKey;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.DeadLetters;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Sql;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.Receipt;
import java.time.LocalDate;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The reads that the zone answers, verified here, and the server's progress. */
public record ChannelRoutes(Database database, ChannelViewer viewer, BooleanSupplier isLeader) {
  record PaymentBody(@JsonUnwrapped HistoryEntry entry, @Nullable Receipt receipt) {}

  record StatusBody(
      Address address,
      Genesis.Currency currency,
      boolean leader,
      @JsonUnwrapped Events.Cursors cursors,
      long deadLetterCount) {}

  public void addRoutes(ApiRouter router) {
    router.addRoute("GET", "/v1/payments/{sequence}", ApiKey.Scope.READ, this::getPayment);
    router.addRoute("GET", "/v1/balance", ApiKey.Scope.READ, _ -> viewer.getBalance());
    router.addRoute(
        "GET", "/v1/summaries/{date}", ApiKey.Scope.READ, this::getSummary, "time_zone");
    router.addRoute("GET", "/v1/status", ApiKey.Scope.READ, _ -> database.call(this::getStatus));
  }

  static CreditRecord readPayment(ChannelViewer viewer, long sequence) {
    List<CreditRecord> credits;
    try {
      credits = viewer.readPage(Chain.CREDITS, sequence, 1).records();
    } catch (ZoneSealedException e) {
      credits = viewer.withWatchtowers().readPage(Chain.CREDITS, sequence, 1).records();
      // A watchtower may lag, so its silence about a credit proves nothing.
      if (credits.isEmpty()) {
        throw e;
      }
    }
    return credits.stream()
        .filter(credit -> credit.source() == CreditRecord.Source.PAYMENT)
        .findFirst()
        .orElseThrow(() -> RequestException.ofMissing("payment", sequence));
  }

  private PaymentBody getPayment(ApiRequest request) {
    CreditRecord credit = readPayment(viewer, request.getPathSequence());
    return new PaymentBody(
        HistoryEntry.fromCredit(credit, viewer.getAmounts()), credit.toReceipt());
  }

  private DailySummary getSummary(ApiRequest request) {
    LocalDate date = DateRange.parseDate("date", request.getPathId());
    return DailySummary.listDays(viewer, date, date, DateRange.parseTimeZone(request)).getFirst();
  }

  private StatusBody getStatus(Sql sql) {
    return new StatusBody(
        viewer.getAddress(),
        viewer.getAmounts().currency(),
        isLeader.getAsBoolean(),
        new Events(sql).readCursors(),
        new DeadLetters(sql).countLetters());
  }
}
