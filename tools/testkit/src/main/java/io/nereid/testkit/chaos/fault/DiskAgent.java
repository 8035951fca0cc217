package io.nereid.testkit.chaos.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.Instrumentation;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A Java agent that delays a node's syncs, or fails its reads of one sector. */
public final class DiskAgent {
  static final String FILE_CLASS = "io.nereid.runtime.disk.LocalDisk$LocalFile";
  private static final Duration SYNC_POLL_PERIOD = Duration.ofMillis(1);

  /** The agent's setting. */
  public record Faults(int syncDelayMillis, @Nullable Sector unreadable) {
    static final Faults NONE = new Faults(0, null);
  }

  /** It is readable again once it is overwritten, or another file has taken the path. */
  public record Sector(String path, long inode, long offset) {
    static Sector of(Path file, long offset) {
      return new Sector(file.toAbsolutePath().normalize().toString(), readInode(file), offset);
    }

    private boolean isIn(Path file, long position, int length) {
      return position <= offset
          && offset < position + length
          && path.equals(file.toString())
          && readInode(file) == inode;
    }
  }

  private static volatile Faults faults = Faults.NONE;
  private static volatile @Nullable Sector overwrittenSector;

  private DiskAgent() {}

  public static void premain(String faultsFile, Instrumentation instrumentation)
      throws ClassNotFoundException {
    Agents.replaceCalls(
        instrumentation,
        FILE_CLASS,
        Map.of(
            "java/nio/channels/FileChannel.read",
                code -> callWithPath(code, DiskAgent.class, "read"),
            "java/nio/channels/FileChannel.write",
                code -> callWithPath(code, DiskAgent.class, "write"),
            "java/nio/channels/FileChannel.force",
                code ->
                    callAgent(
                        code, DiskAgent.class, "force", "(Ljava/nio/channels/FileChannel;Z)V")));
    Agents.followSetting(faultsFile, Faults.class, setting -> faults = setting);
  }

  public static int read(FileChannel channel, ByteBuffer buffer, long position, Path path)
      throws IOException {
    Sector sector = faults.unreadable;
    if (sector != null
        && sector.isIn(path, position, buffer.remaining())
        && !sector.equals(overwrittenSector)) {
      throw new IOException("Input/output error");
    }
    return channel.read(buffer, position);
  }

  public static int write(FileChannel channel, ByteBuffer buffer, long position, Path path)
      throws IOException {
    Sector sector = faults.unreadable;
    if (sector != null && sector.isIn(path, position, buffer.remaining())) {
      overwrittenSector = sector;
    }
    return channel.write(buffer, position);
  }

  /** Rereads the delay, so that a hung sync returns when the fault ends. */
  public static void force(FileChannel channel, boolean includesMetadata) throws IOException {
    long startTime = System.nanoTime();
    while (System.nanoTime() - startTime < faults.syncDelayMillis * 1_000_000L) {
      LockSupport.parkNanos(SYNC_POLL_PERIOD.toNanos());
    }
    channel.force(includesMetadata);
  }

  static void callWithPath(CodeBuilder code, Class<?> agent, String method) {
    callWithPath(code, agent, method, "Ljava/nio/ByteBuffer;J", "I");
  }

  /** Passes the channel, the call's own parameters and the file's path to {@code method}. */
  static void callWithPath(
      CodeBuilder code, Class<?> agent, String method, String parameterTypes, String returnType) {
    code.aload(0).getfield(ClassDesc.of(FILE_CLASS), "path", ClassDesc.of(Path.class.getName()));
    callAgent(
        code,
        agent,
        method,
        "(Ljava/nio/channels/FileChannel;" + parameterTypes + "Ljava/nio/file/Path;)" + returnType);
  }

  private static void callAgent(
      CodeBuilder code, Class<?> agent, String method, String descriptor) {
    code.invokestatic(
        ClassDesc.of(agent.getName()), method, MethodTypeDesc.ofDescriptor(descriptor));
  }

  /** Returns 0 for a deleted file. */
  private static long readInode(Path file) {
    try {
      return (Long) Files.getAttribute(file, "unix:ino");
    } catch (NoSuchFileException e) {
      return 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
