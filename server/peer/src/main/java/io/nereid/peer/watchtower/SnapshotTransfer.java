package io.nereid.peer.watchtower;

import io.nereid.peer.watchtower.QueryTopics.FindSnapshot;
import io.nereid.peer.watchtower.QueryTopics.GetChunk;
import io.nereid.peer.watchtower.QueryTopics.PutChunk;
import io.nereid.peer.watchtower.QueryTopics.SnapshotId;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.ScopedLoop;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Moves one zone's snapshots to and from its watchtowers, one chunk at a time. */
final class SnapshotTransfer {
  /** Limits an upload of 1 MiB chunks to 25 MiB/s on each connection, which blocks share. */
  private static final Duration CHUNK_INTERVAL = Duration.ofMillis(40);

  /** One attempt's timeout, so that the download that follows asks a silent watchtower last. */
  private static final Duration LAST_ANSWER_TIMEOUT = Duration.ofMillis(300);

  /** How long a download waits for a chunk before it checks that the snapshot still exists. */
  private static final Duration RECHECK_DELAY = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final QueryDispatcher dispatcher;
  private final int zone;
  private final List<NodeId> watchtowers;

  SnapshotTransfer(EventLoop loop, QueryDispatcher dispatcher, int zone, List<NodeId> watchtowers) {
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.zone = zone;
    this.watchtowers = watchtowers;
  }

  void upload(ZoneSnapshot snapshot, Runnable onDone) {
    SnapshotId id =
        new SnapshotId(
            snapshot.height(), loop.getRandom().nextLong(Long.MAX_VALUE), snapshot.chunks().size());
    Set<NodeId> unfinished = new HashSet<>(watchtowers);
    for (NodeId watchtower : watchtowers) {
      uploadChunk(
          watchtower,
          id,
          snapshot.chunks(),
          0,
          () -> {
            unfinished.remove(watchtower);
            if (unfinished.isEmpty()) {
              onDone.run();
            }
          });
    }
  }

  private void uploadChunk(
      NodeId watchtower, SnapshotId id, List<byte[]> chunks, int index, Runnable onDone) {
    dispatcher.send(
        List.of(watchtower),
        zone,
        new PutChunk(id, index, new Bytes(chunks.get(index))),
        ReadPriority.SETTLEMENT,
        QueryTopics.CHUNK_INDEX::decode,
        WatchtowerClient.BULK_TIMEOUT,
        (@Nullable Integer next) -> {
          // A watchtower that restarted, or took another upload, waits for the next snapshot.
          if (next == null || next <= index || next >= chunks.size()) {
            onDone.run();
          } else {
            loop.schedule(CHUNK_INTERVAL, () -> uploadChunk(watchtower, id, chunks, next, onDone));
          }
        });
  }

  void download(long maxHeight, Consumer<@Nullable ZoneSnapshot> callback) {
    querySnapshots(maxHeight, answers -> downloadNewest(answers, callback));
  }

  /** Unlike a download, this holds only one chunk in memory. */
  void copyNewest(BiConsumer<PutChunk, Consumer<Boolean>> sink, Runnable onDone) {
    querySnapshots(
        Long.MAX_VALUE,
        answers ->
            findNewest(answers).ifPresentOrElse(id -> copyChunk(id, 0, sink, onDone), onDone));
  }

  private void copyChunk(
      SnapshotId id, int index, BiConsumer<PutChunk, Consumer<Boolean>> sink, Runnable onDone) {
    Consumer<Boolean> onStored =
        needsNext -> {
          if (needsNext && index + 1 < id.chunkCount()) {
            loop.schedule(CHUNK_INTERVAL, () -> copyChunk(id, index + 1, sink, onDone));
          } else {
            onDone.run();
          }
        };
    queryChunk(
        id,
        index,
        chunk -> {
          if (chunk == null) {
            onDone.run();
          } else {
            sink.accept(new PutChunk(id, index, chunk), onStored);
          }
        });
  }

  private void querySnapshots(long maxHeight, Consumer<List<List<SnapshotId>>> callback) {
    new QuorumQuery<>(loop, LAST_ANSWER_TIMEOUT, callback)
        .send(dispatcher, watchtowers, zone, new FindSnapshot(maxHeight), QueryTopics.SNAPSHOT_IDS);
  }

  private static Optional<SnapshotId> findNewest(List<List<SnapshotId>> answers) {
    return answers.stream().flatMap(List::stream).max(Comparator.comparingLong(SnapshotId::height));
  }

  private void queryChunk(SnapshotId id, int index, Consumer<@Nullable Bytes> callback) {
    dispatcher.send(
        watchtowers,
        zone,
        new GetChunk(id, index),
        ReadPriority.SETTLEMENT,
        Bytes.CUSTOM_CODEC::decode,
        WatchtowerClient.BULK_TIMEOUT,
        callback);
  }

  private void downloadNewest(
      List<List<SnapshotId>> answers, Consumer<@Nullable ZoneSnapshot> callback) {
    findNewest(answers)
        .ifPresentOrElse(
            id -> downloadChunk(id, new ArrayList<>(), callback),
            () -> callback.accept(answers.isEmpty() ? null : ZoneSnapshot.NONE));
  }

  private void downloadChunk(
      SnapshotId id, List<byte[]> chunks, Consumer<@Nullable ZoneSnapshot> callback) {
    if (chunks.size() == id.chunkCount()) {
      callback.accept(new ZoneSnapshot(id.height(), chunks));
      return;
    }
    ScopedLoop scope = new ScopedLoop(loop);
    Consumer<@Nullable Bytes> onChunk =
        scope.bind(
            chunk -> {
              scope.cancel();
              if (chunk == null) {
                callback.accept(null);
              } else {
                chunks.add(chunk.array());
                downloadChunk(id, chunks, callback);
              }
            });
    queryChunk(id, chunks.size(), onChunk);
    // A watchtower drops a snapshot when a read finds it damaged, or when a newer one is complete.
    scope.schedule(
        RECHECK_DELAY,
        () ->
            querySnapshots(
                id.height(),
                answers -> {
                  if (answers.size() == watchtowers.size()
                      && answers.stream().noneMatch(ids -> ids.contains(id))) {
                    onChunk.accept(null);
                  }
                }));
  }
}
