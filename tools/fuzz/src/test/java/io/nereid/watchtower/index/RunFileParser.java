package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.watchtower.archive.DirectoryObjectStore;
import java.util.ArrayList;

/** Gives the fuzz targets access to {@link PackedRun}. */
public final class RunFileParser {
  private static final IndexKey KEY = new IndexKey(1, 2);

  private static final Run.Descriptor DESCRIPTOR =
      Run.Descriptor.createEmpty(1, 0, false, Bytes.EMPTY).withSize(1, LocalRun.PAGE_BYTES, 1);

  private RunFileParser() {}

  public static void writeFile(Disk disk) {
    RecordArray records = new RecordArray(1);
    records.add(KEY, 3, 4, 5);
    PackedRunWriter.writeRun(disk, DESCRIPTOR, writer -> writer.addRecord(records, 0));
  }

  public static void readFile(Disk disk) {
    new IndexStorage(disk, 0, new DirectoryObjectStore(disk), "archive", FileIdentity.NONE)
        .openRun(DESCRIPTOR)
        .collectEntries(KEY, 1, 10, new ArrayList<>());
  }
}
