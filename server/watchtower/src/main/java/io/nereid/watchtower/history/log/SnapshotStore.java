package io.nereid.watchtower.history.log;

import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.peer.watchtower.QueryTopics.PutChunk;
import io.nereid.peer.watchtower.QueryTopics.SnapshotId;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.codec.NewerVersionException;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.disk.ForeignDataException;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One zone's newest complete snapshot and one upload in progress: a checksummed file per chunk, and
 * a manifest that names the chunks of the complete one by their digests. One operation runs at a
 * time. Owned by the event loop.
 */
public final class SnapshotStore {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotStore.class);
  private static final String MANIFEST_NAME = "manifest";
  private static final Codec<Manifest> MANIFEST_CODEC =
      Codec.of(Manifest.class)
          .withVersion(
              2, Map.of(1, in -> new Manifest(Codec.of(SnapshotId.class).read(in), List.of())));

  /** Version 1 has no {@code chunkDigests}. */
  private record Manifest(SnapshotId snapshot, List<Hash> chunkDigests) {}

  private final EventLoop loop;
  private final Disk directory;
  private final FileIdentity identity;
  private final Deque<Runnable> operations = new ArrayDeque<>();

  // Owned by the running operation.
  private volatile @Nullable SnapshotId complete;
  private @Nullable SnapshotId uploading;
  private List<Hash> completeDigests = List.of();
  private final List<Hash> uploadedDigests = new ArrayList<>();

  public SnapshotStore(EventLoop loop, Disk directory, FileIdentity identity) {
    this.identity = identity;
    this.loop = loop;
    this.directory = directory;
    try {
      openFile(MANIFEST_NAME).read().map(MANIFEST_CODEC::decode).ifPresent(this::setComplete);
    } catch (NewerVersionException e) {
      throw e.withField(directory + "/" + MANIFEST_NAME);
    } catch (CorruptDataException | MalformedException e) {
      dropSnapshot(e.getMessage());
    }
  }

  /** Returns the height of the complete snapshot, or 0. */
  public long getHeight() {
    SnapshotId id = complete;
    return id == null ? 0 : id.height();
  }

  /** Each method passes its encoded answer to {@code callback}, or null if there is none now. */
  public void findSnapshot(long maxHeight, Consumer<@Nullable Bytes> callback) {
    enqueue(
        () -> {
          List<SnapshotId> ids =
              Stream.ofNullable(complete).filter(id -> id.height() <= maxHeight).toList();
          return new Bytes(QueryTopics.SNAPSHOT_IDS.encode(ids));
        },
        callback);
  }

  public void getChunk(SnapshotId id, int index, Consumer<@Nullable Bytes> callback) {
    enqueue(
        () -> id.equals(complete) && index < id.chunkCount() ? readChunk(id, index) : null,
        callback);
  }

  public void putChunk(PutChunk put, Consumer<@Nullable Bytes> callback) {
    enqueue(() -> new Bytes(QueryTopics.CHUNK_INDEX.encode(writeChunk(put))), callback);
  }

  private @Nullable Bytes readChunk(SnapshotId id, int index) {
    try {
      byte[] chunk =
          openChunk(id, index)
              .read()
              .orElseThrow(() -> new CorruptDataException("chunk " + index + " is missing"));
      if (!completeDigests.isEmpty()
          && !completeDigests.get(index).equals(Domain.hashEncoded(chunk))) {
        throw new CorruptDataException("chunk " + index + " does not have the manifest's digest");
      }
      return new Bytes(Bytes.CUSTOM_CODEC.encode(new Bytes(chunk)));
    } catch (CorruptDataException | ForeignDataException | NewerVersionException e) {
      // The manifest is this node's own, so any other content is damage.

      dropSnapshot(e.getMessage());
      return null;
    } catch (UncheckedIOException e) {
      LOG.warn("A read of a snapshot failed: {}", e.getMessage());
      return null;
    }
  }

  /** Returns the index of the chunk that is needed next. */
  private int writeChunk(PutChunk put) {
    SnapshotId id = put.snapshot();
    if (complete != null && complete.height() >= id.height()) {
      return id.chunkCount();
    }
    if (!id.equals(uploading)) {
      if (put.index() != 0) {
        return 0;
      }
      deleteUnusedChunks();
      uploading = id;
      uploadedDigests.clear();
    }
    if (put.index() == uploadedDigests.size()) {
      openChunk(id, put.index()).write(put.chunk().array());
      uploadedDigests.add(Domain.hashEncoded(put.chunk().array()));
    }
    if (uploadedDigests.size() == id.chunkCount()) {
      Manifest manifest = new Manifest(id, List.copyOf(uploadedDigests));
      openFile(MANIFEST_NAME).write(MANIFEST_CODEC.encode(manifest));
      setComplete(manifest);
      uploading = null;
      deleteUnusedChunks();
    }
    return uploadedDigests.size();
  }

  private void setComplete(Manifest manifest) {
    complete = manifest.snapshot;
    completeDigests = manifest.chunkDigests;
  }

  private AtomicFile openFile(String name) {
    return new AtomicFile(directory, name, identity);
  }

  private void dropSnapshot(@Nullable String reason) {
    LOG.warn("Dropped the corrupt snapshot in {}: {}", directory, reason);
    complete = null;
    directory.delete(MANIFEST_NAME);
  }

  private void deleteUnusedChunks() {
    for (String name : directory.listFiles()) {
      if (!name.equals(MANIFEST_NAME)
          && (complete == null || !name.startsWith(formatPrefix(complete)))) {
        directory.delete(name);
      }
    }
  }

  private AtomicFile openChunk(SnapshotId id, int index) {
    return openFile(formatPrefix(id) + index);
  }

  private static String formatPrefix(SnapshotId id) {
    return id.height() + "-" + HexFormat.of().toHexDigits(id.uploadId()) + "-";
  }

  private void enqueue(Supplier<@Nullable Bytes> work, Consumer<@Nullable Bytes> callback) {
    if (operations.size() >= WatchtowerLimits.MAX_QUEUED_SNAPSHOT_OPERATIONS) {
      callback.accept(null);
      return;
    }
    List<@Nullable Bytes> result = new ArrayList<>(1);
    Runnable onDone =
        () -> {
          operations.removeFirst();
          if (!operations.isEmpty()) {
            operations.getFirst().run();
          }
          callback.accept(result.getFirst());
        };
    operations.add(() -> loop.runBlocking(() -> result.add(work.get()), onDone));
    if (operations.size() == 1) {
      operations.getFirst().run();
    }
  }
}
