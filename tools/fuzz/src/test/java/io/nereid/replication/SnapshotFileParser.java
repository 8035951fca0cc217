package io.nereid.replication;

import io.nereid.runtime.disk.Disk;
import java.util.List;

/** Gives the fuzz targets access to {@link SnapshotFile}. */
public final class SnapshotFileParser {
  private static final String NAME = "snapshot-1";
  private static final LogPosition LAST = new LogPosition(1, 1);

  private SnapshotFileParser() {}

  public static void writeFile(Disk disk) {
    new SnapshotFile(NAME, LAST, 0, null)
        .append(disk, sink -> List.of(new byte[] {1, 2, 3}, new byte[0]).forEach(sink));
  }

  public static void readFile(Disk disk) {
    new SnapshotFile(NAME, LAST, disk.open(NAME).size(), null).verify(disk);
  }
}
