package io.nereid.testkit.load;

import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The directory of a wallet whose disk the benchmark leaves out. Owned by one thread. */
final class MemoryDisk implements Disk {
  private final Map<String, MemoryFile> files = new TreeMap<>();
  private final Map<String, MemoryDisk> directories = new TreeMap<>();

  @Override
  public DiskFile open(String name) {
    return files.computeIfAbsent(name, _ -> new MemoryFile());
  }

  @Override
  public DiskFile openForReading(String name) {
    MemoryFile file = files.get(name);
    if (file == null) {
      throw new CorruptDataException(name + " is missing");
    }
    return file;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  @Override
  public void rename(String source, String target) {
    files.put(target, Objects.requireNonNull(files.remove(source), source));
  }

  @Override
  public void syncDirectory() {}

  @Override
  public Disk openDirectory(String name) {
    return directories.computeIfAbsent(name, _ -> new MemoryDisk());
  }

  private static final class MemoryFile implements DiskFile {
    /** Holds zeros from {@link #size} on. */
    private byte[] content = new byte[0];

    private int size;

    @Override
    public long size() {
      return size;
    }

    @Override
    public void read(long position, ByteBuffer destination) {
      if (position + destination.remaining() > size) {
        throw new CorruptDataException(
            "cannot read %d bytes at %d of %d".formatted(destination.remaining(), position, size));
      }
      destination.put(content, (int) position, destination.remaining());
    }

    @Override
    public void write(long position, ByteBuffer source) {
      int end = Math.toIntExact(position + source.remaining());
      if (end > content.length) {
        content = Arrays.copyOf(content, Math.max(end, 2 * content.length));
      }
      source.get(content, (int) position, source.remaining());
      size = Math.max(size, end);
    }

    @Override
    public void truncate(long newSize) {
      size = (int) Math.min(size, newSize);
      content = Arrays.copyOf(content, size);
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
