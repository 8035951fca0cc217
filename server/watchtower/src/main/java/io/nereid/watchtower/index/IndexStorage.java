package io.nereid.watchtower.index;

import io.nereid.runtime.disk.Disk;

/**
 * Where a history index keeps its files.
 *
 * @param local holds the manifest and the small runs, which are the recent ones
 * @param archive holds the runs that do not fit {@code local}
 * @param maxLocalBytes bounds the runs in {@code local}, including those being written
 */
public record IndexStorage(Disk local, Disk archive, long maxLocalBytes) {
  Disk getDirectory(boolean isArchived) {
    return isArchived ? archive : local;
  }
}
