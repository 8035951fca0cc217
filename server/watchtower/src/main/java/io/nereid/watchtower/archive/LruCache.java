package io.nereid.watchtower.archive;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The most recently used values, within a bound on their estimated heap size. Thread-safe. */
public final class LruCache<K, V> {
  private record Sized<V>(V value, long heapBytes) {}

  private final LinkedHashMap<K, Sized<V>> values = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<K, Object> loadLocks = new ConcurrentHashMap<>();
  private final long maxBytes;
  private long usedBytes;

  public LruCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public synchronized @Nullable V findValue(K key) {
    Sized<V> sized = values.get(key);
    return sized == null ? null : sized.value;
  }

  /** Returns the value of {@code key}. Concurrent callers for an absent key share one load. */
  public V loadValue(K key, Supplier<V> loader, ToLongFunction<V> heapBytesOf) {
    Object lock = loadLocks.computeIfAbsent(key, _ -> new Object());
    synchronized (lock) {
      try {
        V value = findValue(key);
        if (value == null) {
          value = loader.get();
          addValue(key, value, heapBytesOf.applyAsLong(value));
        }
        return value;
      } finally {
        loadLocks.remove(key, lock);
      }
    }
  }

  public synchronized void removeValue(K key) {
    Sized<V> sized = values.remove(key);
    usedBytes -= sized == null ? 0 : sized.heapBytes;
  }

  public synchronized void addValue(K key, V value, long heapBytes) {
    if (values.putIfAbsent(key, new Sized<>(value, heapBytes)) == null) {
      usedBytes += heapBytes;
    }
    while (usedBytes > maxBytes) {
      usedBytes -= values.pollFirstEntry().getValue().heapBytes;
    }
  }
}
