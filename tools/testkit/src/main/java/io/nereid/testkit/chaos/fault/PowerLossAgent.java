package io.nereid.testkit.chaos.fault;

import io.nereid.runtime.config.JsonFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.instrument.Instrumentation;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that takes a node's unsynced writes back, which a SIGKILL leaves in the page cache.
 * Truncations, directory entries and the writes to closed files always survive.
 */
public final class PowerLossAgent {
  /** Syncs hang for this long before the power fails, so that some writes are unsynced. */
  private static final Duration HANG_TIME = Duration.ofMillis(100);

  /** A starved process may need several periods for its next write. */
  private static final int MAX_HANG_PERIODS = 50;

  /** The agent's setting. With a {@code reportFile}, the power fails, and it gets a report. */
  public record Setting(@Nullable String reportFile) {}

  /** The process has lost its unsynced writes, and blocks in any further one. */
  public record Report(long lostBytes) {}

  /** A write of {@code length} bytes that replaced {@code priorBytes}, or extended the file. */
  private record Write(
      long sequence, FileChannel channel, long position, int length, ByteBuffer priorBytes) {
    void undo() throws IOException {
      if (priorBytes.remaining() < length) {
        channel.truncate(position + priorBytes.remaining());
      }
      while (priorBytes.hasRemaining()) {
        channel.write(priorBytes, position + priorBytes.position());
      }
    }
  }

  /** Also the lock of all writes. */
  private static final Map<Path, List<Write>> UNSYNCED_WRITES = new HashMap<>();

  private static long writeCount;
  private static volatile boolean isFailing;
  private static volatile boolean hasHungSync;

  private PowerLossAgent() {}

  public static void premain(String settingFile, Instrumentation instrumentation)
      throws ClassNotFoundException {
    Agents.replaceCalls(
        instrumentation,
        DiskAgent.FILE_CLASS,
        Map.of(
            "java/nio/channels/FileChannel.write",
            code -> DiskAgent.callWithPath(code, PowerLossAgent.class, "write"),
            "java/nio/channels/FileChannel.truncate",
            code ->
                DiskAgent.callWithPath(
                    code, PowerLossAgent.class, "truncate", "J", "Ljava/nio/channels/FileChannel;"),
            "java/nio/channels/FileChannel.force",
            code -> DiskAgent.callWithPath(code, PowerLossAgent.class, "force", "Z", "V")));
    Agents.followSetting(
        settingFile,
        Setting.class,
        setting -> {
          if (setting.reportFile != null) {
            losePower(Path.of(setting.reportFile));
          }
        });
  }

  public static int write(FileChannel channel, ByteBuffer buffer, long position, Path path)
      throws IOException {
    synchronized (UNSYNCED_WRITES) {
      ByteBuffer priorBytes =
          ByteBuffer.allocate(Math.clamp(channel.size() - position, 0, buffer.remaining()));
      while (priorBytes.hasRemaining()) {
        channel.read(priorBytes, position + priorBytes.position());
      }
      int length = channel.write(buffer, position);
      priorBytes.flip().limit(Math.min(priorBytes.limit(), length));
      UNSYNCED_WRITES
          .computeIfAbsent(path, _ -> new ArrayList<>())
          .add(new Write(++writeCount, channel, position, length, priorBytes));
      return length;
    }
  }

  public static FileChannel truncate(FileChannel channel, long size, Path path) throws IOException {
    synchronized (UNSYNCED_WRITES) {
      UNSYNCED_WRITES.remove(path);
      return channel.truncate(size);
    }
  }

  public static void force(FileChannel channel, boolean includesMetadata, Path path)
      throws IOException {
    long coveredSequence;
    synchronized (UNSYNCED_WRITES) {
      coveredSequence = writeCount;
    }
    channel.force(includesMetadata);
    if (isFailing) {
      hasHungSync = true;
      blockForever();
    }
    synchronized (UNSYNCED_WRITES) {
      UNSYNCED_WRITES.computeIfPresent(
          path,
          (_, writes) -> {
            writes.removeIf(write -> write.sequence <= coveredSequence);
            return writes.isEmpty() ? null : writes;
          });
    }
  }

  private static void losePower(Path reportFile) {
    isFailing = true;
    for (int period = 0; period < MAX_HANG_PERIODS && !hasHungSync; period++) {
      LockSupport.parkNanos(HANG_TIME.toNanos());
    }
    synchronized (UNSYNCED_WRITES) {
      long lostBytes = 0;
      for (List<Write> writes : UNSYNCED_WRITES.values()) {
        for (Write write : writes.reversed()) {
          try {
            if (write.channel.isOpen()) {
              write.undo();
              lostBytes += write.length;
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      }
      JsonFiles.write(reportFile, new Report(lostBytes));
      blockForever();
    }
  }

  private static void blockForever() {
    while (true) {
      LockSupport.park();
    }
  }
}
