package io.nereid.watchtower.archive;

import java.util.List;
import java.util.function.Function;

/**
 * Objects with keys of the form {@code a/b/name}. Calls block and are thread-safe. A store that
 * cannot answer throws {@link java.io.UncheckedIOException}.
 */
public interface ObjectStore {
  /** Creates or replaces the object atomically, and returns once it is durable. */
  void putObject(String key, byte[] content);

  /**
   * Returns {@code length} bytes from {@code offset}.
   *
   * @throws io.nereid.runtime.disk.CorruptDataException if the object is missing or too short
   */
  byte[] readRange(String key, long offset, int length);

  /** Returns the names of the durable objects whose keys are {@code directory/name}. */
  List<String> listNames(String directory);

  /** Deletes the object if it exists. */
  void deleteObject(String key);

  /** Applies {@code reader} to each input, concurrently if that hides the store's latency. */
  default <E, T> List<T> readAll(List<E> inputs, Function<E, T> reader) {
    return inputs.stream().map(reader).toList();
  }
}
