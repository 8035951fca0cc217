package io.nereid.merchant.leader;

import io.nereid.client.Connection;
import io.nereid.client.HistoryEntry;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.store.Event;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.LedgerCredits;
import io.nereid.merchant.store.Sql;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.LedgerHead;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes an event for each unread credit whose receipt the ledger holds, once the channel's zone is
 * lost with its watchtowers. The books cover such a credit, so the ledger does not deliver it. For
 * one thread.
 */
final class ReceiptRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(ReceiptRecorder.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(10);
  private static final Comparator<Inclusion> CHAIN_ORDER =
      Comparator.comparingLong((Inclusion inclusion) -> inclusion.header().height())
          .thenComparingInt(Inclusion::index);

  private final MerchantConfig config;
  private final Lease lease;
  private final Connection connection;
  private final DeliveryRecorder deliveries;
  private final ZoneMonitor zone;
  private final Signal eventSignal;
  private long nextIndex;

  ReceiptRecorder(MerchantConfig config, Connection connection, DeliveryRecorder deliveries) {
    this.config = config;
    this.connection = connection;
    this.deliveries = deliveries;
    this.lease = deliveries.lease();
    this.zone = deliveries.zone();
    this.eventSignal = deliveries.eventSignal();
  }

  void recordReceipts() throws InterruptedException {
    try {
      if (zone.findFrozenHead() != null && zone.isIsolated() && recordNextPage()) {
        return;
      }
    } catch (ApiException e) {
      LOG.warn("The ledger's receipts cannot be read: {}", e.getMessage());
    }
    Thread.sleep(INTERVAL);
  }

  /** Returns true if {@code nextIndex} has advanced. */
  private boolean recordNextPage() {
    NetworkClient network = connection.getNetwork();
    Address channel = config.signer().address();
    LedgerHead head = connection.await(() -> network.getLedger().getHead(LEDGER_TIMEOUT));
    if (!head.getDisputes(channel.zone()).isInFallback()) {
      return false;
    }
    List<Receipt> page =
        connection.await(
            () ->
                network
                    .createDeliveryReader(config.signer().toCredentials())
                    .listReceipts(nextIndex, LEDGER_TIMEOUT));
    if (page.isEmpty()) {
      return false;
    }
    long cursor = lease.database().call(sql -> new Events(sql).readCursors()).creditCursor();
    // A receipt has no credit sequence, so only its position shows whether it was reported.
    CreditRecord lastRead = cursor == 0 ? null : findSavedCredit(cursor);
    if (cursor > 0 && lastRead == null) {
      LOG.error(
          "The ledger's receipts get no events: this wallet lacks credit {}, the last reported one. Use the wallet of the server that has reported it",
          cursor);
    } else {
      long booksHeight = head.getZone(channel.zone()).booksHeight();
      recordPayments(
          page.stream()
              .filter(receipt -> receipt.terms().recipient().equals(channel))
              .filter(receipt -> getInclusion(receipt).header().height() <= booksHeight)
              .filter(
                  receipt ->
                      lastRead == null
                          || CHAIN_ORDER.compare(
                                  getInclusion(receipt), lastRead.credit().inclusion())
                              > 0)
              .filter(this::isValid)
              .sorted(Comparator.comparing(ReceiptRecorder::getInclusion, CHAIN_ORDER))
              .map(this::createEntry)
              .distinct()
              .toList());
    }
    nextIndex += page.size();
    return true;
  }

  private void recordPayments(List<HistoryEntry> payments) {
    Set<Hash> reportedIds =
        lease.database().call(sql -> new LedgerCredits(sql).findReportedIds(payments));
    List<HistoryEntry> unreported =
        payments.stream().filter(payment -> !reportedIds.contains(payment.id())).toList();
    Function<Sql, List<Event>> resolveEvents = deliveries.prepareReceiptEvents(unreported);
    lease.runFenced(
        sql -> {
          new Events(sql).appendEvents(resolveEvents.apply(sql), zone.getNetworkTime());
          new LedgerCredits(sql).insertCredits(unreported);
        });
    eventSignal.notifyWaiter();
  }

  /** Returns the wallet's first credit from {@code minSequence}. It keeps only some of them. */
  private @Nullable CreditRecord findSavedCredit(long minSequence) {
    return config
        .wallet()
        .getReceivedCredits(config.signer().address(), connection)
        .listBackups()
        .stream()
        .flatMap(backup -> backup.listAllCredits().stream())
        .filter(credit -> credit.getCreditSequence() >= minSequence)
        .min(Comparator.comparingLong(CreditRecord::getCreditSequence))
        .orElse(null);
  }

  private boolean isValid(Receipt receipt) {
    try {
      connection.await(() -> connection.getNetwork().verifyReceipt(receipt, LEDGER_TIMEOUT));
      return true;
    } catch (VerificationException e) {
      LOG.warn("The ledger's receipt of {} is invalid: {}", getId(receipt), e.getMessage());
      return false;
    }
  }

  private HistoryEntry createEntry(Receipt receipt) {
    return LedgerCreditRecorder.createEntry(
            connection,
            getInclusion(receipt).header().time(),
            getId(receipt),
            receipt.terms().amount())
        .withTerms(receipt.terms());
  }

  private static Hash getId(Receipt receipt) {
    return receipt.debit().transfer().id();
  }

  private static Inclusion getInclusion(Receipt receipt) {
    return receipt.credit().inclusion();
  }
}
