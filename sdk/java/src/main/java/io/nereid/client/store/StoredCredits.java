package io.nereid.client.store;

import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.protocol.evidence.CreditRecord;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The credits that a wallet has seen. An exit from a lost zone needs the newest one that the zone's
 * books on the ledger cover, and every later one. Owned by the event loop.
 */
public final class StoredCredits {
  private static final TrieKey LATEST = TrieKey.ofName("credit");
  private static final TrieKey COUNT = TrieKey.ofName("credit-count");

  /** The credits in the order of their arrival here. */
  private static final int ARRIVAL_TABLE = 3;

  /** For each credit sequence, its index in {@link #ARRIVAL_TABLE}. */
  private static final int SEQUENCE_TABLE = 4;

  private final KeyValueLog log;
  private @Nullable CreditRecord latest;
  private long count;

  StoredCredits(KeyValueLog log) {
    this.log = log;
    this.latest = log.get(LATEST, CreditRecord.class);
    this.count = Objects.requireNonNullElse(log.get(COUNT, Long.class), 0L);
    if (latest != null && count == 0) {
      add(latest); // Version 1 kept no other.
    }
  }

  /** Returns the suffix of {@code credits}, in sequence order, that an exit needs. */
  public static List<CreditRecord> selectForExit(List<CreditRecord> credits, long booksHeight) {
    int start = credits.size() - 1;
    while (start > 0 && getHeight(credits.get(start)) > booksHeight) {
      start--;
    }
    return credits.subList(Math.max(0, start), credits.size());
  }

  /** Returns the height of the zone's block that signed {@code credit}. */
  public static long getHeight(CreditRecord credit) {
    return credit.credit().inclusion().header().height();
  }

  public @Nullable CreditRecord getLatest() {
    return latest;
  }

  public boolean contains(CreditRecord credit) {
    return log.get(TrieKey.ofSequence(SEQUENCE_TABLE, credit.getCreditSequence()), Long.class)
        != null;
  }

  /** Keeps the verified {@code credit}. */
  public void add(CreditRecord credit) {
    if (contains(credit)) {
      return;
    }
    log.put(TrieKey.ofSequence(ARRIVAL_TABLE, count), CreditRecord.class, credit);
    log.put(TrieKey.ofSequence(SEQUENCE_TABLE, credit.getCreditSequence()), Long.class, count);
    log.put(COUNT, Long.class, ++count);
    if (latest == null || credit.getCreditSequence() > latest.getCreditSequence()) {
      latest = credit;
      log.put(LATEST, CreditRecord.class, credit);
    }
  }

  /** Returns {@link #selectForExit} of all the stored credits. */
  public List<CreditRecord> listForExit(long booksHeight) {
    NavigableMap<Long, CreditRecord> selected = new TreeMap<>();
    for (long index = 0; index < count; index++) {
      CreditRecord credit =
          Objects.requireNonNull(
              log.get(TrieKey.ofSequence(ARRIVAL_TABLE, index), CreditRecord.class));
      selected.put(credit.getCreditSequence(), credit);
      if (getHeight(credit) <= booksHeight) {
        selected.headMap(credit.getCreditSequence()).clear();
      }
    }
    return selectForExit(List.copyOf(selected.values()), booksHeight);
  }
}
