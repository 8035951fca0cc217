package io.nereid.zone.state;

import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.grant.ActiveGrant;
import io.nereid.protocol.grant.ActivePolicy;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantRevocation;
import io.nereid.protocol.grant.PolicyOrder;
import io.nereid.protocol.grant.Usage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A channel's row in the {@link GrantTable}, and its transitions. Signed digests fix its layout.
 *
 * @param lastNumber the highest grant number that is used, which stops replays of ended grants
 * @param grants in the order of their numbers
 */
public record ChannelGrants(
    long lastNumber, @Nullable ActivePolicy policy, List<ActiveGrant> grants) {
  static final ChannelGrants EMPTY = new ChannelGrants(0, null, List.of());

  /** Whether a grant is in the table. */
  public enum Status {
    NOT_LOGGED,
    LOGGED,
    /** For good: it has left the table, or can never enter it. */
    ENDED
  }

  /** {@code id} is that of the grant with {@code number}. */
  public Status getStatus(Hash id, long number) {
    if (number > lastNumber) {
      return Status.NOT_LOGGED;
    }
    return findGrant(id) == null ? Status.ENDED : Status.LOGGED;
  }

  public @Nullable ActiveGrant findGrant(@Nullable Hash id) {
    for (ActiveGrant grant : grants) {
      if (grant.id().equals(id)) {
        return grant;
      }
    }
    return null;
  }

  /** Returns the part of the title that the open holds reserve. */
  public long computeHeldTotal(long time) {
    long total = 0;
    for (ActiveGrant grant : grants) {
      if (grant.terms().kind() == Grant.Kind.HOLD && time <= grant.terms().expiresAt()) {
        total += grant.computeRemainder();
      }
    }
    return total;
  }

  /** Returns what a reader sees at {@code time}. */
  public GrantList toList(long time) {
    return new GrantList(
        lastNumber + 1,
        withoutExpired(time).grants.stream().map(it -> it.advanceTo(time)).toList(),
        policy == null ? null : policy.advanceTo(time),
        time);
  }

  boolean hasDevice(PublicKey key) {
    return grants.stream().anyMatch(grant -> grant.isDevice(key));
  }

  boolean isFrozen() {
    return policy != null && policy.terms().frozen();
  }

  /** Returns the grants whose limits a payment under the logged grant {@code id} spends. */
  List<ActiveGrant> listChargedGrants(@Nullable Hash id) {
    if (id == null) {
      return List.of();
    }
    ActiveGrant grant =
        Objects.requireNonNull(findGrant(id), () -> "grant " + id + " is not logged");
    Hash deviceId = findLiveDeviceId(grant.terms());
    return deviceId == null
        ? List.of(grant)
        : List.of(grant, Objects.requireNonNull(findGrant(deviceId)));
  }

  /** Returns the earliest {@code expires_at} of a grant. */
  long computeNextExpiry() {
    return grants.stream().mapToLong(it -> it.terms().expiresAt()).min().orElse(Long.MAX_VALUE);
  }

  ChannelGrants withGrant(Grant.Terms terms, long time) {
    if (terms.number() <= lastNumber) {
      return this;
    }
    List<ActiveGrant> next = new ArrayList<>();
    for (ActiveGrant grant : withoutExpired(time).grants) {
      boolean isCharged = terms.kind() == Grant.Kind.HOLD && grant.id().equals(terms.deviceId());
      next.add(isCharged ? grant.addAmount(terms.limits().periodLimit(), time) : grant);
    }
    next.add(new ActiveGrant(terms.computeId(), terms, Usage.NONE).advanceTo(time));
    return new ChannelGrants(terms.number(), policy, next);
  }

  ChannelGrants withRevocation(GrantRevocation.Terms terms) {
    return new ChannelGrants(Math.max(lastNumber, terms.number()), policy, grants)
        .withoutGrants(grant -> grant.id().equals(terms.grantId()));
  }

  ChannelGrants withoutDevice(PublicKey key) {
    return withoutGrants(grant -> grant.isDevice(key));
  }

  ChannelGrants withPolicy(PolicyOrder.Terms terms) {
    return new ChannelGrants(
        lastNumber,
        policy == null ? new ActivePolicy(terms, Usage.NONE) : policy.replaceTerms(terms),
        grants);
  }

  /** Returns this very object if the debit changes nothing. */
  ChannelGrants withDebit(Transfer terms, long time) {
    ActivePolicy nextPolicy = policy == null ? null : policy.addAmount(terms.amount(), time);
    if (terms.grantId() == null && Objects.equals(nextPolicy, policy)) {
      return this;
    }
    List<ActiveGrant> charged = listChargedGrants(terms.grantId());
    List<ActiveGrant> next =
        grants.stream()
            .map(it -> charged.contains(it) ? it.addAmount(terms.amount(), time) : it)
            .toList();
    return new ChannelGrants(lastNumber, nextPolicy, next)
        .withoutGrants(it -> it.terms().kind() == Grant.Kind.HOLD && it.computeRemainder() == 0);
  }

  /**
   * Devices stay, though they cannot pay, so that the owner can still list and revoke their reads.
   */
  ChannelGrants withExit() {
    return withoutGrants(grant -> grant.terms().kind() != Grant.Kind.DEVICE);
  }

  ChannelGrants withoutExpired(long time) {
    return withoutGrants(grant -> grant.terms().expiresAt() < time);
  }

  /** A device's mandates end with it. */
  private ChannelGrants withoutGrants(Predicate<ActiveGrant> isEnded) {
    Set<Hash> endedIds = new HashSet<>();
    List<ActiveGrant> remaining = new ArrayList<>(grants.size());
    for (ActiveGrant grant : grants) {
      if (isEnded.test(grant) || endedIds.contains(findLiveDeviceId(grant.terms()))) {
        endedIds.add(grant.id());
      } else {
        remaining.add(grant);
      }
    }
    return new ChannelGrants(lastNumber, policy, remaining);
  }

  /** A hold is charged to its device once, and depends on it no further. */
  private static @Nullable Hash findLiveDeviceId(Grant.Terms terms) {
    return terms.kind() == Grant.Kind.MANDATE ? terms.deviceId() : null;
  }
}
