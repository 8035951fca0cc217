package io.nereid.simulator;

import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One process's access to a directory of a {@link SimulatedDrive}. */
final class DirectoryHandle implements Disk {
  private final SimulatedDrive drive;
  private final int generation;
  private final String path;

  DirectoryHandle(SimulatedDrive drive, int generation, String path) {
    this.drive = drive;
    this.generation = generation;
    this.path = path;
  }

  @Override
  public DiskFile open(String name) {
    if (drive.isOutOfDescriptors()) {
      throw createFailure(name, "too many open files");
    }
    FileState file = findFile(name);
    if (file == null) {
      drive.beginChange(generation, name.hashCode());
      if (drive.isFull()) {
        throw createFailure(name, "no space left on device");
      }
      file = new FileState(new byte[0]);
      getState().changeEntry(file, null, name);
    }
    drive.countHandle(generation, 1);
    return new FileHandle(name, file);
  }

  @Override
  public DiskFile openForReading(String name) {
    if (findFile(name) == null) {
      throw new CorruptDataException(this + "/" + name + " is missing");
    }
    return open(name);
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(getState().getFiles().keySet());
  }

  @Override
  public void delete(String name) {
    FileState file = findFile(name);
    if (file != null) {
      drive.beginChange(generation, name.hashCode());
      getState().changeEntry(file, name, null);
    }
  }

  @Override
  public void rename(String source, String target) {
    FileState file = findFile(source);
    if (file == null) {
      throw createFailure(source, "no such file");
    }
    drive.beginChange(generation, checkName(target).hashCode());
    getState().changeEntry(file, source, target);
  }

  @Override
  public void syncDirectory() {
    drive.beginChange(generation, path.hashCode());
    getState().sync();
  }

  @Override
  public Disk openDirectory(String name) {
    return new DirectoryHandle(drive, generation, path + "/" + checkName(name));
  }

  @Override
  public String toString() {
    return drive.getHostName() + ":" + path;
  }

  private DirectoryState getState() {
    drive.checkHandle(generation);
    return drive.getDirectory(path);
  }

  private @Nullable FileState findFile(String name) {
    return getState().getFiles().get(checkName(name));
  }

  private static String checkName(String name) {
    if (name.isEmpty() || name.contains("/")) {
      throw new IllegalArgumentException("name is '" + name + "', expected one path element");
    }
    return name;
  }

  private UncheckedIOException createFailure(String name, String reason) {
    return new UncheckedIOException(new IOException(this + "/" + name + ": " + reason));
  }

  private final class FileHandle implements DiskFile {
    private final String name;
    private final FileState file;
    private boolean closed;

    FileHandle(String name, FileState file) {
      this.name = name;
      this.file = file;
    }

    @Override
    public long size() {
      checkOpen();
      return file.getSize();
    }

    @Override
    public void read(long position, ByteBuffer destination) {
      long endPosition = position + destination.remaining();
      if (endPosition > size() || !file.isReadable(position, endPosition)) {
        throw new CorruptDataException(
            "cannot read bytes %d to %d of %s/%s, which has %d"
                .formatted(position, endPosition, DirectoryHandle.this, name, size()));
      }
      drive.recordRead();
      file.read(Math.toIntExact(position), destination);
    }

    @Override
    public void write(long position, ByteBuffer source) {
      checkOpen();
      long availableBytes = drive.isFull() ? size() - position : Integer.MAX_VALUE;
      byte[] bytes = new byte[Math.clamp(availableBytes, 0, source.remaining())];
      source.get(bytes);
      drive.beginChange(generation, position + Arrays.hashCode(bytes));
      file.write(Math.toIntExact(position), bytes);
      if (source.hasRemaining()) {
        throw createFailure(name, "no space left on device");
      }
    }

    @Override
    public void truncate(long size) {
      checkOpen();
      drive.beginChange(generation, size);
      file.truncate(Math.toIntExact(size));
    }

    @Override
    public void sync() {
      checkOpen();
      drive.beginChange(generation, name.hashCode());
      drive.syncFile(file);
    }

    @Override
    public void close() {
      drive.countHandle(generation, closed ? 0 : -1);
      closed = true;
    }

    private void checkOpen() {
      drive.checkHandle(generation);
      if (closed) {
        throw createFailure(name, "the file is closed");
      }
    }
  }
}
