package io.nereid.protocol.grant;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;

/** A logged grant that has not ended, with what it has spent in its latest period. */
public record ActiveGrant(Hash id, Grant.Terms terms, Usage usage) {
  public boolean isValidAt(long time) {
    return terms.startsAt() <= time && time <= terms.expiresAt();
  }

  /** Returns this grant with the usage of the period of {@code time}. */
  public ActiveGrant advanceTo(long time) {
    return new ActiveGrant(
        id, terms, usage.advanceTo(terms.limits().computePeriodStart(terms.startsAt(), time)));
  }

  public boolean allowsAmount(long amount, long time) {
    return advanceTo(time).usage.allowsAmount(terms.limits(), amount);
  }

  public ActiveGrant addAmount(long amount, long time) {
    return new ActiveGrant(id, terms, advanceTo(time).usage.addAmount(amount));
  }

  /**
   * Returns what the period of {@code usage} still allows, which for a hold is what it reserves.
   */
  public long computeRemainder() {
    return terms.limits().periodLimit() - usage.spent();
  }

  /** Returns whether it is a device grant to {@code key}. */
  public boolean isDevice(PublicKey key) {
    return terms.kind() == Grant.Kind.DEVICE && terms.grantee().equals(key);
  }
}
