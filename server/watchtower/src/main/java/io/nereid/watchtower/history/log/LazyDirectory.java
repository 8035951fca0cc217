package io.nereid.watchtower.history.log;

import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A subdirectory that each call tries to open until one succeeds, since it may be a mount that
 * fails at the start. Thread-safe.
 */
public final class LazyDirectory implements Disk {
  private final Disk parent;
  private final String directoryName;
  private volatile @Nullable Disk directory;

  public LazyDirectory(Disk parent, String directoryName) {
    this.parent = parent;
    this.directoryName = directoryName;
  }

  private Disk getDirectory() {
    Disk opened = directory;
    if (opened == null) {
      opened = parent.openDirectory(directoryName);
      directory = opened;
    }
    return opened;
  }

  @Override
  public DiskFile open(String name) {
    return getDirectory().open(name);
  }

  @Override
  public DiskFile openForReading(String name) {
    return getDirectory().openForReading(name);
  }

  @Override
  public List<String> listFiles() {
    return getDirectory().listFiles();
  }

  @Override
  public void delete(String name) {
    getDirectory().delete(name);
  }

  @Override
  public void rename(String source, String target) {
    getDirectory().rename(source, target);
  }

  @Override
  public void syncDirectory() {
    getDirectory().syncDirectory();
  }

  @Override
  public Disk openDirectory(String name) {
    return getDirectory().openDirectory(name);
  }

  @Override
  public String toString() {
    Disk opened = directory;
    return opened == null ? parent + "/" + directoryName : opened.toString();
  }
}
