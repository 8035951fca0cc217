package io.nereid.watchtower.api;

import io.nereid.protocol.api.SupportLookup;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;

/** The durable record of support lookups, one JSON line each. Calls block, and must not overlap. */
record SupportLog(Disk disk) {
  static final String FILE_NAME = "support-lookups.jsonl";

  /** {@code lookup} keeps its signature, so the agent cannot deny it. */
  record Line(int version, String time, String agent, SupportLookup lookup) {}

  void appendLookup(long timeMillis, String agent, SupportLookup lookup) {
    Line line = new Line(1, Instant.ofEpochMilli(timeMillis).toString(), agent, lookup);
    // Opened for each line, so that the operator can rotate the file by renaming it.
    try (DiskFile file = disk.open(FILE_NAME)) {
      long size = file.size();
      String text =
          (endsWithTornLine(file) ? "\n" : "") + Json.MAPPER.writeValueAsString(line) + "\n";
      file.write(size, ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8)));
      file.sync();
      if (size == 0) {
        disk.syncDirectory();
      }
    }
  }

  private static boolean endsWithTornLine(DiskFile file) {
    if (file.size() == 0) {
      return false;
    }
    ByteBuffer last = ByteBuffer.allocate(1);
    file.read(file.size() - 1, last);
    return last.get(0) != '\n';
  }
}
