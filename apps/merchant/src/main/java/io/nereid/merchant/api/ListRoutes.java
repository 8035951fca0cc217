package io.nereid.merchant.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.nereid.client.ChannelViewer;
import io.nereid.client.HistoryEntry;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.merchant.store.ApiKey;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists payments, refunds and payouts by date. The lists come from the channel's signed chains, as
 * its statement does, so they add up to it whatever the database has lost or never held.
 */
public record ListRoutes(Database database, ChannelViewer viewer) {
  /** Refunds and payouts share a chain, so this bounds a request's search for the rarer kind. */
  private static final int MAX_SCANNED_RECORDS = 5_000;

  private static final String[] QUERY_NAMES = {"from", "to", "time_zone", "after", "limit"};

  /** {@code nextAfter} continues the list, and is null at its end. */
  record Page<T>(List<T> entries, @Nullable Long nextAfter) {}

  /** {@code requestId} and {@code rowIndex} are null unless the database has the request. */
  record DebitEntry(
      @JsonUnwrapped HistoryEntry entry, @Nullable String requestId, @Nullable Integer rowIndex) {}

  public void addRoutes(ApiRouter router) {
    router.addRoute("GET", "/v1/payments", ApiKey.Scope.READ, this::listCredits, QUERY_NAMES);
    router.addRoute(
        "GET", "/v1/refunds", ApiKey.Scope.READ, request -> listDebits(request, true), QUERY_NAMES);
    router.addRoute(
        "GET",
        "/v1/payouts",
        ApiKey.Scope.READ,
        request -> listDebits(request, false),
        QUERY_NAMES);
  }

  private Page<HistoryEntry> listCredits(ApiRequest request) {
    Page<CreditRecord> page = scanChain(request, Chain.CREDITS, _ -> true);
    return new Page<>(page.entries.stream().map(viewer::describeCredit).toList(), page.nextAfter);
  }

  private Page<DebitEntry> listDebits(ApiRequest request, boolean isRefund) {
    Page<StateRecord> page =
        scanChain(
            request,
            Chain.STATES,
            state -> RefundReference.parse(state.terms().reference()).isPresent() == isRefund);
    List<HistoryEntry> debits =
        page.entries.stream()
            .map(state -> HistoryEntry.fromState(state, viewer.getAmounts()))
            .toList();
    List<HistoryEntry> storable =
        debits.stream().filter(debit -> database.canStore(debit.reference())).toList();
    Map<Long, OutgoingPayment> requests =
        database.call(sql -> new OutgoingPayments(sql).findRequests(storable));
    return new Page<>(
        debits.stream().map(debit -> describeDebit(debit, requests.get(debit.sequence()))).toList(),
        page.nextAfter);
  }

  private static DebitEntry describeDebit(HistoryEntry debit, @Nullable OutgoingPayment request) {
    return request == null
        ? new DebitEntry(debit, null, null)
        : new DebitEntry(debit, request.id(), request.rowIndex());
  }

  /** A chain's times never fall, so a range of days is a range of sequences. */
  private <R> Page<R> scanChain(ApiRequest request, Chain<R> chain, Predicate<R> isListed) {
    DateRange range = DateRange.fromQuery(request);
    long startMillis = range.getStartMillis();
    long endMillis = range.getEndMillis();
    int limit = request.getPageSize();
    long after = request.getQueryLong("after", 0, 0, StatePage.MAX_SEQUENCE - 1);
    long first = after > 0 ? after + 1 : viewer.findFirstSince(chain, startMillis);
    List<R> matches = new ArrayList<>();
    long next = first;
    for (int readSize = limit;
        next - first < MAX_SCANNED_RECORDS;
        readSize = ChannelReader.MAX_PAGE_SIZE) {
      Chain.Page<R> page = viewer.readPage(chain, next, readSize);
      for (R record : page.records()) {
        if (chain.getTime(record) >= endMillis) {
          return new Page<>(matches, null);
        }
        if (chain.getTime(record) >= startMillis && isListed.test(record)) {
          matches.add(record);
        }
        if (matches.size() == limit) {
          return new Page<>(matches, next < page.headSequence() ? next : null);
        }
        next++;
      }
      if (next > page.headSequence()) {
        return new Page<>(matches, null);
      }
      if (page.records().isEmpty()) {
        break;
      }
    }
    return new Page<>(matches, next - 1);
  }
}
