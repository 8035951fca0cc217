package io.nereid.merchant.leader;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Wakes a waiting thread. Notifications that arrive while it is busy count as one. */
final class Signal {
  private final Semaphore permits = new Semaphore(0);

  void notifyWaiter() {
    if (permits.availablePermits() == 0) {
      permits.release();
    }
  }

  void await(Duration timeout) throws InterruptedException {
    if (permits.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      permits.drainPermits();
    }
  }
}
