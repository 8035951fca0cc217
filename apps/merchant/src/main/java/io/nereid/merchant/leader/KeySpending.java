package io.nereid.merchant.leader;

import io.nereid.client.ChannelViewer;
import io.nereid.client.Connection;
import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.wallet.Payment;
import io.nereid.merchant.store.ApiKeys;
import io.nereid.merchant.store.ApiKeys.LimitedKey;
import io.nereid.merchant.store.ApiKeys.Spending;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.merchant.store.Sql;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.StateRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps in the zone what each API key has requested in a day, so that its limit holds if the
 * wallets are restored with the database. Markers cannot change, so an amount gets one for each of
 * its binary prefixes, and a read of one marker for each bit finds the highest amount. The paid
 * requests since the last markers are in {@link SpendingSalts}. Thread-safe.
 */
public final class KeySpending {
  private static final Logger LOG = LoggerFactory.getLogger(KeySpending.class);

  /** Markers are permanent, so a change of less than this part of the limit waits. */
  private static final int STEPS_PER_LIMIT = 100;

  private static final Duration MAX_DELAY = Duration.ofMinutes(1);
  private static final Duration ZONE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration IMPORT_POLL_INTERVAL = Duration.ofMillis(20);
  private static final long NO_EPOCH = -1;

  /** The database usually knows one of the first few states. */
  private static final int FIRST_PAGE_SIZE = 16;

  private record Export(Spending spending, long nanoTime) {}

  /** A payment of a limited key, and that key's spending at the time. */
  private record PaidRequest(SignedTransfer transfer, Spending spending) {}

  private final Database database;
  private final ZoneMarkers markers;
  private final ZoneMonitor zone;
  private final ChannelViewer viewer;
  private final Map<String, Export> exportsByHash = new HashMap<>();

  /** The lease's epoch at the last import. A restore ends the lease, so each epoch needs one. */
  private volatile long importedEpoch = NO_EPOCH;

  KeySpending(Database database, ZoneMarkers markers, ZoneMonitor zone, ChannelViewer viewer) {
    this.viewer = viewer;
    this.database = database;
    this.markers = markers;
    this.zone = zone;
  }

  /**
   * Returns false while the day is unknown, or a restore may have lowered its spending. A sealed
   * zone pays nothing. In a new epoch it waits up to {@link #ZONE_TIMEOUT} for the import.
   */
  public boolean isChecked() {
    return zone.isSealed()
        || (importedEpoch != NO_EPOCH && zone.hasNetworkTime() && waitForImport());
  }

  private boolean waitForImport() {
    long startNanos = System.nanoTime();
    while (Lease.readState(database).epoch() != importedEpoch) {
      if (System.nanoTime() - startNanos >= ZONE_TIMEOUT.toNanos()
          || Thread.currentThread().isInterrupted()) {
        return false;
      }
      LockSupport.parkNanos(IMPORT_POLL_INTERVAL.toNanos());
    }
    return true;
  }

  /** Returns true if the requests that the database holds now may be paid. */
  boolean protectPayments() {
    try {
      if (!zone.isSealed()) {
        // An outcome that the database records ends the search of a later import.
        importSpending();
        exportSpending(false);
      }
      return true;
    } catch (ApiException | ZoneSealedException e) {
      LOG.warn("Payments wait until the zone has recorded the keys' spending: {}", e.getMessage());
      return false;
    }
  }

  /** Raises each key's spending to today's in the zone, once in each epoch of the lease. */
  synchronized void importSpending() {
    long epoch = Lease.readState(database).epoch();
    List<LimitedKey> keys = epoch == importedEpoch ? List.of() : listKeys();
    if (!keys.isEmpty()) {
      zone.waitForFirstReads();
      if (!zone.hasNetworkTime()) {
        return;
      }
      long day = ApiKeys.toEpochDay(zone.getNetworkTime());
      List<Spending> marked = new ArrayList<>();
      for (LimitedKey key : keys) {
        String hash = key.spending().secretHash();
        if (hasMarker(new Spending(hash, day, 0))) {
          marked.add(new Spending(hash, day, readAmount(hash, day, key.dailyLimit())));
        }
      }
      List<Spending> saved = new ArrayList<>(marked);
      saved.addAll(selectHighest(readPaidRequests(keys, day)).values());
      database.call(sql -> new ApiKeys(sql).mergeSpending(saved));
      marked.forEach(this::rememberExport);
    }
    importedEpoch = epoch;
  }

  /**
   * Must precede the first payment of {@code lease}. If the last leader crashed as the database
   * lost its last requests, no wallet shows that, and later requests were checked without them.
   */
  void recheckQueuedRequests(Lease lease) {
    List<LimitedKey> keys = listKeys();
    if (keys.isEmpty()) {
      return;
    }
    List<PaidRequest> paid = readPaidRequests(keys, ApiKeys.toEpochDay(zone.getNetworkTime()));
    Map<String, Spending> lost =
        selectHighest(
            paid.stream()
                .filter(
                    it -> !database.call(sql -> new OutgoingPayments(sql).hasRequest(it.transfer)))
                .toList());
    Set<Payment.Key> paidKeys =
        paid.stream()
            .map(
                it ->
                    new Payment.Key(
                        it.transfer.terms().recipient(), it.transfer.terms().reference()))
            .collect(Collectors.toSet());
    Map<String, Spending> highest = selectHighest(paid);
    for (LimitedKey key : keys) {
      String hash = key.spending().secretHash();
      if (lost.containsKey(hash)) {
        Spending spent = Objects.requireNonNull(highest.get(hash));
        lease.runFenced(sql -> chargeQueuedRequests(sql, spent, key.dailyLimit(), paidKeys));
      }
    }
  }

