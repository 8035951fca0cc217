package io.nereid.node;

import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} that knows which reads, writes and syncs have not returned. Thread-safe. */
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
                "a %s of %s has not returned for %d s"
                    .formatted(it.name, it.path, Duration.ofNanos(now - it.startNanos).toSeconds()))
        .orElse(null);
  }

  @Override
  public DiskFile open(String name) {
    return new MonitoredFile(disk.open(name), path + "/" + name);
  }

  @Override
  public DiskFile openForReading(String name) {
    return new MonitoredFile(disk.openForReading(name), path + "/" + name);
  }

  @Override
  public List<String> listFiles() {
    return disk.listFiles();
  }

  @Override
  public void delete(String name) {
    disk.delete(name);
  }

  @Override
  public void rename(String source, String target) {
    disk.rename(source, target);
  }

  @Override
  public void syncDirectory() {
    runMonitored("sync", path, disk::syncDirectory);
  }

  @Override
  public Disk openDirectory(String name) {
    return new MonitoredDisk(disk.openDirectory(name), path + "/" + name, operations);
  }

  @Override
  public String toString() {
    return path;
  }

  private void runMonitored(String name, String target, Runnable operation) {
    operations.put(Thread.currentThread(), new Operation(name, target, System.nanoTime()));
    try {
      operation.run();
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
      return file.size();
    }

    @Override
    public void read(long position, ByteBuffer destination) {
      runMonitored("read", filePath, () -> file.read(position, destination));
    }

    @Override
    public void write(long position, ByteBuffer source) {
      runMonitored("write", filePath, () -> file.write(position, source));
    }

    @Override
    public void truncate(long size) {
      file.truncate(size);
    }

    @Override
    public void sync() {
      runMonitored("sync", filePath, file::sync);
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
