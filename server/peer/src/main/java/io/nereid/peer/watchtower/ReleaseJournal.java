package io.nereid.peer.watchtower;

import io.nereid.peer.watchtower.BlockTopics.Request;
import io.nereid.peer.watchtower.BlockTopics.Response;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest blocks that a group replica released or rebuilt from while it led, and those that
 * preceded its first start. Watchtowers that were all restored from backups fetch the blocks since
 * then from the journals of the three replicas. Owned by the event loop.
 */
public final class ReleaseJournal {
  private static final Logger LOG = LoggerFactory.getLogger(ReleaseJournal.class);
  static final Codec<SignedHeader> HEADER_CODEC = Codec.of(SignedHeader.class).withVersion(1);
  private static final long RETAINED_BYTES = 1L << 30;
  private static final long MAX_UNSYNCED_BYTES = 64 << 20;

  /** The name of a {@link JournalBackfill}, and of the empty file that it creates at its end. */
  public static final String INITIAL_BACKFILL = "backfilled";

  /** Bounds the memory of the blocks that the replicas retain until the journal has synced them. */
  private static final long MAX_AWAITED_BYTES = 16 << 20;

  /** The blocks that are released within this time share a sync. */
  private static final Duration FLUSH_DELAY = Duration.ofMillis(50);

  private final Environment environment;
  private final Topology topology;
  private final Disk directory;
  private final Disk backfillDirectory;
  private final RecordLog log;
  private final Set<String> finishedBackfills;

  /** Separate, since its newest blocks come first and would be the first that the log deletes. */
  private final RecordLog backfillLog;

  private final List<Runnable> flushCallbacks = new ArrayList<>();

  /** At most one for each zone, the first of which is running. */
  private final Map<Integer, Runnable> readsByZone = new LinkedHashMap<>();

  /** Owned by the running read. */
  private final List<JournalIndex> indexes;

  /** Opens the journal of the local group replica. Blocks. */
  public ReleaseJournal(Environment environment, Hash networkId, Topology topology) {
    this.environment = environment;
    this.topology = topology;
    int firstZone = environment.network().getLocalNode().zone();
    FileIdentity identity = new FileIdentity(networkId, "zone-" + firstZone + "/released");
    this.directory = environment.disk().openDirectory("released");
    this.backfillDirectory = directory.openDirectory("backfill");
    this.log = openLog(directory, identity);
    this.backfillLog = openLog(backfillDirectory, identity.resolve("backfill"));
    this.indexes = List.of(new JournalIndex(log), new JournalIndex(backfillLog));
    this.finishedBackfills =
        directory.listFiles().stream()
            .filter(name -> name.startsWith(INITIAL_BACKFILL))
            .collect(Collectors.toCollection(HashSet::new));
  }

  /** Serves the blocks of {@code zone} to its watchtowers. */
  public void serveZone(int zone) {
    Network network = environment.network().getZoneView(zone);
    network.subscribe(
        BlockTopics.REQUESTS,
        (sender, request) -> {
          if (request.zone() == zone && topology.getWatchtowers(zone).contains(sender)) {
            serveRequest(network, sender, request);
          }
        });
  }

  private RecordLog openLog(Disk logDirectory, FileIdentity identity) {
    try {
      return RecordLog.open(environment.loop(), logDirectory, identity);
    } catch (CorruptDataException e) {
      LOG.warn(
          "Discarded the journal of released blocks, which the watchtowers hold: {}",
          e.getMessage());
      directory.listFiles().stream()
          .filter(name -> name.startsWith(INITIAL_BACKFILL))
          .forEach(directory::delete);
      directory.syncDirectory();
      // The next backfill needs the space for the newer blocks that are lost here.
      backfillDirectory.listFiles().forEach(backfillDirectory::delete);
      logDirectory.listFiles().forEach(logDirectory::delete);
      return RecordLog.open(environment.loop(), logDirectory, identity);
    }
  }

  public boolean needsBackfill(String name) {
    return !finishedBackfills.contains(name);
  }

  /** Passes an index of the blocks that earlier processes have backfilled to {@code callback}. */
  void indexBackfill(Consumer<JournalIndex> callback) {
    JournalIndex index = new JournalIndex(backfillLog);
    if (backfillLog.getEndPosition() == 0) {
      callback.accept(index);
    } else {
      environment.loop().runBlocking(index::extendIndex, () -> callback.accept(index));
    }
  }

  boolean isBackfillFull() {
    return backfillLog.getEndPosition() >= RETAINED_BYTES;
  }

  void appendBackfill(List<byte[]> payloads, Runnable onDurable) {
    payloads.forEach(backfillLog::append);
    backfillLog.flush(onDurable);
  }

  void finishBackfill(String name, Runnable onDurable) {
    environment
        .loop()
        .runBlocking(
            () -> {
              directory.open(name).close();
              directory.syncDirectory();
            },
            () -> {
              finishedBackfills.add(name);
              onDurable.run();
            });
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
    environment
        .loop()
        .runBlocking(
            () -> {
              for (int i = 0; i < indexes.size() && blocks.isEmpty(); i++) {
                try {
                  blocks.addAll(indexes.get(i).readBlocks(request));
                } catch (IllegalArgumentException e) {
                  LOG.info(
                      "A segment of the journal was deleted during a read: {}", e.getMessage());
                }
              }
            },
            () -> {
              readsByZone.remove(request.zone());
              readsByZone.values().stream().findFirst().ifPresent(Runnable::run);
              respond.accept(blocks);
            });
  }
}
