package io.nereid.watchtower.store;

import io.nereid.peer.watchtower.ReadPriority;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Clients' reads of one zone's archive, which have the lowest priority. Owned by the event loop.
 */
public final class PublicReader {
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(1);

  private final StoreContext context;
  private final ZoneStore store;
  private final ReadBarrier barrier;

  PublicReader(StoreContext context, ZoneStore store, ReadBarrier barrier) {
    this.context = context;
    this.store = store;
    this.barrier = barrier;
  }

  public ZoneArchive getArchive() {
    return store.getArchive();
  }

  /** See {@link ReadBarrier#awaitCurrent}. */
  public void awaitCurrent(Consumer<Boolean> callback) {
    barrier.awaitCurrent(callback);
  }

  /** Like {@link ZoneArchive#read}. */
  public <T> void read(Function<ZoneHistory, @Nullable T> query, Consumer<@Nullable T> callback) {
    context
        .reads()
        .read(
            store.getChain().getZone(),
            ReadPriority.HISTORY,
            QUEUE_TIMEOUT,
            blocks -> query.apply(new HistoryReader(blocks, context)),
            callback);
  }
}
