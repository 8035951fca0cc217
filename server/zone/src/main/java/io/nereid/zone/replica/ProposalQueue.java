package io.nereid.zone.replica;

import io.nereid.protocol.codec.Codec;
import io.nereid.replication.ReplicatedLog;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.state.ZoneBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A term's commands from their proposal until they are applied, so that a leader decodes nothing.
 * They reach the log in order, although workers encode the large ones. Owned by the event loop.
 */
final class ProposalQueue {
  private static final Codec<Command> COMMAND = Command.getCodec();
  private static final Codec<Command.Execute> EXECUTE = Codec.of(Command.Execute.class);

  /** Compression adds up to 0.4% to bytes that have no redundancy. */
  private static final int MAX_EXECUTE_BYTES = ReplicatedLog.MAX_COMMAND_BYTES / 100 * 99;

  /** Fewer transfers take less time on the loop than two thread wake-ups add. */
  private static final int MIN_WORKER_TRANSFERS = 256;

  record Proposal(Command command, Runnable onApplied) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record Encoded(Proposal proposal, byte[] bytes) {}

  /** The commands of one call, which are null while a worker encodes them. */
  private static final class Slot {
    @Nullable List<Encoded> commands;
  }

  private final EventLoop loop;
  private final Consumer<byte[]> log;
  private final Deque<Slot> unlogged = new ArrayDeque<>();
  private final Deque<Proposal> unapplied = new ArrayDeque<>();

  ProposalQueue(EventLoop loop, Consumer<byte[]> log) {
    this.loop = loop;
    this.log = log;
  }

  void proposeBatches(List<ZoneBatch> batches, Runnable onApplied) {
    Slot slot = addSlot();
    if (batches.stream().mapToInt(it -> it.batch().countTransfers()).sum() < MIN_WORKER_TRANSFERS) {
      fillSlot(slot, encodeBatches(batches, onApplied, Compressed::compressOnLoop));
    } else {
      loop.compute(
          () -> encodeBatches(batches, onApplied, Compressed::compress),
          commands -> fillSlot(slot, commands));
    }
  }

  void proposeCommand(Command command, Runnable onApplied) {
    fillSlot(
        addSlot(), List.of(new Encoded(new Proposal(command, onApplied), COMMAND.encode(command))));
  }

  /** Returns the proposal that the log is applying. */
  Proposal takeCommitted() {
    return unapplied.remove();
  }

  /** Drops the proposals of a term that has ended. */
  void clear() {
    unlogged.clear();
    unapplied.clear();
  }

  private Slot addSlot() {
    unlogged.add(new Slot());
    return unlogged.getLast();
  }

  private void fillSlot(Slot slot, List<Encoded> commands) {
    slot.commands = commands;
    while (!unlogged.isEmpty() && unlogged.getFirst().commands != null) {
      for (Encoded command : Objects.requireNonNull(unlogged.remove().commands)) {
        unapplied.add(command.proposal);
        log.accept(command.bytes);
      }
    }
  }

  private static List<Encoded> encodeBatches(
      List<ZoneBatch> batches, Runnable onApplied, Function<byte[], Compressed> compressor) {
    Command.Execute command = new Command.Execute(batches);
    byte[] encoded = EXECUTE.encode(command);
    if (encoded.length <= MAX_EXECUTE_BYTES || batches.size() == 1) {
      byte[] bytes = COMMAND.encode(new Command.CompressedExecute(compressor.apply(encoded)));
      return List.of(new Encoded(new Proposal(command, onApplied), bytes));
    }
    int middle = batches.size() / 2;
    return Stream.concat(
            encodeBatches(batches.subList(0, middle), () -> {}, compressor).stream(),
            encodeBatches(batches.subList(middle, batches.size()), onApplied, compressor).stream())
        .toList();
  }
}
