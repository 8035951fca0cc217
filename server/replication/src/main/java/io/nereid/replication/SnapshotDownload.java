package io.nereid.replication;

import io.nereid.runtime.net.NodeId;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Copies the snapshot that a leader offers to a local file, a few chunks at a time.
 *
 * <p>The leader repeats its offer in every tick, and those offers queue behind a reply that is in
 * flight. So only ticks in which one arrives count toward a retry, however slow the link is.
 */
final class SnapshotDownload {
  private static final int MIN_RETRY_TICKS = 20;

  /** The delay doubles up to this, since a link that others fill also delays the request. */
  private static final int MAX_RETRY_TICKS = 8 * MIN_RETRY_TICKS;

  private final RandomGenerator random;
  private final LogStore store;
  private final PeerSessions sessions;
  private final Consumer<SnapshotFile> onComplete;
  private @Nullable Progress progress;
  private boolean writing;
  private boolean hasOfferSinceTick;
  private int silentTickCount;
  private int retryTicks;

  private record Progress(NodeId leader, Message.SnapshotOffer offer, SnapshotFile file) {
    Message.ChunkRequest toRequest() {
      return new Message.ChunkRequest(offer, file.byteCount());
    }
  }

  SnapshotDownload(
      RandomGenerator random,
      LogStore store,
      PeerSessions sessions,
      Consumer<SnapshotFile> onComplete) {
    this.random = random;
    this.store = store;
    this.sessions = sessions;
    this.onComplete = onComplete;
  }

  /** Starts to download {@code offer} from the current leader, unless that is under way. */
  void start(NodeId leader, Message.SnapshotOffer offer) {
    hasOfferSinceTick = true;
    if (writing
        || (progress != null
            && progress.offer().term() == offer.term()
            && (progress.offer().equals(offer)
                || offer.last().isBehind(progress.offer().last())))) {
      return;
    }
    cancel();
    requestChunks(
        new Progress(
            leader,
            offer,
            SnapshotFile.allocate(offer.last(), offer.file().getStateDigest(), random)),
        MIN_RETRY_TICKS);
  }

  void tick() {
    if (progress == null || writing) {
      return;
    }
    if (progress.offer().term() < store.getTerm()
        || progress.offer().last().index() <= store.getCommitIndex()) {
      cancel();
    } else if (hasOfferSinceTick && ++silentTickCount >= retryTicks) {
      requestChunks(progress, Math.min(2 * retryTicks, MAX_RETRY_TICKS));
    }
    hasOfferSinceTick = false;
  }

  void onChunks(Message.ChunkReply reply) {
    Progress current = progress;
    if (current == null || writing || !reply.request().equals(current.toRequest())) {
      return;
    }
    writing = true;
    store.writeChunks(
        current.file(),
        sink -> reply.chunks().forEach(chunk -> sink.accept(chunk.array())),
        file -> {
          writing = false;
          SnapshotFile offered = current.offer().file();
          if (file.byteCount() > current.file().byteCount()
              && file.byteCount() < offered.byteCount()) {
            requestChunks(new Progress(current.leader(), current.offer(), file), MIN_RETRY_TICKS);
          } else if (file.byteCount() != offered.byteCount()
              || !Objects.equals(file.digests(), offered.digests())) {
            cancel(); // One of the two files was damaged meanwhile. The next offer starts over.
          } else {
            progress = null;
            onComplete.accept(file);
          }
        });
  }

  private void requestChunks(Progress next, int timeoutTicks) {
    retryTicks = timeoutTicks;
    progress = next;
    silentTickCount = 0;
    sessions.send(next.leader(), next.toRequest());
  }

  private void cancel() {
    if (progress != null) {
      store.deleteSnapshot(progress.file());
      progress = null;
    }
  }
}
