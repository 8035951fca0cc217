package io.nereid.peer.watchtower;

import io.nereid.peer.watchtower.BlockTopics.Request;
import io.nereid.peer.watchtower.BlockTopics.Response;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.disk.LogCursor;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest blocks that a replica released while it led. Watchtowers that were all restored from
 * backups fetch the blocks since then from the journals of the three replicas. Owned by the event
 * loop.
 */
public final class ReleaseJournal {
  private static final Logger LOG = LoggerFactory.getLogger(ReleaseJournal.class);
  private static final Codec<SignedHeader> HEADER_CODEC =
      Codec.of(SignedHeader.class).withVersion(1);
  private static final long RETAINED_BYTES = 1L << 30;
  private static final long MAX_UNSYNCED_BYTES = 64 << 20;
  private static final int BATCH_BYTES = 1 << 20;

  private final Environment environment;
  private final RecordLog log;
  private boolean isReading;

  // Owned by the running read. The first request builds the index, since most processes get none.
  private final NavigableMap<Long, Long> positionsByHeight = new TreeMap<>();
  private long indexedPosition;
  private long indexedHeight;

  /** Opens the journal of the local replica, and serves it to its zone's watchtowers. Blocks. */
  public ReleaseJournal(Environment environment, Hash networkId, Topology topology) {
    this.environment = environment;
    int zone = environment.network().getLocalNode().zone();
    this.log = openLog(environment, new FileIdentity(networkId, "zone-" + zone + "/released"));
    environment
        .network()
        .subscribe(
            BlockTopics.REQUESTS,
            (sender, request) -> {
              if (request.zone() == zone && topology.getWatchtowers(zone).contains(sender)) {
                serveRequest(sender, request);
              }
            });
  }

  private static RecordLog openLog(Environment environment, FileIdentity identity) {
    Disk directory = environment.disk().openDirectory("released");
    try {
      return RecordLog.open(environment.loop(), directory, identity);
    } catch (CorruptDataException e) {
      LOG.warn(
          "Discarded the journal of released blocks, which the watchtowers hold: {}",
          e.getMessage());
      directory.listFiles().forEach(directory::delete);
      return RecordLog.open(environment.loop(), directory, identity);
    }
  }

  /** A disk that falls far behind costs the journal blocks, and never delays a payment. */
  void append(byte[] payload) {
    if (log.getUnsyncedBytes() < MAX_UNSYNCED_BYTES) {
      log.append(payload);
    }
  }

  /** Runs {@code callback} once the blocks appended so far are durable. */
  void flush(Runnable callback) {
    log.flush(callback);
    long retainedPosition = log.getEndPosition() - RETAINED_BYTES;
    if (log.getSegmentStart(retainedPosition) > log.getStartPosition()) {
      log.deleteBefore(retainedPosition);
    }
  }

  private void serveRequest(NodeId watchtower, Request request) {
    List<Bytes> blocks = new ArrayList<>();
    Runnable respond =
        () ->
            environment
                .network()
                .send(watchtower, BlockTopics.RESPONSES, new Response(request.requestId(), blocks));
    if (isReading) {
      respond.run();
      return;
    }
    isReading = true;
    long endPosition = log.getDurablePosition();
    environment
        .loop()
        .runBlocking(
            () -> {
              try {
                extendIndex(endPosition);
                collectBlocks(request, blocks);
              } catch (IllegalArgumentException e) {
                LOG.info("A segment of the journal was deleted during a read: {}", e.getMessage());
              }
            },
            () -> {
              isReading = false;
              respond.run();
            });
  }

  /** Indexes one block of each batch. Heights repeat where a later term released them again. */
  private void extendIndex(long endPosition) {
    long startPosition = log.getStartPosition();
    positionsByHeight.values().removeIf(position -> position < startPosition);
    LogCursor cursor = new LogCursor(log, Math.max(indexedPosition, startPosition));
    while ((indexedPosition = cursor.getPosition()) < endPosition) {
      long height = decodeHeight(cursor.readNext());
      if (height > indexedHeight) {
        indexedHeight = height;
        if (positionsByHeight.isEmpty()
            || indexedPosition - positionsByHeight.lastEntry().getValue() >= BATCH_BYTES) {
          positionsByHeight.put(height, indexedPosition);
        }
      }
    }
  }

  private void collectBlocks(Request request, List<Bytes> blocks) {
    Map.Entry<Long, Long> start = positionsByHeight.floorEntry(request.fromHeight());
    LogCursor cursor =
        new LogCursor(log, start == null ? log.getStartPosition() : start.getValue());
    long byteCount = 0;
    long nextHeight = request.fromHeight();
    while (cursor.getPosition() < indexedPosition
        && nextHeight <= request.toHeight()
        && byteCount < BATCH_BYTES) {
      byte[] payload = cursor.readNext();
      long height = decodeHeight(payload);
      if (height > nextHeight) {
        return;
      } else if (payload != null && height == nextHeight) {
        blocks.add(new Bytes(payload));
        byteCount += payload.length;
        nextHeight++;
      }
    }
  }

  private static long decodeHeight(byte @Nullable [] payload) {
    return payload == null ? 0 : HEADER_CODEC.read(new Decoder(payload)).header().height();
  }
}
