package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.client.WalletDirectory;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * A command that opens the store only to read holds this lock too. That lets a spender wait for a
 * reader, and still fail at once beside another spender.
 */
final class ReaderLock {
  private static final String DIRECTORY_NAME = "reader";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private ReaderLock() {}

  /** Runs {@code action} under the lock, or throws LockedException after {@code timeout}. */
  static <T> T runLocked(WalletDirectory directory, Duration timeout, Supplier<T> action) {
    try (var _ = acquireLock(directory, timeout)) {
      return action.get();
    }
  }

  private static WalletDirectory.Lock acquireLock(WalletDirectory directory, Duration timeout) {
    long startTime = System.nanoTime();
    while (true) {
      try {
        return directory.lock(DIRECTORY_NAME);
      } catch (WalletDirectory.LockedException e) {
        if (Duration.ofNanos(System.nanoTime() - startTime).compareTo(timeout) >= 0) {
          throw e;
        }
      }
      try {
        Thread.sleep(POLL_INTERVAL);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new CommandException("interrupted while another command read " + directory.path());
      }
    }
  }
}
