package io.nereid.merchant.leader;

import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.client.HistoryEntry;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.store.Event;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.LedgerCredits;
import io.nereid.merchant.store.Sql;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.LedgerHead;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes an event for each deposit and delivery that a sealed zone's frozen books lack. They count
 * in the channel's exit, and never enter its credit chain.
 */
record LedgerCreditRecorder(
    MerchantConfig config,
    Lease lease,
    Connection connection,
    DeliveryRecorder deliveries,
    ZoneMonitor zone,
    Signal eventSignal) {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerCreditRecorder.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(10);
  private static final int PAGE_SIZE = 20;

  void recordCredits() throws InterruptedException {
    LedgerHead head = zone.findFrozenHead();
    List<LedgerBlock> blocks = head == null ? List.of() : readNextBlocks(head);
    // One block may hold 2,000 deliveries, and a longer transaction would delay the heartbeat.
    for (LedgerBlock block : blocks) {
      List<HistoryEntry> credits = listCredits(block);
      if (!credits.isEmpty() || block.equals(blocks.getLast())) {
        recordBlock(block.head().getHeight(), credits);
      }
    }
    if (blocks.size() < PAGE_SIZE) {
      Thread.sleep(INTERVAL);
    }
  }

  private void recordBlock(long height, List<HistoryEntry> credits) {
    Set<Hash> reportedIds = credits.isEmpty() ? Set.of() : listReportedIds();
    List<HistoryEntry> unreported =
        credits.stream().filter(credit -> !reportedIds.contains(credit.id())).toList();
    Function<Sql, List<Event>> resolveEvents =
        deliveries.prepareEvents(
            unreported.stream().map(Event::ofLedgerCredit).toList(), unreported);
    lease.runFenced(
        sql -> {
          Events events = new Events(sql);
          events.appendEvents(resolveEvents.apply(sql), zone.getNetworkTime());
          new LedgerCredits(sql).insertCredits(unreported);
          events.saveLedgerCursor(height);
        });
    eventSignal.notifyWaiter();
  }

  private List<LedgerBlock> readNextBlocks(LedgerHead frozenHead) {
    long cursor =
        Math.max(
            lease.database().call(sql -> new Events(sql).readLedgerCursor()),
            frozenHead.getZone(config.signer().address().zone()).booksLedgerHeight());
    try {
      return connection
          .await(
              () ->
                  connection
                      .getNetwork()
                      .getLedger()
                      .readBlocks(cursor + 1, PAGE_SIZE, LEDGER_TIMEOUT))
          .blocks();
    } catch (ApiException e) {
      LOG.warn("The ledger's credits cannot be read: {}", e.getMessage());
      return List.of();
    }
  }

  private List<HistoryEntry> listCredits(LedgerBlock block) {
    Address channel = config.signer().address();
    List<HistoryEntry> credits = new ArrayList<>();
    for (LedgerEvent event : block.events()) {
      if (event instanceof LedgerEvent.Credited credit && credit.channel().equals(channel)) {
        credits.add(createEntry(block, credit.sourceId(), credit.amount()));
      } else if (event instanceof LedgerEvent.PaymentDelivered delivery
          && delivery.channel().equals(channel)
          && !delivery.asDeposit()) {
        credits.add(createEntry(block, delivery.transferId(), delivery.amount()));
      }
    }
    return credits;
  }

  /** The ledger stores neither the payer nor the reference. */
  private HistoryEntry createEntry(LedgerBlock block, Hash id, long amount) {
    return createEntry(connection, block.head().signedHeader().header().time(), id, amount);
  }

  static HistoryEntry createEntry(Connection connection, long timeMillis, Hash id, long amount) {
    return new HistoryEntry(
        HistoryEntry.Type.LEDGER_CREDIT,
        0,
        Instant.ofEpochMilli(timeMillis).toString(),
        id,
        null,
        "",
        amount,
        new Amounts(connection.getNetwork().getGenesis().currency()).toDecimal(amount),
        StateRecord.Status.FINAL,
        null,
        null,
        null,
        null);
  }

  /** The fallback can freeze books that lack a reported credit, which the ledger then delivers. */
  Set<Hash> listReportedIds() {
    long cursor = lease.database().call(sql -> new Events(sql).readCursors()).creditCursor();
    return config
        .wallet()
        .getReceivedCredits(config.signer().address(), connection)
        .listBackups()
        .stream()
        .flatMap(backup -> backup.listAllCredits().stream())
        .filter(credit -> credit.getCreditSequence() <= cursor)
        .map(credit -> credit.credit().state().sourceId())
        .collect(Collectors.toSet());
  }
}
