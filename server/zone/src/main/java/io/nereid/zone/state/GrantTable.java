package io.nereid.zone.state;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ChannelGrants} of a zone, by the row index of their channels. Each is one immutable
 * byte array, so the collector has nothing to trace in it, and a snapshot shares it.
 */
final class GrantTable {
  /** A channel's first grants do not count toward the zone's {@code max_grants}. */
  static final int GUARANTEED_GRANTS = 2;

  /** A full page of full channels is below 3 MB, so it fits a log entry. */
  private static final int ROWS_PER_PAGE = 256;

  /** Bounds a block's work. The rules check each grant's time, so a late deletion is harmless. */
  private static final int MAX_EXPIRING_ROWS = 256;

  private static final Codec<ChannelGrants> ROW = Codec.of(ChannelGrants.class);
  private static final Codec<List<StoredRow>> CHUNK = Codec.of(StoredRow.class).toListCodec();

  private record StoredRow(int row, Bytes grants) {}

  private static final class Page {
    final byte[][] rows = new byte[ROWS_PER_PAGE][];
    final long[] expiries = new long[ROWS_PER_PAGE];

    /** A lower bound on the rows' expiries. */
    long minExpiry = Long.MAX_VALUE;

    Page() {
      Arrays.fill(expiries, Long.MAX_VALUE);
    }
  }

  private final List<@Nullable Page> pages = new ArrayList<>();
  private final SetDigest digest = new SetDigest();

  /** A lower bound on the pages' expiries. */
  private long minExpiry = Long.MAX_VALUE;

  private int sharedGrantCount;

  /** The last row read or stored. A payment reads it to decide, then to apply. */
  private int lastRow = -1;

  private ChannelGrants lastGrants = ChannelGrants.EMPTY;

  boolean isEmpty() {
    return pages.isEmpty();
  }

  /** Returns the number of grants beyond each channel's {@link #GUARANTEED_GRANTS}. */
  int getSharedGrantCount() {
    return sharedGrantCount;
  }

  Hash getDigest(ExecutionRules rules) {
    return digest.toHash(rules);
  }

  /** See {@link SetDigest#takeWork}. */
  @Nullable Runnable takeDigestWork(int minChangeCount) {
    return digest.takeWork(minChangeCount);
  }

  ChannelGrants get(int row) {
    if (row != lastRow) {
      Page page =
          row < 0 || row / ROWS_PER_PAGE >= pages.size() ? null : pages.get(row / ROWS_PER_PAGE);
      byte[] encoded = page == null ? null : page.rows[row % ROWS_PER_PAGE];
      lastGrants = encoded == null ? ChannelGrants.EMPTY : ROW.decode(encoded);
      lastRow = row;
    }
    return lastGrants;
  }

  void update(int row, UnaryOperator<ChannelGrants> transition) {
    ChannelGrants prior = get(row);
    ChannelGrants next = transition.apply(prior);
    if (next.equals(prior)) {
      return;
    }
    Page page = openPage(row / ROWS_PER_PAGE);
    int index = row % ROWS_PER_PAGE;
    byte[] priorBytes = page.rows[index];
    if (priorBytes != null) {
      digest.remove(hashRow(row, priorBytes));
    }
    byte[] encoded = ROW.encode(next);
    digest.add(hashRow(row, encoded));
    page.rows[index] = encoded;
    page.expiries[index] = next.computeNextExpiry();
    page.minExpiry = Math.min(page.minExpiry, page.expiries[index]);
    minExpiry = Math.min(minExpiry, page.minExpiry);
    sharedGrantCount += countSharedGrants(next) - countSharedGrants(prior);
    lastGrants = next;
  }

  /** Deletes the expired grants of the first rows that have any. The bounds affect no result. */
  void removeExpired(long blockTime) {
    if (minExpiry >= blockTime) {
      return;
    }
    int remainingCount = MAX_EXPIRING_ROWS;
    long nextExpiry = Long.MAX_VALUE;
    for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
      Page page = pages.get(pageIndex);
      if (page == null) {
        continue;
      }
      if (page.minExpiry < blockTime && remainingCount > 0) {
        for (int index = 0; index < ROWS_PER_PAGE && remainingCount > 0; index++) {
          if (page.expiries[index] < blockTime) {
            update(pageIndex * ROWS_PER_PAGE + index, it -> it.withoutExpired(blockTime));
            remainingCount--;
          }
        }
        page.minExpiry = Arrays.stream(page.expiries).min().orElseThrow();
      }
      nextExpiry = Math.min(nextExpiry, page.minExpiry);
    }
    minExpiry = nextExpiry;
  }

  /** Returns, for each page, what encodes its current rows on any thread. */
  List<Supplier<byte[]>> takeSnapshot() {
    List<Supplier<byte[]>> chunks = new ArrayList<>();
    for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
      Page page = pages.get(pageIndex);
      if (page != null) {
        int firstRow = pageIndex * ROWS_PER_PAGE;
        byte[][] rows = page.rows.clone();
        chunks.add(() -> encodeChunk(firstRow, rows));
      }
    }
    return chunks;
  }

  /**
   * Adds the rows of one chunk of {@link #takeSnapshot}, for a zone of {@code channelCount} rows.
   */
  void loadChunk(byte[] chunk, int channelCount) {
    for (StoredRow stored : CHUNK.decode(chunk)) {
      Ranges.require("grant row", stored.row, 0, channelCount - 1L);
      update(stored.row, _ -> ROW.decode(stored.grants.array()));
    }
  }

  private static byte[] encodeChunk(int firstRow, byte[][] rows) {
    List<StoredRow> stored = new ArrayList<>();
    for (int index = 0; index < rows.length; index++) {
      if (rows[index] != null) {
        stored.add(new StoredRow(firstRow + index, new Bytes(rows[index])));
      }
    }
    return CHUNK.encode(stored);
  }

  private Page openPage(int pageIndex) {
    while (pages.size() <= pageIndex) {
      pages.add(null);
    }
    Page page = pages.get(pageIndex);
    if (page == null) {
      page = new Page();
      pages.set(pageIndex, page);
    }
    return page;
  }

  private static int countSharedGrants(ChannelGrants row) {
    return Math.max(0, row.grants().size() - GUARANTEED_GRANTS);
  }

  private static Hash hashRow(int row, byte[] encoded) {
    return Domain.GRANT_ROW.hashWith(out -> out.writeInt(row).writeRaw(encoded));
  }
}