  /** Adds the key's unpaid requests to what the chain shows as {@code spent}, or cancels them. */
  private static void chargeQueuedRequests(
      Sql sql, Spending spent, long limit, Set<Payment.Key> paidKeys) {
    List<OutgoingPayment> queued =
        new OutgoingPayments(sql)
            .listQueuedPayments(spent.secretHash()).stream()
                .filter(it -> !paidKeys.contains(new Payment.Key(it.recipient(), it.reference())))
                .toList();
    long queuedTotal = queued.stream().mapToLong(OutgoingPayment::amount).reduce(0, Math::addExact);
    if (queuedTotal > limit - spent.amount()) {
      new OutgoingPayments(sql).cancelForRestore(queued);
    } else {
      new ApiKeys(sql)
          .mergeSpending(
              List.of(new Spending(spent.secretHash(), spent.day(), spent.amount() + queuedTotal)));
    }
  }

  private static Map<String, Spending> selectHighest(List<PaidRequest> requests) {
    return requests.stream()
        .map(PaidRequest::spending)
        .collect(
            Collectors.toMap(
                Spending::secretHash,
                spending -> spending,
                BinaryOperator.maxBy(Comparator.comparingLong(Spending::amount))));
  }

  /** With {@code includesSmallChanges}, it defers none. */
  synchronized void exportSpending(boolean includesSmallChanges) {
    for (LimitedKey key : listKeys()) {
      Spending spending = key.spending();
      Export last = exportsByHash.get(spending.secretHash());
      if (last == null || last.spending.day() != spending.day()) {
        if (spending.amount() > 0) {
          setMarker(spending, 0);
          writeAmount(spending, 0);
        }
      } else {
        long change = spending.amount() - last.spending.amount();
        if (change > 0
            && (includesSmallChanges
                || change >= key.dailyLimit() / STEPS_PER_LIMIT
                || System.nanoTime() - last.nanoTime >= MAX_DELAY.toNanos())) {
          writeAmount(spending, last.spending.amount());
        }
      }
    }
  }

  /**
   * Returns the payments of {@code keys} on {@code day} whose outcomes the database lacks. It reads
   * the state chain backwards: the database has counted whatever preceded an outcome in it.
   */
  private List<PaidRequest> readPaidRequests(List<LimitedKey> keys, long day) {
    SpendingSalts salts = new SpendingSalts(markers.signer());
    List<PaidRequest> paid = new ArrayList<>();
    Connection connection = markers.connection();
    ChannelReader reader =
        connection.call(
            () -> connection.getNetwork().createReader(markers.signer().toCredentials()));
    long last = connection.await(() -> reader.getView(ZONE_TIMEOUT)).sequence();
    for (int size = FIRST_PAGE_SIZE; last > 0; last -= size, size = ChannelReader.MAX_PAGE_SIZE) {
      List<StateRecord> page = new ArrayList<>();
      viewer.iterate(Chain.STATES, Math.max(1, last - size + 1), last).forEachRemaining(page::add);
      for (StateRecord record : page.reversed()) {
        DebitEvidence debit = record.state().debit();

        if (ApiKeys.toEpochDay(
                    Instant.ofEpochMilli(debit.inclusion().header().time()).plus(MAX_DELAY))
                < day
            || (database.canStore(debit.terms().reference())
                && database.call(sql -> new OutgoingPayments(sql).hasTransfer(debit.transfer())))) {
          return paid;
        }
        // A device can copy a salt and alter its amount, and no server signs under a grant.
        if (debit.terms().grantId() != null) {
          continue;
        }
        for (LimitedKey key : keys) {
          String hash = key.spending().secretHash();
          salts
              .readAmount(record.state().opening().salt(), hash, day)
              .ifPresent(
                  amount ->
                      paid.add(new PaidRequest(debit.transfer(), new Spending(hash, day, amount))));
        }
      }
    }
    return paid;
  }

  private long readAmount(String hash, long day, long limit) {
    long amount = 0;
    for (long bit = Long.highestOneBit(limit); bit > 0; bit >>= 1) {
      if (hasMarker(new Spending(hash, day, amount | bit))) {
        amount |= bit;
      }
    }
    return amount;
  }

  /** The prefixes up to {@code markedAmount} are those of that amount too. */
  private void writeAmount(Spending spending, long markedAmount) {
    long prefix = 0;
    while (prefix < spending.amount()) {
      prefix += Long.highestOneBit(spending.amount() - prefix);
      if (prefix > markedAmount) {
        setMarker(spending, prefix);
      }
    }
    rememberExport(spending);
  }

  private void rememberExport(Spending spending) {
    exportsByHash.put(spending.secretHash(), new Export(spending, System.nanoTime()));
  }

  private boolean hasMarker(Spending spending) {
    return markers.hasMarker(formatName(spending, spending.amount()));
  }

  private void setMarker(Spending spending, long amount) {
    markers.setMarker(formatName(spending, amount));
  }

  private static String formatName(Spending spending, long amount) {
    return "spending " + spending.secretHash() + " " + spending.day() + " " + amount;
  }

  private List<LimitedKey> listKeys() {
    return database.call(sql -> new ApiKeys(sql).listLimitedKeys());
  }
}
