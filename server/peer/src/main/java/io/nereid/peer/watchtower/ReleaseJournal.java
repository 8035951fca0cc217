package io.nereid.peer.watchtower;

import io.nereid.peer.watchtower.BlockTopics.Request;
import io.nereid.peer.watchtower.BlockTopics.Response;
import io.nereid.protocol.block.BlockHeader;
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
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest blocks that a group replica released or rebuilt from while it led. Watchtowers that
 * were all restored from backups fetch the blocks since then from the journals of the three
 * replicas. Owned by the event loop.
 */
public final class ReleaseJournal {
  private static final Logger LOG = LoggerFactory.getLogger(ReleaseJournal.class);
  private static final Codec<SignedHeader> HEADER_CODEC =
      Codec.of(SignedHeader.class).withVersion(1);
  private static final long RETAINED_BYTES = 1L << 30;
  private static final long MAX_UNSYNCED_BYTES = 64 << 20;
  private static final int BATCH_BYTES = 1 << 20;

  /** Bounds the memory of the blocks that the replicas retain until the journal has synced them. */
  private static final long MAX_AWAITED_BYTES = 16 << 20;

  /** The blocks that are released within this time share a sync. */
  private static final Duration FLUSH_DELAY = Duration.ofMillis(50);

  private final Environment environment;
  private final RecordLog log;
  private final List<Runnable> flushCallbacks = new ArrayList<>();

  /** At most one for each zone, the first of which is running. */
  private final Map<Integer, Runnable> readsByZone = new LinkedHashMap<>();

  // Owned by the running read. The first request builds the index, since most processes get none.
  private final Map<Integer, ZoneIndex> indexesByZone = new HashMap<>();
  private long indexedPosition;

  /** The positions of some of a zone's blocks. */
  private static final class ZoneIndex {
    final NavigableMap<Long, Long> positionsByHeight = new TreeMap<>();
    long lastHeight;
  }

  /** Opens the journal of the local group replica, and serves it to the watchtowers. Blocks. */
  public ReleaseJournal(Environment environment, Hash networkId, Topology topology) {
    this.environment = environment;
    int firstZone = environment.network().getLocalNode().zone();
    this.log = openLog(environment, new FileIdentity(networkId, "zone-" + firstZone + "/released"));
    for (int zone : topology.getGroup(firstZone)) {
      indexesByZone.put(zone, new ZoneIndex());
      Network network = environment.network().getZoneView(zone);
      network.subscribe(
          BlockTopics.REQUESTS,
          (sender, request) -> {
            if (request.zone() == zone && topology.getWatchtowers(zone).contains(sender)) {
              serveRequest(network, sender, request);
            }
          });
    }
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

  /**
   * Runs {@code onDiscardable} once the block is synced. A disk that falls far behind never delays
   * a payment: the callback then runs early, and finally the block is skipped.
   */
  void append(byte[] payload, Runnable onDiscardable) {
    if (log.getUnsyncedBytes() >= MAX_AWAITED_BYTES) {
      onDiscardable.run();
    }
    if (log.getUnsyncedBytes() >= MAX_UNSYNCED_BYTES) {
      return;
    }
    log.append(payload);
    if (flushCallbacks.isEmpty()) {
      environment.loop().schedule(FLUSH_DELAY, this::startFlush);
    }
    flushCallbacks.add(onDiscardable);
  }

  /** Runs {@code onDurable} once {@code payloads} are synced. The caller bounds their size. */
  void appendAndSync(List<byte[]> payloads, Runnable onDurable) {
    payloads.forEach(log::append);
    log.flush(onDurable);
  }

  private void startFlush() {
    List<Runnable> callbacks = List.copyOf(flushCallbacks);
    flushCallbacks.clear();
    log.flush(() -> callbacks.forEach(Runnable::run));
    long retainedPosition = log.getEndPosition() - RETAINED_BYTES;
    if (log.getSegmentStart(retainedPosition) > log.getStartPosition()) {
      log.deleteBefore(retainedPosition);
    }
  }

  private void serveRequest(Network network, NodeId watchtower, Request request) {
    Consumer<List<Bytes>> respond =
        blocks ->
            network.send(
                watchtower, BlockTopics.RESPONSES, new Response(request.requestId(), blocks));
    Runnable read = () -> readBlocks(request, respond);
    if (readsByZone.putIfAbsent(request.zone(), read) != null) {
      respond.accept(List.of());
    } else if (readsByZone.size() == 1) {
      read.run();
    }
  }

  private void readBlocks(Request request, Consumer<List<Bytes>> respond) {
    List<Bytes> blocks = new ArrayList<>();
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
              readsByZone.remove(request.zone());
              readsByZone.values().stream().findFirst().ifPresent(Runnable::run);
              respond.accept(blocks);
            });
  }

  /** Indexes one block of each batch. Heights repeat where a later term released them again. */
  private void extendIndex(long endPosition) {
    long startPosition = log.getStartPosition();
    for (ZoneIndex index : indexesByZone.values()) {
      index.positionsByHeight.values().removeIf(position -> position < startPosition);
    }
    LogCursor cursor = new LogCursor(log, Math.max(indexedPosition, startPosition));
    while ((indexedPosition = cursor.getPosition()) < endPosition) {
      BlockHeader header = decodeHeader(cursor.readNext());
      ZoneIndex index = header == null ? null : indexesByZone.get(header.zone());
      if (header != null && index != null && header.height() > index.lastHeight) {
        index.lastHeight = header.height();
        Map.Entry<Long, Long> last = index.positionsByHeight.lastEntry();
        if (last == null || indexedPosition - last.getValue() >= BATCH_BYTES) {
          index.positionsByHeight.put(header.height(), indexedPosition);
        }
      }
    }
  }

  private void collectBlocks(Request request, List<Bytes> blocks) {
    Map.Entry<Long, Long> start =
        Objects.requireNonNull(indexesByZone.get(request.zone()))
            .positionsByHeight
            .floorEntry(request.fromHeight());
    LogCursor cursor =
        new LogCursor(log, start == null ? log.getStartPosition() : start.getValue());
    long byteCount = 0;
    long nextHeight = request.fromHeight();
    while (cursor.getPosition() < indexedPosition
        && nextHeight <= request.toHeight()
        && byteCount < BATCH_BYTES) {
      byte[] payload = cursor.readNext();
      BlockHeader header = decodeHeader(payload);
      long height = header != null && header.zone() == request.zone() ? header.height() : 0;
      if (height > nextHeight) {
        return;
      } else if (payload != null && height == nextHeight) {
        blocks.add(new Bytes(payload));
        byteCount += payload.length;
        nextHeight++;
      }
    }
  }

  private static @Nullable BlockHeader decodeHeader(byte @Nullable [] payload) {
    return payload == null ? null : HEADER_CODEC.read(new Decoder(payload)).header();
  }
}
