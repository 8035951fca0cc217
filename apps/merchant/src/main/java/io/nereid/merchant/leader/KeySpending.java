package io.nereid.merchant.leader;

import io.nereid.merchant.store.ApiKeys;
import io.nereid.merchant.store.ApiKeys.LimitedKey;
import io.nereid.merchant.store.ApiKeys.Spending;
import io.nereid.merchant.store.Database;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps in the zone what each API key has requested in a day, so that its limit holds if the
 * wallets are restored with the database. Markers cannot change, so an amount gets one for each of
 * its binary prefixes, and a read of one marker for each bit finds the highest amount. Thread-safe.
 */
final class KeySpending {
  /** Markers are permanent, so a change of less than this part of the limit waits. */
  private static final int STEPS_PER_LIMIT = 100;

  private static final Duration MAX_DELAY = Duration.ofMinutes(1);

  private record Export(Spending spending, long nanoTime) {}

  private final Database database;
  private final ZoneMarkers markers;
  private final Map<String, Export> exportsByHash = new HashMap<>();
  private boolean hasImported;

  KeySpending(Database database, ZoneMarkers markers) {
    this.database = database;
    this.markers = markers;
  }

  /** Raises each key's spending to today's in the zone, until that has succeeded once. */
  synchronized void importSpending() {
    List<LimitedKey> keys = hasImported ? List.of() : listKeys();
    if (!keys.isEmpty()) {
      long day = ApiKeys.toEpochDay(markers.connection().readTime());
      List<Spending> marked = new ArrayList<>();
      for (LimitedKey key : keys) {
        String hash = key.spending().secretHash();
        if (hasMarker(new Spending(hash, day, 0))) {
          marked.add(new Spending(hash, day, readAmount(hash, day, key.dailyLimit())));
        }
      }
      database.call(sql -> new ApiKeys(sql).mergeSpending(marked));
      marked.forEach(this::rememberExport);
    }
    hasImported = true;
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
