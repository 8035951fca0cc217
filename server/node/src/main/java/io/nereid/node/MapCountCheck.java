package io.nereid.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Checks that Linux lets the process map a full heap, of which each 2 MiB may need a mapping. */
final class MapCountCheck {
  static final Path LIMIT_FILE = Path.of("/proc/sys/vm/max_map_count");

  private static final long GRANULE_BYTES = 2 << 20;

  private MapCountCheck() {}

  /** Describes the shortage, if {@code limitFile} exists and allows too few mappings. */
  static Optional<String> findShortage(Path limitFile, long heapBytes) throws IOException {
    if (!Files.isReadable(limitFile)) {
      return Optional.empty();
    }
    long limit = Long.parseLong(Files.readAllLines(limitFile).getFirst().trim());
    // The JVM reserves a fifth more for its other mappings too.
    long requiredCount = heapBytes / GRANULE_BYTES * 6 / 5;
    return limit >= requiredCount
        ? Optional.empty()
        : Optional.of(
            "vm.max_map_count is %d, but a full heap of %d MiB may need %d"
                .formatted(limit, heapBytes >> 20, requiredCount));
  }
}
