package io.nereid.testkit.simulation;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Signature;
import io.nereid.simulator.Host;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Everything that the servers' disks have made durable. A search for a signature in it relies on no
 * acknowledgement, and on no storage format but Zstandard frames and the watchtowers' encoding of
 * runs of zeros.
 */
final class SyncedWrites {
  static final int QUORUM = 2;

  private static final String FRAME_MAGIC = decodeLatin1(Bytes.parse("28b52ffd").array());

  private final Map<Host, List<String>> writesByHost = new HashMap<>();

  SyncedWrites(List<Host> servers) {
    for (Host server : servers) {
      List<String> writes = new ArrayList<>();
      writesByHost.put(server, writes);
      server.getDrive().addSyncObserver(bytes -> addWrite(writes, bytes.array()));
    }
  }

  /** Returns how many of {@code group}, up to a quorum, have synced {@code content}. */
  int countCopies(List<Host> group, byte[] content) {
    String pattern = decodeLatin1(content);
    return countCopies(group, write -> write.contains(pattern));
  }

  /** Like {@link #countCopies(List, byte[])}, in the encoding of a watchtower's log. */
  int countPackedCopies(List<Host> watchtowers, Signature signature) {
    return countCopies(watchtowers, createPackedMatcher(signature.toBytes()));
  }

  /**
   * Matches {@code content} in one piece, where a token of two bytes may replace a run of three or
   * more zeros. Two zeros at either end can belong to a run that continues outside it.
   */
  static Predicate<String> createPackedMatcher(byte[] content) {
    String text = decodeLatin1(content);
    String[] parts = text.replaceAll("\\A\0{2,}|\0{2,}\\z", "").split("\0{3,}");
    if (parts[0].equals(text)) {
      return write -> write.contains(text);
    }
    String packed = Stream.of(parts).map(Pattern::quote).collect(Collectors.joining(".."));
    return Pattern.compile(packed, Pattern.DOTALL).asPredicate().or(write -> write.contains(text));
  }

  private int countCopies(List<Host> group, Predicate<String> isCopy) {
    // The newest writes come first, on all disks in turn, so a disk without a copy costs little.
    Deque<Iterator<String>> disks = new ArrayDeque<>();
    for (Host host : group) {
      disks.add(Objects.requireNonNull(writesByHost.get(host)).reversed().iterator());
    }
    int copyCount = 0;
    while (copyCount < QUORUM && !disks.isEmpty()) {
      Iterator<String> writes = disks.remove();
      if (!writes.hasNext()) {
        continue;
      }
      if (isCopy.test(writes.next())) {
        copyCount++;
      } else {
        disks.add(writes);
      }
    }
    return copyCount;
  }

  /** Adds {@code bytes}, and the content of each whole compressed frame in them. */
  private static void addWrite(List<String> writes, byte[] bytes) {
    String text = decodeLatin1(bytes);
    writes.add(text);
    for (int start = text.indexOf(FRAME_MAGIC);
        start >= 0;
        start = text.indexOf(FRAME_MAGIC, start + 1)) {
      try {
        writes.add(
            decodeLatin1(Zstd.decompressFrame(Arrays.copyOfRange(bytes, start, bytes.length))));
      } catch (
          ZstdException
              _) { // A torn frame, or random bytes that start like one, holds no signature.
      }
    }
  }

  /** One character a byte, so that the JDK's vectorized {@code String.contains} does the search. */
  private static String decodeLatin1(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }
}
