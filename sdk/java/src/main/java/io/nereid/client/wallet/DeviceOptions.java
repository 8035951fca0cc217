package io.nereid.client.wallet;

import io.nereid.protocol.core.PublicKey;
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
  public DeviceOptions {
    GrantDraft.requireLifetime(lifetime, GrantDraft.MAX_LIFETIME);
    Grant.requireValidLabel(label);
  }

  GrantDraft toDraft(PublicKey device) {
    return new GrantDraft(Grant.Kind.DEVICE, device, null, limits, lifetime, label);
  }
}
