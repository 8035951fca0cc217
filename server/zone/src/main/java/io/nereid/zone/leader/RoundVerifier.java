package io.nereid.zone.leader;

import io.nereid.crypto.Ed25519;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the signatures and proofs of a round together, for all of a group's zones. The next
 * round's may start while one round waits for its last. Owned by the event loop.
 */
final class RoundVerifier {
  /** Below this, the fixed cost of a signature batch outweighs the gain of another worker. */
  private static final int MIN_SIGNATURES_PER_TASK = 192;

  /**
   * A batch of this size costs a tenth more for each signature than a large one. Fewer signatures
   * take less time on the loop than two thread wake-ups add.
   */
  private static final int MIN_WORKER_SIGNATURES = 32;

  /** A block's segments for the zones of one group arrive within a few rounds. */
  private static final int MAX_REMEMBERED_HEADERS = 1_024;

  /** Most payments go to a few thousand merchants. */
  private static final int MAX_REMEMBERED_KEYS = 16_384;

  /** Something to verify, which is valid only once its round has been verified. */
  static final class Check {
    private final int signatureCount;
    private final Consumer<SignatureBatch> collector;
    private boolean isValid;

    private Check(int signatureCount, Consumer<SignatureBatch> collector) {
      this.signatureCount = signatureCount;
      this.collector = collector;
    }

    boolean isValid() {
      return isValid;
    }
  }

  private record HeaderId(PublicKey key, SignedHeader signed) {
    /** The derived one would read the whole header. */
    @Override
    public int hashCode() {
      return signed.header().entriesRoot().hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof HeaderId that
          && key.equals(that.key)
          && Objects.equals(signed, that.signed);
    }
  }

  /** The running tasks of one round. */
  private static final class TaskSet {
    int count;

    /** Non-null once the round has all its checks. */
    @Nullable Runnable onVerified;
  }

  private final EventLoop loop;
  private final LinkedHashMap<HeaderId, Check> headerChecks = new LinkedHashMap<>();
  private final LinkedHashMap<Hash, Check> keyChecks = new LinkedHashMap<>();
  private List<Check> checks = new ArrayList<>();
  private int signatureCount;
  private int runningTaskCount;

  private TaskSet openTasks = new TaskSet();

  RoundVerifier(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * {@code collector} runs on a worker. It checks proofs and adds {@code signatureCount}
   * signatures, or throws {@link VerificationException}.
   */
  Check addCheck(int signatureCount, Consumer<SignatureBatch> collector) {
    Check check = new Check(signatureCount, collector);
    checks.add(check);
    this.signatureCount += signatureCount;
    return check;
  }

  /** Checks that {@code zone} signed a header, once however many segments it heads. */
  Check addHeaderCheck(KeyRegistry registry, int zone, SignedHeader signed) {
    PublicKey key = signed.header().zone() == zone ? findKey(registry, signed.header()) : null;
    if (key == null) {
      return new Check(0, _ -> {});
    }
    if (headerChecks.size() >= MAX_REMEMBERED_HEADERS) {
      headerChecks.pollFirstEntry();
    }
    return headerChecks.computeIfAbsent(
        new HeaderId(key, signed),
        _ ->
            addCheck(
                1,
                batch ->
                    batch.add(
                        key, Domain.BLOCK_HEADER.encode(signed.header()), signed.signature())));
  }

  /** Checks that {@code key} is on the curve, which costs a square root. */
  Check addKeyCheck(PublicKey key) {
    if (keyChecks.size() >= MAX_REMEMBERED_KEYS) {
      keyChecks.pollFirstEntry();
    }
    return keyChecks.computeIfAbsent(
        key.value(),
        _ ->
            addCheck(
                0,
                _ -> {
                  if (!Ed25519.isValidPublicKey(key.toBytes())) {
                    throw new VerificationException("the key " + key + " can never sign");
                  }
                }));
  }

  /** Starts on the checks added so far, if they are enough for a worker and one is free. */
  void verifyFullBatches() {
    if (signatureCount >= MIN_WORKER_SIGNATURES && runningTaskCount < loop.getWorkerCount()) {
      startTasks();
    }
  }

  /**
   * Runs {@code onDone} once the checks that were added so far are verified. It must not be called
   * again until then, since a later round may share a check with this one.
   */
  void verify(Runnable onDone) {
    if (signatureCount >= MIN_WORKER_SIGNATURES) {
      startTasks();
    } else {
      List<Check> task = takeChecks();
      recordResults(task, runChecks(task));
    }
    TaskSet closed = openTasks;
    openTasks = new TaskSet();
    closed.onVerified = onDone;
    if (closed.count == 0) {
      onDone.run();
    }
  }

  private List<Check> takeChecks() {
    List<Check> taken = checks;
    checks = new ArrayList<>();
    signatureCount = 0;
    return taken;
  }

  private void startTasks() {
    int taskCount = Math.clamp(signatureCount / MIN_SIGNATURES_PER_TASK, 1, loop.getWorkerCount());
    int signaturesPerTask = Math.ceilDiv(signatureCount, taskCount);
    List<Check> round = takeChecks();
    int start = 0;
    int count = 0;
    for (int end = 1; end <= round.size(); end++) {
      count += round.get(end - 1).signatureCount;
      if (count >= signaturesPerTask || end == round.size()) {
        List<Check> task = round.subList(start, end);
        TaskSet tasks = openTasks;
        tasks.count++;
        runningTaskCount++;
        loop.compute(
            () -> runChecks(task),
            results -> {
              recordResults(task, results);
              finishTask(tasks);
            });
        start = end;
        count = 0;
      }
    }
  }

  private static boolean[] runChecks(List<Check> task) {
    return SignatureBatch.verifyGroups(task, (check, batch) -> check.collector.accept(batch));
  }

  private static void recordResults(List<Check> task, boolean[] results) {
    for (int i = 0; i < results.length; i++) {
      task.get(i).isValid = results[i];
    }
  }

  private void finishTask(TaskSet tasks) {
    runningTaskCount--;
    verifyFullBatches();
    if (--tasks.count == 0 && tasks.onVerified != null) {
      tasks.onVerified.run();
    }
  }

  private static @Nullable PublicKey findKey(KeyRegistry registry, BlockHeader header) {
    try {
      return registry.getKey(header);
    } catch (VerificationException e) {
      return null;
    }
  }
}
