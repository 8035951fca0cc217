package io.nereid.simulator;

import io.nereid.protocol.codec.Bytes;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;

/** An immutable copy of a drive: each file's content by its path, such as {@code /raft/term}. */
public record DiskImage(NavigableMap<String, Bytes> files) {
  public DiskImage {
    files = Collections.unmodifiableNavigableMap(new TreeMap<>(files));
  }
}
