package io.nereid.runtime.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Orders the processes of each member of a quorum system, so that one which has been replaced, or
 * whose messages outlive it, is refused. It does no I/O, and is owned by its caller's thread.
 *
 * <p>Every message carries {@link #getNumbers}. Its receiver passes them to {@link #runWhenKnown},
 * and then acts only if {@link #isCurrent}. A number is accepted only once it is durable, so
 * whoever has worked with a process, or with a peer that knew of it, refuses that member's earlier
 * processes for as long as its own disk is intact.
 */
public final class ProcessRegistry {
  /** Further messages that await a sync are dropped, as the network might drop them. */
  private static final int MAX_DEFERRED_ACTIONS = 64;

  /** The registry's disk and consumer. */
  public interface Owner {
    /**
     * Makes {@code numbers} durable, after those of all earlier calls. The processes that they
     * replace are refused from now on, and nothing that those have sent may count any longer.
     */
    void storeNumbers(ProcessNumbers numbers, Runnable onDurable);

    /** {@link #getNumbers} has risen from {@code prior}. */
    void onNumbersChanged(ProcessNumbers prior);

    /**
     * Another process of this member has taken a higher number. This one is refused until it has
     * forgotten what it knew of its standing, and has called {@link #takeNumber}.
     */
    void onSuperseded();
  }

  private final int localMember;
  private final int keyGeneration;
  private final RandomGenerator random;
  private final Owner owner;
  private List<Runnable> deferredActions = new ArrayList<>();
  private ProcessNumbers durable;

  /** The numbers of the last {@link Owner#storeNumbers}. */
  private ProcessNumbers requested;

  /** This process's number, which is in effect while it equals the durable one; 0 if superseded. */
  private long localNumber;

  /**
   * @param keyGeneration no process with a lower one can supersede this process
   * @param stored what the disk holds, however old it is
   */
  public ProcessRegistry(
      int localMember,
      int keyGeneration,
      ProcessNumbers stored,
      RandomGenerator random,
      Owner owner) {
    if (keyGeneration < 0 || keyGeneration > ProcessNumbers.MAX_KEY_GENERATION) {
      throw new IllegalArgumentException(
          "keyGeneration is %d, expected 0 to %d"
              .formatted(keyGeneration, ProcessNumbers.MAX_KEY_GENERATION));
    }
    this.keyGeneration = keyGeneration;
    this.localMember = localMember;
    this.random = random;
    this.owner = owner;
    this.durable = stored;
    this.requested = stored;
  }

  public int getKeyGeneration() {
    return keyGeneration;
  }

  /**
   * Takes a number above every known one of this member, which takes effect after a sync. Returns
   * false if a process with a later key has run.
   */
  public boolean takeNumber() {
    localNumber = ProcessNumbers.drawNumber(keyGeneration, requested.get(localMember), random);
    if (localNumber != 0) {
      store(requested.with(localMember, localNumber));
    }
    return localNumber != 0;
  }

  /** Returns whether this process's number is durable and the highest known. Else it is silent. */
  public boolean hasNumber() {
    return localNumber != 0 && localNumber == durable.get(localMember);
  }

  /** Returns what a message must carry. Meaningful only while {@link #hasNumber}. */
  public ProcessNumbers getNumbers() {
    return durable;
  }

  /** Returns whether {@link #runWhenKnown} would run its action at once. */
  public boolean isKnown(ProcessNumbers numbers) {
    return durable.covers(numbers);
  }

  /** Runs {@code action} once {@code numbers} are durable, unless too many actions wait. */
  public void runWhenKnown(ProcessNumbers numbers, Runnable action) {
    if (isKnown(numbers)) {
      action.run();
      return;
    }
    if (deferredActions.size() < MAX_DEFERRED_ACTIONS) {
      deferredActions.add(() -> runWhenKnown(numbers, action));
    }
    if (!requested.covers(numbers)) {
      store(requested.merge(numbers));
    }
  }

  /** Returns whether the newest known process of {@code sender} sent these to this process. */
  public boolean isCurrent(int sender, ProcessNumbers numbers) {
    return hasNumber()
        && isKnown(numbers)
        && numbers.get(localMember) == localNumber
        && numbers.get(sender) == requested.get(sender);
  }

  private void store(ProcessNumbers numbers) {
    requested = numbers;
    owner.storeNumbers(numbers, () -> applyNumbers(numbers));
  }

  private void applyNumbers(ProcessNumbers numbers) {
    ProcessNumbers prior = durable;
    durable = numbers;
    boolean isSuperseded = localNumber != 0 && numbers.get(localMember) > localNumber;
    if (isSuperseded) {
      localNumber = 0;
    }
    owner.onNumbersChanged(prior);
    if (isSuperseded) {
      owner.onSuperseded();
    }
    List<Runnable> actions = deferredActions;
    deferredActions = new ArrayList<>();
    actions.forEach(Runnable::run);
  }
}
