package io.nereid.peer.watchtower;

import io.nereid.peer.watchtower.BlockTopics.Request;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Decoder;
import io.nereid.runtime.disk.LogCursor;
import io.nereid.runtime.disk.RecordLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds blocks in one log of a {@link ReleaseJournal}, whose heights may repeat or descend. The
 * first read builds it, since most processes get none. Calls block, and one thread at a time makes
 * them.
 */
final class JournalIndex {
  private static final int BATCH_BYTES = 1 << 20;

  /** Consecutive blocks of one zone, within about {@link #BATCH_BYTES} of the log. */
  private static final class Span {
    final long position;
    final long firstHeight;
    long lastHeight;

    Span(long position, long height) {
      this.position = position;
      this.firstHeight = height;
      this.lastHeight = height;
    }
  }

  private final RecordLog log;
  private final Map<Integer, List<Span>> spansByZone = new HashMap<>();
  private long indexedPosition;

  JournalIndex(RecordLog log) {
    this.log = log;
  }

  /** Returns a batch of the first requested blocks, or none. */
  List<Bytes> readBlocks(Request request) {
    extendIndex();
    for (Span span : spansByZone.getOrDefault(request.zone(), List.of()).reversed()) {
      if (span.firstHeight <= request.fromHeight() && request.fromHeight() <= span.lastHeight) {
        List<Bytes> blocks = collectBlocks(span, request);
        if (!blocks.isEmpty()) {
          return blocks;
        }
      }
    }
    return List.of();
  }

  /** Returns the first height from {@code fromHeight} on that is not indexed. Reads no file. */
  long findMissingHeight(int zone, long fromHeight) {
    List<Span> spans = new ArrayList<>(spansByZone.getOrDefault(zone, List.of()));
    spans.sort(Comparator.comparingLong(span -> span.firstHeight));
    long height = fromHeight;
    for (Span span : spans) {
      if (span.firstHeight <= height && height <= span.lastHeight) {
        height = span.lastHeight + 1;
      }
    }
    return height;
  }

  /** Returns the last height before the next indexed block above {@code missingHeight}. */
  long findEndOfGap(int zone, long missingHeight) {
    return spansByZone.getOrDefault(zone, List.of()).stream()
        .mapToLong(span -> span.firstHeight - 1)
        .filter(height -> height >= missingHeight)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void extendIndex() {
    long startPosition = log.getStartPosition();
    long endPosition = log.getDurablePosition();
    spansByZone
        .values()
        .forEach(spans -> spans.removeIf(span -> span.position + BATCH_BYTES <= startPosition));
    LogCursor cursor = new LogCursor(log, Math.max(indexedPosition, startPosition));
    while ((indexedPosition = cursor.getPosition()) < endPosition) {
      BlockHeader header = decodeHeader(cursor.readNext());
      if (header != null) {
        addBlock(spansByZone.computeIfAbsent(header.zone(), _ -> new ArrayList<>()), header);
      }
    }
  }

  private void addBlock(List<Span> spans, BlockHeader header) {
    Span last = spans.isEmpty() ? null : spans.getLast();
    if (last != null
        && last.lastHeight + 1 == header.height()
        && indexedPosition - last.position < BATCH_BYTES) {
      last.lastHeight++;
    } else {
      spans.add(new Span(indexedPosition, header.height()));
    }
  }

  private List<Bytes> collectBlocks(Span span, Request request) {
    List<Bytes> blocks = new ArrayList<>();
    LogCursor cursor = new LogCursor(log, Math.max(span.position, log.getStartPosition()));
    long byteCount = 0;
    long nextHeight = request.fromHeight();
    while (cursor.getPosition() < indexedPosition
        && nextHeight <= request.toHeight()
        && byteCount < BATCH_BYTES) {
      byte[] payload = cursor.readNext();
      BlockHeader header = decodeHeader(payload);
      if (payload == null || header == null || header.zone() != request.zone()) {
        continue;
      }
      if (header.height() == nextHeight) {
        blocks.add(new Bytes(payload));
        byteCount += payload.length;
        nextHeight++;
      } else if (header.height() > nextHeight || !blocks.isEmpty()) {
        break;
      }
    }
    return blocks;
  }

  static @Nullable BlockHeader decodeHeader(byte @Nullable [] payload) {
    return payload == null ? null : ReleaseJournal.HEADER_CODEC.read(new Decoder(payload)).header();
  }
}
