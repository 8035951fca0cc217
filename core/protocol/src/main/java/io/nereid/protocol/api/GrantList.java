package io.nereid.protocol.api;

import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.grant.ActiveGrant;
import io.nereid.protocol.grant.ActivePolicy;
import io.nereid.protocol.grant.Grant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A channel's grants and policy at a released block. No signature covers it.
 *
 * @param grants oldest first, each with the usage of its current period
 * @param zoneTime as in {@link ChannelView}
 */
public record GrantList(
    long nextNumber, List<ActiveGrant> grants, @Nullable ActivePolicy policy, long zoneTime) {
  /** Returns what the holds reserve of the channel's balance. */
  public long sumHolds() {
    return grants.stream()
        .filter(it -> it.terms().kind() == Grant.Kind.HOLD)
        .mapToLong(ActiveGrant::computeRemainder)
        .sum();
  }

  public List<ActiveGrant> listDevices(PublicKey key) {
    return grants.stream().filter(it -> it.isDevice(key)).toList();
  }
}
