package io.nereid.watchtower.acceptor;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.ScopedLoop;
import io.nereid.watchtower.acceptor.ZoneChain.StoredBlock;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The acceptor's only path to history. It has one update in flight, and collects the next
 * meanwhile. A task runs on history's loop after everything that preceded it has been applied.
 * Owned by the acceptor's loop.
 */
final class HistoryFeed {
  /** Who starts the next update. History wakes the acceptor only if one is waiting. */
  private enum Flight {
    NONE,
    IN_FLIGHT,
    NEXT_IS_WAITING
  }

  private final AtomicReference<Flight> flight = new AtomicReference<>(Flight.NONE);
  private final EventLoop loop;
  private final Executor historyLoop;
  private final History history;
  private final IntFunction<AcceptorState> stateOfZone;
  private final BitSet changedZones = new BitSet();
  private List<LogEvent> events = new ArrayList<>();
  private List<Consumer<History>> tasks = new ArrayList<>();
  private long addedBytes;
  private long queuedBytes;
  private volatile long inFlightBytes;
  private boolean isScheduled;

  HistoryFeed(
      EventLoop loop,
      Executor historyLoop,
      History history,
      IntFunction<AcceptorState> stateOfZone) {
    this.loop = loop;
    this.historyLoop = historyLoop;
    this.history = history;
    this.stateOfZone = stateOfZone;
  }

  /** Returns false while history is too far behind for another block to be appended. */
  boolean hasCapacity() {
    return getLagBytes() < WatchtowerLimits.MAX_HISTORY_LAG_BYTES;
  }

  /** Another thread may get a slightly old value. */
  long getLagBytes() {
    return queuedBytes + inFlightBytes;
  }

  /** Returns the size of all blocks that were ever added. */
  long getAddedBytes() {
    return addedBytes;
  }

  void addEvent(LogEvent event) {
    events.add(event);
    if (event instanceof LogEvent.BlockReleased(StoredBlock stored)) {
      addedBytes += stored.block().payload().size();
      queuedBytes += stored.block().payload().size();
      changedZones.set(stored.block().proven().getHeader().zone());
    }
    scheduleUpdate();
  }

  void markChanged(int zone) {
    changedZones.set(zone);
    scheduleUpdate();
  }

  /** Runs {@code task} on history's loop. The caller bounds the number of its tasks. */
  void post(Consumer<History> task) {
    tasks.add(task);
    scheduleUpdate();
  }

  /** Returns false while the tasks that other nodes cause must be dropped. */
  boolean hasTaskCapacity() {
    return tasks.size() < WatchtowerLimits.MAX_QUEUED_HISTORY_TASKS;
  }

  /**
   * Starts {@code operation} on history's loop, and passes its result to {@code callback} on this
   * one.
   */
  <T extends @Nullable Object> void request(
      BiConsumer<History, Consumer<T>> operation, Consumer<T> callback) {
    post(target -> operation.accept(target, result -> loop.execute(() -> callback.accept(result))));
  }

  /** Like {@link #request}, for a call of the ledger, which retries until it is cancelled. */
  <T> Cancellable callLedger(
      BiFunction<LedgerClient, Consumer<T>, Cancellable> operation, Consumer<T> callback) {
    ScopedLoop scope = new ScopedLoop(loop);
    List<Cancellable> calls = new ArrayList<>(1); // Owned by history's loop.
    this.<T>request(
        (target, reply) -> calls.add(operation.apply(target.getLedger(), reply)),
        scope.bind(callback));
    return () -> {
      scope.cancel();
      post(_ -> calls.forEach(Cancellable::cancel));
    };
  }

  private void scheduleUpdate() {
    if (!isScheduled) {
      isScheduled = true;
      if (!flight.compareAndSet(Flight.IN_FLIGHT, Flight.NEXT_IS_WAITING)) {
        loop.execute(this::sendUpdate);
      }
    }
  }

  private void sendUpdate() {
    isScheduled = false;
    flight.set(Flight.IN_FLIGHT);
    inFlightBytes = queuedBytes;
    queuedBytes = 0;
    List<AcceptorState> states = changedZones.stream().mapToObj(stateOfZone).toList();
    List<LogEvent> sentEvents = events;
    List<Consumer<History>> sentTasks = tasks;
    changedZones.clear();
    events = new ArrayList<>();
    tasks = new ArrayList<>();
    historyLoop.execute(
        () -> {
          history.applyUpdate(sentEvents, states);
          sentTasks.forEach(task -> task.accept(history));
          inFlightBytes = 0;
          if (flight.getAndSet(Flight.NONE) == Flight.NEXT_IS_WAITING) {
            loop.execute(this::sendUpdate);
          }
        });
  }
}
