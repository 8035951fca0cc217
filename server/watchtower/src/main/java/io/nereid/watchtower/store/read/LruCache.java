package io.nereid.watchtower.store.read;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The most recently used values, within a bound on their estimated heap size. Thread-safe. */
final class LruCache<K, V> {
  private record Sized<V>(V value, long heapBytes) {}

  private final LinkedHashMap<K, Sized<V>> values = new LinkedHashMap<>(16, 0.75f, true);
  private final long maxBytes;
  private long usedBytes;

  LruCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized @Nullable V findValue(K key) {
    Sized<V> sized = values.get(key);
    return sized == null ? null : sized.value;
  }

  synchronized void addValue(K key, V value, long heapBytes) {
    if (values.putIfAbsent(key, new Sized<>(value, heapBytes)) == null) {
      usedBytes += heapBytes;
    }
    while (usedBytes > maxBytes) {
      usedBytes -= values.pollFirstEntry().getValue().heapBytes;
    }
  }
}
