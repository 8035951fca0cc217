package io.nereid.testkit.check;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.Limits;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * No released debit exceeds its grant, its grant's device or its channel's policy, or follows its
 * grant's end. It adds up the evidence by itself, with none of the zone's arithmetic.
 */
final class GrantLimits extends Invariant {
  /** {@code subject} is a grant's id, or a channel with a policy. */
  private record Period(Object subject, long index) {}

  private record Policy(Limits limits, long priorSequence) {}

  private final Set<Hash> countedIds = new HashSet<>();
  private final Map<Period, Int128> spentByPeriod = new HashMap<>();
  private final Map<Hash, Long> lastSequenceByGrant = new HashMap<>();
  private final Map<Hash, Long> endSequenceByGrant = new HashMap<>();
  private final Map<Address, Policy> policies = new HashMap<>();

  GrantLimits(History history) {
    super("Grants", history);
  }

  /**
   * The channel had {@code sequence} at some time after the revocation of {@code grantId} returned.
   */
  void recordEnd(Hash grantId, long sequence) {
    endSequenceByGrant.merge(grantId, sequence, Math::min);
    checkEnd(grantId);
  }

  /** The debits after {@code sequence} that are recorded from now on must keep {@code limits}. */
  void recordPolicy(Address channel, Limits limits, long sequence) {
    policies.put(channel, new Policy(limits, sequence));
  }

  @Override
  void onDebit(DebitEvidence debit) {
    Transfer terms = debit.terms();
    GrantChain grants = debit.transfer().grants();
    Policy policy = policies.get(terms.sender());
    if ((grants == null && policy == null) || !countedIds.add(debit.transfer().id())) {
      return;
    }
    if (policy != null && terms.sequence() > policy.priorSequence) {
      addDebit(terms.sender(), policy.limits, 0, debit);
    }
    if (grants != null) {
      checkGrant(grants.terms(), debit);
      if (grants.device() != null && grants.terms().kind() == Grant.Kind.MANDATE) {
        checkGrant(grants.device().terms(), debit);
      }
    }
  }

  private void checkGrant(Grant.Terms grant, DebitEvidence debit) {
    Hash id = grant.computeId();
    long time = debit.inclusion().header().time();
    require(
        grant.startsAt() <= time && time <= grant.expiresAt(),
        "%s was signed at %d, outside %s",
        debit.terms(),
        time,
        grant);
    addDebit(id, grant.limits(), grant.startsAt(), debit);
    lastSequenceByGrant.merge(id, debit.terms().sequence(), Math::max);
    checkEnd(id);
  }

  private void addDebit(Object subject, Limits limits, long origin, DebitEvidence debit) {
    long amount = debit.terms().amount();
    long time = debit.inclusion().header().time();
    Period period =
        new Period(
            subject, limits.periodMillis() == 0 ? 0 : (time - origin) / limits.periodMillis());
    Int128 spent = spentByPeriod.merge(period, Int128.of(amount), Int128::add);
    require(
        amount <= limits.paymentLimit() && !spent.isGreaterThan(Int128.of(limits.periodLimit())),
        "a debit of %d brings %s to %s, above %s",
        amount,
        period,
        spent,
        limits);
  }

  private void checkEnd(Hash grantId) {
    long last = lastSequenceByGrant.getOrDefault(grantId, 0L);
    long end = endSequenceByGrant.getOrDefault(grantId, Long.MAX_VALUE);
    require(last <= end, "grant %s signed state %d, but had ended by state %d", grantId, last, end);
  }
}
