package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.disk.Disk;
import java.util.ArrayList;
import java.util.List;

/** Gives the fuzz targets access to {@link LocalRun}. */
public final class RunFileParser {
  private static final IndexKey KEY = new IndexKey(1, 2);

  private RunFileParser() {}

  public static void writeFile(Disk disk) {
    RecordArray records = new RecordArray(1);
    records.add(KEY, 3, 4, 5);
    LocalRunWriter.writeRun(
        disk,
        new Run.Descriptor(1, 0, 1, LocalRun.PAGE_BYTES, false, Bytes.EMPTY, false, List.of()),
        writer -> writer.addRecord(records, 0));
  }

  public static void readFile(Disk disk) {
    new LocalRun(
            disk,
            new Run.Descriptor(1, 0, 1, LocalRun.PAGE_BYTES, false, Bytes.EMPTY, false, List.of()))
        .collectEntries(KEY, 1, 10, new ArrayList<>());
  }
}
