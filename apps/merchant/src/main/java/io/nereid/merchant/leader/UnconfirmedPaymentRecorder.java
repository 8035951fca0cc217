package io.nereid.merchant.leader;

import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.client.HistoryEntry;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.store.Event;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.LedgerCredits;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.IncomingTransfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.LedgerHead;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports each payment that the ledger knows and that has no other event, once the channel's zone
 * is lost with its watchtowers. Without a receipt, nothing shows whether the exit pays it, so it
 * pays no invoice. For one thread.
 */
final class UnconfirmedPaymentRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(UnconfirmedPaymentRecorder.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(10);

  /** A transfer that the ledger delivers gets its own event within this many blocks. */
  private static final int DELIVERY_BLOCKS = 10;

  private final LedgerCreditRecorder credits;
  private final MerchantConfig config;
  private final Connection connection;
  private final Lease lease;
  private long nextIndex;

  UnconfirmedPaymentRecorder(LedgerCreditRecorder credits) {
    this.credits = credits;
    this.config = credits.config();
    this.connection = credits.connection();
    this.lease = credits.lease();
  }

  void recordPayments() throws InterruptedException {
    try {
      if (credits.zone().findFrozenHead() != null
          && credits.zone().isIsolated()
          && recordNextPage()) {
        return;
      }
    } catch (ApiException e) {
      LOG.warn("The ledger's transfers cannot be read: {}", e.getMessage());
    }
    Thread.sleep(INTERVAL);
  }

  /** Returns true if {@code nextIndex} has advanced. */
  private boolean recordNextPage() throws InterruptedException {
    NetworkClient network = connection.getNetwork();
    List<IncomingTransfer> page =
        connection.await(
            () ->
                network
                    .createDeliveryReader(config.signer().toCredentials())
                    .listTransfers(nextIndex, LEDGER_TIMEOUT));
    if (page.isEmpty()) {
      return false;
    }
    LedgerHead head = connection.await(() -> network.getLedger().getHead(LEDGER_TIMEOUT));
    if (!head.getDisputes(config.signer().address().zone()).isInFallback()) {
      return false;
    }
    do {
      Thread.sleep(INTERVAL);
    } while (lease.database().call(sql -> new Events(sql).readLedgerCursor())
        < head.getHeight() + DELIVERY_BLOCKS);
    Set<Hash> readIds = credits.listReportedIds();
    List<HistoryEntry> payments =
        page.stream().map(this::createEntry).filter(it -> !readIds.contains(it.id())).toList();
    lease.runFenced(
        sql -> {
          LedgerCredits table = new LedgerCredits(sql);
          Set<Hash> reportedIds = table.findReportedIds(payments);
          new Events(sql)
              .appendEvents(
                  payments.stream()
                      .filter(it -> !reportedIds.contains(it.id()) && table.insertUnconfirmed(it))
                      .map(Event::ofUnconfirmedPayment)
                      .toList(),
                  credits.zone().getNetworkTime());
        });
    credits.eventSignal().notifyWaiter();
    nextIndex += page.size();
    return true;
  }

  private HistoryEntry createEntry(IncomingTransfer transfer) {
    long amount = transfer.terms().amount();
    return new HistoryEntry(
            HistoryEntry.Type.PAYMENT_RECEIVED,
            0,
            Instant.ofEpochMilli(transfer.signedAt()).toString(),
            transfer.computeId(),
            null,
            "",
            amount,
            new Amounts(connection.getNetwork().getGenesis().currency()).toDecimal(amount),
            StateRecord.Status.PENDING,
            null,
            null,
            null,
            null)
        .withTerms(transfer.terms());
  }
}
