package io.nereid.watchtower.block;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes blocks and checks their Merkle roots and signatures, on the compute pool unless the loop
 * has time for it. Blocks that wait for a worker share one signature batch. The callers bound the
 * queue. Owned by the event loop.
 */
public final class BlockVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(BlockVerifier.class);
  private static final int MAX_BATCH_BYTES = 128 << 10;

  /** A hand-off to a worker would cost more than verifying this much on the event loop. */
  private static final int MAX_INLINE_BYTES = 24 << 10;

  /**
   * A batch that is not full also stays on the loop, which saves two thread wake-ups, while the
   * loop spends at most one part in this many on verification (journal/acceptor.md).
   */
  private static final int INLINE_TIME_DIVISOR = 4;

  /** How much verification on the loop may run ahead of that share. */
  private static final long INLINE_BURST_NANOS = Duration.ofMillis(5).toNanos();

  private record Job(Bytes payload, PublicKey key, Consumer<@Nullable DecodedBlock> callback) {}

  private final EventLoop loop;

  private final int zoneCount;
  private final Deque<Job> queue = new ArrayDeque<>();

  /** When the loop's share of time will have covered what it has verified. */
  private long inlinePaidNanos;

  private int runningCount;
  private boolean dispatchScheduled;

  public BlockVerifier(EventLoop loop, int zoneCount) {
    this.loop = loop;

    this.zoneCount = zoneCount;
    this.inlinePaidNanos = loop.nanoTime();
  }

  /** Passes the block to {@code callback}, or null unless it is valid and signed by {@code key}. */
  public void verify(byte[] payload, PublicKey key, Consumer<@Nullable DecodedBlock> callback) {
    queue.add(new Job(new Bytes(payload), key, callback));
    if (!dispatchScheduled) {
      // Deferred, so that the blocks of one turn of the loop share a hand-off to a worker.
      dispatchScheduled = true;
      loop.execute(
          () -> {
            dispatchScheduled = false;
            startBatches();
          });
    }
  }

  private void startBatches() {
    while (runningCount < loop.getWorkerCount() && !queue.isEmpty()) {
      List<Job> batch = new ArrayList<>();
      long byteCount = 0;
      while (byteCount < MAX_BATCH_BYTES && !queue.isEmpty()) {
        batch.add(queue.removeFirst());
        byteCount += batch.getLast().payload.size();
      }
      long startNanos = loop.nanoTime();
      boolean hasInlineBudget =
          inlinePaidNanos - startNanos < INLINE_BURST_NANOS * INLINE_TIME_DIVISOR;
      if (byteCount <= MAX_INLINE_BYTES || (byteCount < MAX_BATCH_BYTES && hasInlineBudget)) {
        List<@Nullable DecodedBlock> blocks = verifyBatch(batch);
        inlinePaidNanos =
            startNanos
                + Math.clamp(
                    inlinePaidNanos - startNanos, 0, INLINE_BURST_NANOS * INLINE_TIME_DIVISOR)
                + (loop.nanoTime() - startNanos) * INLINE_TIME_DIVISOR;
        runCallbacks(batch, blocks);
        return;
      }
      runningCount++;
      loop.compute(
          () -> verifyBatch(batch),
          blocks -> {
            runningCount--;
            startBatches();
            runCallbacks(batch, blocks);
          });
    }
  }

  private static void runCallbacks(List<Job> batch, List<@Nullable DecodedBlock> blocks) {
    for (int i = 0; i < batch.size(); i++) {
      batch.get(i).callback.accept(blocks.get(i));
    }
  }

  private List<@Nullable DecodedBlock> verifyBatch(List<Job> batch) {
    SignatureBatch signatures = new SignatureBatch();
    for (Job job : batch) {
      SignedHeader header = DecodedBlock.decodeHeader(job.payload.array());
      signatures.add(job.key, Domain.BLOCK_HEADER.encode(header.header()), header.signature());
    }
    boolean[] signed = signatures.verifyRecurringKeys();
    List<@Nullable DecodedBlock> blocks = new ArrayList<>();
    for (int i = 0; i < signed.length; i++) {
      blocks.add(decodeBlock(batch.get(i).payload.array(), signed[i]));
    }
    return blocks;
  }

  private @Nullable DecodedBlock decodeBlock(byte[] payload, boolean signed) {
    try {
      if (!signed) {
        throw new VerificationException("its signature is invalid");
      }
      DecodedBlock block = DecodedBlock.decode(payload);
      requireWellFormed(block.proven().getBlock());
      return block;
    } catch (MalformedException | VerificationException e) {
      BlockHeader header = DecodedBlock.decodeHeader(payload).header();
      LOG.warn("Dropped block {} of zone {}: {}", header.height(), header.zone(), e.getMessage());
      return null;
    }
  }

  /** Checks the structure that readers rely on, since a stolen key can sign any entries. */
  private void requireWellFormed(SignedBlock block) {
    int zone = block.header().zone();
    List<Entry> entries = block.entries();
    int expectedCredits = 0;
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      boolean valid = (expectedCredits > 0) == (entry instanceof Entry.Credit);
      switch (entry) {
        case Entry.Debit debit -> {
          Transfer terms = debit.transfer().terms();
          valid &=
              terms.sender().zone() == zone
                  && (terms.isWithdrawal() || terms.recipient().zone() < zoneCount)
                  && terms.isSameZone() == (debit.linkSequence() == 0);
          expectedCredits = terms.isSameZone() ? 1 : 0;
        }
        case Entry.Credit credit -> {
          Transfer terms = credit.transfer().terms();
          valid =
              valid
                  && terms.recipient().zone() == zone
                  && terms.sender().zone() < zoneCount
                  && terms.isSameZone() == (credit.linkSequence() == 0)
                  && terms.isSameZone() == (entries.get(i - 1) instanceof Entry.Debit);
          expectedCredits--;
        }
        case Entry.Arrival arrival -> expectedCredits = arrival.proof().indices().size();
        default -> {}
      }
      if (!valid || (i == entries.size() - 1 && expectedCredits > 0)) {
        throw new VerificationException("entry " + i + " is out of order or names a wrong zone");
      }
    }
  }
}
