package io.nereid.zone.leader;

import io.nereid.zone.state.ZoneState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Makes reads linearizable without a log entry. Every released block is on one of any two
 * watchtowers, so if two hold nothing above this leader's chain, no other leader has released more.
 * The reads of one round share that probe. Owned by the event loop.
 */
final class ReadBarrier {

  private record Read<T>(Supplier<T> query, Consumer<T> callback) {
    /** Takes the value now, and returns the task that delivers it. */
    Runnable evaluate() {
      T value = query.get();
      return () -> callback.accept(value);
    }
  }

  private final ZoneState state;
  private final ReleaseQueue releases;
  private final Runnable onInput;

  private List<Read<?>> reads = new ArrayList<>();

  ReadBarrier(ZoneState state, ReleaseQueue releases, Runnable onInput) {
    this.state = state;
    this.releases = releases;
    this.onInput = onInput;
  }

  /** Passes on the value of {@code query} in a released state that is current as of this call. */
  <T> void addRead(Supplier<T> query, Consumer<T> callback) {
    reads.add(new Read<>(query, callback));
    onInput.run();
  }

  boolean hasReads() {
    return !reads.isEmpty();
  }

  /** Takes the waiting reads' values, and sends their probe. */
  void startReads() {
    if (reads.isEmpty()) {
      return;
    }
    List<Read<?>> roundReads = reads;
    reads = new ArrayList<>();
    long height = state.getHead().height();
    Runnable answers = evaluateReads(roundReads);
    releases.confirmChain(
        storedHeight -> {
          if (storedHeight <= height) {
            answers.run();
          } else {
            // A successor may have released those blocks before this replica applied them.
            releases.runWhenReleased(evaluateReads(roundReads));
          }
        });
  }

  private static Runnable evaluateReads(List<Read<?>> roundReads) {
    List<Runnable> answers = roundReads.stream().map(Read::evaluate).toList();
    return () -> answers.forEach(Runnable::run);
  }
}
