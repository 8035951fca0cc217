package io.nereid.watchtower.history.endpoint;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.history.read.ZoneArchive;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The requests of one zone that wait for {@link ZoneArchive#awaitUpdate}. They share one open call,
 * so requests that time out leave no task in the acceptor's feed. Owned by the event loop.
 */
final class UpdateWaiters {
  private static final class Waiter {
    final Consumer<Boolean> callback;
    Cancellable timer = () -> {};

    Waiter(Consumer<Boolean> callback) {
      this.callback = callback;
    }
  }

  private final EventLoop loop;
  private final ZoneArchive archive;

  /** Those that arrived after the open call began, which therefore need the next one. */
  private Set<Waiter> queuedWaiters = new LinkedHashSet<>();

  private boolean isCallOpen;

  UpdateWaiters(EventLoop loop, ZoneArchive archive) {
    this.loop = loop;
    this.archive = archive;
  }

  void awaitUpdate(Duration timeout, Consumer<Boolean> callback) {
    Set<Waiter> batch = queuedWaiters;
    if (batch.size() >= WatchtowerLimits.MAX_UPDATE_WAITERS) {
      callback.accept(false);
      return;
    }
    Waiter waiter = new Waiter(callback);
    batch.add(waiter);
    waiter.timer =
        loop.schedule(
            timeout,
            () -> {
              batch.remove(waiter);
              callback.accept(false);
            });
    requestUpdate();
  }

  private void requestUpdate() {
    if (isCallOpen || queuedWaiters.isEmpty()) {
      return;
    }
    isCallOpen = true;
    Set<Waiter> batch = queuedWaiters;
    queuedWaiters = new LinkedHashSet<>();
    archive.awaitUpdate(
        () -> {
          isCallOpen = false;
          requestUpdate();
          for (Waiter waiter : batch) {
            waiter.timer.cancel();
            waiter.callback.accept(true);
          }
        });
  }
}
