package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.ClusterOptions;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that delays each read of a watchtower's block log, index and archive while a control
 * file exists. It appends one byte to that file for each delayed read.
 */
public final class SlowHistoryAgent {
  /** In the cluster's directory. */
  public static final String CONTROL_FILE = "slow-history";

  /** One index miss on a hard disk: 12 pages of 10 ms. A small test index reads fewer pages. */
  private static final Duration READ_DELAY = Duration.ofMillis(120);

  private static final Pattern HISTORY_FILE =
      Pattern.compile("/watchtower-\\d+/state/(blocks|index|archive)/");

  private static volatile @Nullable Path controlFile;

  private SlowHistoryAgent() {}

  public static ClusterOptions installAgent(ClusterOptions options, Path directory) {
    return Agents.install(SlowHistoryAgent.class, options, directory);
  }

  public static void premain(String settingFile, Instrumentation instrumentation)
      throws ClassNotFoundException {
    controlFile = Path.of(settingFile).resolveSibling(CONTROL_FILE);
    Agents.replaceCalls(
        instrumentation,
        DiskAgent.FILE_CLASS,
        Map.of(
            "java/nio/channels/FileChannel.read",
            code -> DiskAgent.callWithPath(code, SlowHistoryAgent.class, "read")));
  }

  public static int read(FileChannel channel, ByteBuffer buffer, long position, Path path)
      throws IOException {
    delayRead(path);
    return channel.read(buffer, position);
  }

  private static void delayRead(Path file) throws IOException {
    Path counter = controlFile;
    if (counter == null || !HISTORY_FILE.matcher(file.toString()).find()) {
      return;
    }
    try {
      Files.write(counter, new byte[1], StandardOpenOption.APPEND);
      LockSupport.parkNanos(READ_DELAY.toNanos());
    } catch (NoSuchFileException _) {
      // The fault is not active.
    }
  }
}
