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
  private static final TrieKey RETENTION = TrieKey.ofName("credit-retention");

  /** The credits in the order of their arrival here. */
  private static final int ARRIVAL_TABLE = 3;

  /** For each credit sequence, its index in {@link #ARRIVAL_TABLE}. */
  private static final int SEQUENCE_TABLE = 4;

  /**
   * What an exit may still need. Books only rise, so compaction drops everything earlier.
   *
   * @param firstIndex in {@link #ARRIVAL_TABLE}
   */
  record Retention(long firstSequence, long firstIndex) {}

  private final KeyValueLog log;
  private Retention retention;
  private long completeSequence;
  private @Nullable CreditRecord latest;
  private long count;

  StoredCredits(KeyValueLog log) {
    this.log = log;
    this.retention =
        Objects.requireNonNullElse(log.get(RETENTION, Retention.class), new Retention(1, 0));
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

  /** Returns whether {@code credit} is stored, or precedes all that an exit needs. */
  public boolean contains(CreditRecord credit) {
    long sequence = credit.getCreditSequence();
    return sequence < retention.firstSequence || findIndex(sequence) != null;
  }

  public long getFirstSequence() {
    return retention.firstSequence;
  }

  /** Returns the sequence up to which no credit that an exit may need is missing. */
  public long findCompleteSequence() {
    completeSequence = Math.max(completeSequence, retention.firstSequence - 1);
    while (findIndex(completeSequence + 1) != null) {
      completeSequence++;
    }
    return completeSequence;
  }

  /** Returns the last missing credit up to {@code maxSequence} that an exit may need, or 0. */
  public long findLastMissingSequence(long maxSequence) {
    for (long sequence = maxSequence; sequence > findCompleteSequence(); sequence--) {
      if (findIndex(sequence) == null) {
        return sequence;
      }
    }
    return 0;
  }

  /** Discards the credits before the newest one at or below {@code booksHeight}. */
  public void discardCovered(long booksHeight) {
    List<CreditRecord> needed = listForExit(booksHeight);
    if (!needed.isEmpty()
        && getHeight(needed.get(0)) <= booksHeight
        && needed.get(0).getCreditSequence() > retention.firstSequence) {
      long firstIndex =
          needed.stream()
              .mapToLong(credit -> Objects.requireNonNull(findIndex(credit.getCreditSequence())))
              .min()
              .orElseThrow();
      retention = new Retention(needed.get(0).getCreditSequence(), firstIndex);
      log.put(RETENTION, Retention.class, retention);
    }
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
    for (long index = retention.firstIndex; index < count; index++) {
      CreditRecord credit =
          Objects.requireNonNull(
              log.get(TrieKey.ofSequence(ARRIVAL_TABLE, index), CreditRecord.class));
      selected.put(credit.getCreditSequence(), credit);
      if (getHeight(credit) <= booksHeight) {
        selected.headMap(credit.getCreditSequence()).clear();
      }
    }
    return selectForExit(
        List.copyOf(selected.tailMap(retention.firstSequence).values()), booksHeight);
  }

  boolean isObsolete(TrieKey key) {
    return key.isSequenceAtMost(ARRIVAL_TABLE, retention.firstIndex - 1)
        || key.isSequenceAtMost(SEQUENCE_TABLE, retention.firstSequence - 1);
  }

  private @Nullable Long findIndex(long sequence) {
    return log.get(TrieKey.ofSequence(SEQUENCE_TABLE, sequence), Long.class);
  }
}
