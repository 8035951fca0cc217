package io.nereid.watchtower.archive;

import io.nereid.protocol.core.Hash;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Verifies each write, and is a circuit breaker: after a failed read, reads fail at once until
 * {@link #probeStore} succeeds, so that an outage does not occupy the read threads. Any failure but
 * a damaged object is an {@link ArchiveUnavailableException}. An object that stays unreadable while
 * the store serves others counts as damaged.
 */
public final class GuardedObjectStore implements ObjectStore {
  private static final int MAX_SUSPECT_OBJECTS = 4_096;

  private record Read(String key, long offset, int length) {}

  /** By key, the probes that could read another object but not this one. */
  private final LruCache<String, AtomicInteger> failedProbeCounts =
      new LruCache<>(MAX_SUSPECT_OBJECTS);

  private final ObjectStore store;
  private final String rootDirectory;
  private volatile @Nullable String readFailure;
  private volatile @Nullable Read failedRead;

  /** Networks that share {@code store} use separate directories of it. */
  public GuardedObjectStore(ObjectStore store, Hash networkId) {
    this.store = store;
    this.rootDirectory = "network-" + HexFormat.of().toHexDigits(networkId.word0());
  }

  @Override
  public void putObject(String key, byte[] content) {
    try {
      store.putObject(resolveKey(key), content);
      if (Arrays.equals(store.readRange(resolveKey(key), 0, content.length), content)) {
        return;
      }
    } catch (UncheckedIOException e) {
      throw convertFailure(e);
    }
    throw new ArchiveUnavailableException(store + " does not return " + key + " as it was written");
  }

  @Override
  public byte[] readRange(String key, long offset, int length) {
    return runRead(() -> readObject(new Read(key, offset, length)));
  }

  private byte[] readObject(Read read) {
    try {
      byte[] bytes = store.readRange(resolveKey(read.key), read.offset, read.length);
      failedProbeCounts.removeValue(read.key);
      return bytes;
    } catch (CorruptDataException e) {
      throw e;
    } catch (UncheckedIOException e) {
      AtomicInteger count = failedProbeCounts.findValue(read.key);
      if (count != null && count.get() >= WatchtowerLimits.MAX_FAILED_PROBES) {
        throw new CorruptDataException(String.valueOf(e.getMessage()));
      }
      failedRead = read;
      throw e;
    }
  }

  @Override
  public List<String> listNames(String directory) {
    return runRead(() -> store.listNames(resolveKey(directory)));
  }

  @Override
  public void deleteObject(String key) {
    try {
      store.deleteObject(resolveKey(key));
    } catch (UncheckedIOException e) {
      throw convertFailure(e);
    }
  }

  @Override
  public <E, T> List<T> readAll(List<E> inputs, Function<E, T> reader) {
    return store.readAll(inputs, reader);
  }

  /** Returns why reads fail at once, or null if they do not. */
  public @Nullable String describeReadFailure() {
    return readFailure;
  }

  /** Lets reads use the store again if it answers. */
  public void probeStore() {
    try {
      store.listNames(resolveKey("probe"));
      Read read = failedRead;
      failedRead = null;
      if (read != null && isOnlyObjectUnreadable(read)) {
        failedProbeCounts.loadValue(read.key, AtomicInteger::new, _ -> 1).incrementAndGet();
      }
      readFailure = null;
    } catch (UncheckedIOException e) {
      readFailure = String.valueOf(e.getMessage());
    }
  }

  /** A store may list and still serve no object, so a new one is written and read back first. */
  private boolean isOnlyObjectUnreadable(Read read) {
    try {
      putObject("probe/object", new byte[1]);
    } catch (UncheckedIOException e) {
      return false;
    }
    try {
      store.readRange(resolveKey(read.key), read.offset, read.length);
      return false;
    } catch (UncheckedIOException e) {
      return true;
    }
  }

  private <T> T runRead(Supplier<T> read) {
    String failure = readFailure;
    if (failure != null) {
      throw new ArchiveUnavailableException(failure);
    }
    try {
      return read.get();
    } catch (CorruptDataException e) {
      throw e;
    } catch (UncheckedIOException e) {
      readFailure = String.valueOf(e.getMessage());
      throw convertFailure(e);
    }
  }

  private static ArchiveUnavailableException convertFailure(UncheckedIOException failure) {
    return new ArchiveUnavailableException(String.valueOf(failure.getMessage()));
  }

  private String resolveKey(String key) {
    return rootDirectory + "/" + key;
  }

  @Override
  public String toString() {
    return store.toString();
  }
}
