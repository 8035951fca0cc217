package io.nereid.watchtower.index;

import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;

/**
 * Where a history index keeps its files.
 *
 * @param local holds the small runs, which are the recent ones
 * @param archive holds the runs that do not fit {@code local}
 * @param maxLocalBytes bounds the runs in {@code local}, including those being written
 * @param identity names the log that the index is derived from
 */
public record IndexStorage(Disk local, Disk archive, long maxLocalBytes, FileIdentity identity) {
  Disk getDirectory(boolean isArchived) {
    return isArchived ? archive : local;
  }

  void deleteRun(SortedRun.Descriptor descriptor) {
    getDirectory(descriptor.isArchived()).delete(descriptor.getFileName());
  }
}
