package io.nereid.client.wallet;

import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.Limits;
import java.time.Duration;

/**
 * What a device may do.
 *
 * @param lifetime how long it pays and reads, unless it is revoked
 * @param label a name for the owner's list, which the device's payees see too
 */
public record DeviceOptions(Limits limits, Duration lifetime, String label) {
  private static final Duration MAX_LIFETIME = Duration.ofDays(36_500);

  public DeviceOptions {
    if (lifetime.compareTo(Duration.ofMillis(1)) < 0 || lifetime.compareTo(MAX_LIFETIME) > 0) {
      throw new IllegalArgumentException(
          "lifetime is " + lifetime + ", expected 1 ms to " + MAX_LIFETIME.toDays() + " days");
    }
    Grant.requireValidLabel(label);
  }
}
