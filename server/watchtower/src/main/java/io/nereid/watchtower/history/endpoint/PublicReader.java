package io.nereid.watchtower.history.endpoint;

import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.protocol.core.Address;
import io.nereid.watchtower.history.read.HistoryReader;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.history.read.StoredArchive;
import io.nereid.watchtower.history.read.ZoneArchive;
import io.nereid.watchtower.history.read.ZoneHistory;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Clients' reads of one zone's archive, which never delay an exit or a link. Owned by the event
 * loop.
 */
public final class PublicReader {
  private final StoreContext context;
  private final StoredArchive archive;
  private final WitnessBarrier barrier;
  private final SealedRevocations revocations;
  private final UpdateWaiters updates;

  public PublicReader(
      StoreContext context,
      StoredArchive archive,
      WitnessBarrier barrier,
      SealedRevocations revocations) {
    this.revocations = revocations;
    this.context = context;
    this.archive = archive;
    this.barrier = barrier;
    this.updates = new UpdateWaiters(context.environment().loop(), archive);
  }

  public ZoneArchive getArchive() {
    return archive;
  }

  public SealedRevocations getRevocations() {
    return revocations;
  }

  /** See {@link WitnessBarrier#awaitCurrent}. */
  public void awaitCurrent(Consumer<Boolean> callback) {
    barrier.awaitCurrent(callback);
  }

  /**
   * Like {@link ZoneArchive#awaitUpdate}, for any number of callers. Passes false to {@code
   * callback} after {@code timeout}, or if too many wait.
   */
  public void awaitUpdate(Duration timeout, Consumer<Boolean> callback) {
    updates.awaitUpdate(timeout, callback);
  }

  /** Like {@link ZoneArchive#read}. */
  public <T> void readHistory(
      Function<ZoneHistory, @Nullable T> query, Consumer<@Nullable T> callback) {
    read(null, ReadPriority.HISTORY, WatchtowerLimits.HISTORY_READ_TIMEOUT, query, callback);
  }

  /** Like {@link #readHistory}, in the turn of {@code channel}. */
  public <T> void readChannel(
      Address channel,
      ReadPriority priority,
      Function<ZoneHistory, @Nullable T> query,
      Consumer<@Nullable T> callback) {
    read(channel, priority, WatchtowerLimits.HISTORY_READ_TIMEOUT, query, callback);
  }

  public <T> void readForAudit(
      Function<ZoneHistory, @Nullable T> query, Consumer<@Nullable T> callback) {
    read(null, ReadPriority.AUDIT, WatchtowerLimits.AUDIT_READ_TIMEOUT, query, callback);
  }

  private <T> void read(
      @Nullable Address channel,
      ReadPriority priority,
      Duration timeout,
      Function<ZoneHistory, @Nullable T> query,
      Consumer<@Nullable T> callback) {
    context
        .reads()
        .read(
            archive.getZone(),
            channel,
            priority,
            timeout,
            blocks -> query.apply(new HistoryReader(blocks, context)),
            callback);
  }
}
