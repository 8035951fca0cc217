package io.nereid.node;

import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} that knows which of its operations have not returned. Thread-safe. */
final class MonitoredDisk implements Disk {
  private record Operation(String name, String path, long startNanos) {}

  private final Disk disk;
  private final String path;
  private final Map<Thread, Operation> operations;

  /** Monitors {@code disk}, whose name in messages is {@code path}. */
  MonitoredDisk(Disk disk, String path) {
    this(disk, path, new ConcurrentHashMap<>());
  }

  private MonitoredDisk(Disk disk, String path, Map<Thread, Operation> operations) {
    this.disk = disk;
    this.path = path;
    this.operations = operations;
  }

  /** Describes the oldest operation, if it has run for {@code limit}. */
  @Nullable String findStall(Duration limit) {
    long now = System.nanoTime();
    return operations.values().stream()
        .filter(it -> now - it.startNanos >= limit.toNanos())
        .max(Comparator.comparingLong(it -> now - it.startNanos))
        .map(
            it ->
                "%s of %s has not returned for %d s"
                    .formatted(it.name, it.path, Duration.ofNanos(now - it.startNanos).toSeconds()))
        .orElse(null);
  }

  @Override
  public DiskFile open(String name) {
    return openFile(name, disk::open);
  }

  @Override
  public DiskFile openForReading(String name) {
    return openFile(name, disk::openForReading);
  }

  private DiskFile openFile(String name, Function<String, DiskFile> opener) {
    String filePath = path + "/" + name;
    return new MonitoredFile(
        callMonitored("an open", filePath, () -> opener.apply(name)), filePath);
  }

  @Override
  public List<String> listFiles() {
    return callMonitored("a listing", path, disk::listFiles);
  }

  @Override
  public void delete(String name) {
    runMonitored("a deletion", path + "/" + name, () -> disk.delete(name));
  }

  @Override
  public void rename(String source, String target) {
    runMonitored("a rename", path + "/" + source, () -> disk.rename(source, target));
  }

  @Override
  public void syncDirectory() {
    runMonitored("a sync", path, disk::syncDirectory);
  }

  @Override
  public Disk openDirectory(String name) {
    String childPath = path + "/" + name;
    return new MonitoredDisk(
        callMonitored("an open", childPath, () -> disk.openDirectory(name)), childPath, operations);
  }

  @Override
  public String toString() {
    return path;
  }

  private void runMonitored(String name, String target, Runnable operation) {
    callMonitored(
        name,
        target,
        () -> {
          operation.run();
          return true;
        });
  }

  private <T> T callMonitored(String name, String target, Supplier<T> operation) {
    operations.put(Thread.currentThread(), new Operation(name, target, System.nanoTime()));
    try {
      return operation.get();
    } finally {
      operations.remove(Thread.currentThread());
    }
  }

  private final class MonitoredFile implements DiskFile {
    private final DiskFile file;
    private final String filePath;

    MonitoredFile(DiskFile file, String filePath) {
      this.file = file;
      this.filePath = filePath;
    }

    @Override
    public long size() {
      return callMonitored("a stat", filePath, file::size);
    }

    @Override
    public void read(long position, ByteBuffer destination) {
      runMonitored("a read", filePath, () -> file.read(position, destination));
    }

    @Override
    public void write(long position, ByteBuffer source) {
      runMonitored("a write", filePath, () -> file.write(position, source));
    }

    @Override
    public void truncate(long size) {
      runMonitored("a truncation", filePath, () -> file.truncate(size));
    }

    @Override
    public void sync() {
      runMonitored("a sync", filePath, file::sync);
    }

    @Override
    public void close() {
      runMonitored("a close", filePath, file::close);
    }
  }
}
