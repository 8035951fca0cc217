package io.nereid.watchtower.history.endpoint;

import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.history.read.StoredArchive;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The queries of one zone that name a block which history lacks. The notice of its release passes
 * through the acceptor, so a query often overtakes it. Owned by the event loop.
 */
final class HeightWaiters {
  private record Waiter(long height, Consumer<Boolean> callback) {}

  private final EventLoop loop;
  private final StoredArchive archive;
  private final Set<Waiter> waiters = new LinkedHashSet<>();

  HeightWaiters(EventLoop loop, StoredArchive archive) {
    this.loop = loop;
    this.archive = archive;
    archive.addBlockListener(_ -> completeWaiters());
  }

  /** Passes on whether block {@code height} is released, as soon as it is or after a timeout. */
  void awaitHeight(long height, Consumer<Boolean> callback) {
    boolean isReleased = archive.getReleasedHeight() >= height;
    if (isReleased || waiters.size() >= WatchtowerLimits.MAX_HEIGHT_WAITERS) {
      callback.accept(isReleased);
      return;
    }
    Waiter waiter = new Waiter(height, callback);
    waiters.add(waiter);
    loop.schedule(
        WatchtowerLimits.HEIGHT_WAIT_TIMEOUT,
        () -> {
          if (waiters.remove(waiter)) {
            callback.accept(false);
          }
        });
  }

  private void completeWaiters() {
    if (waiters.isEmpty()) {
      return;
    }
    List<Waiter> completed = new ArrayList<>(waiters);
    completed.removeIf(waiter -> waiter.height > archive.getReleasedHeight());
    completed.forEach(waiters::remove);
    completed.forEach(waiter -> waiter.callback.accept(true));
  }
}
