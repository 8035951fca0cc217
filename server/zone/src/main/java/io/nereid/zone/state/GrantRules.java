package io.nereid.zone.state;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.PolicyView;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.grant.ActiveGrant;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantRevocation;
import io.nereid.protocol.grant.PolicyOrder;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Decides the orders that change a channel's grants or policy, in a block of {@code time}. */
final class GrantRules {
  static final int MAX_GRANTS = 32;

  /** The owner cannot end a hold, so a stolen device must not be able to take every row. */
  static final int MAX_DEVICE_GRANTS = 24;

  private final ZoneState state;
  private final Address address;
  private final ChannelGrants row;
  private final long time;

  private GrantRules(ZoneState state, Address address, long time) {
    this.state = state;
    this.address = address;
    this.row = state.getGrants(address.key());
    this.time = time;
  }

  static OrderDecision decideOrder(ZoneState state, GrantOrder order, long time) {
    GrantRules rules = new GrantRules(state, order.getChannel(), time);
    return switch (order) {
      case GrantOrder.Register(GrantChain grants, int maxGrants) ->
          rules.decideGrant(grants, maxGrants);
      case GrantOrder.Revoke(GrantRevocation revocation) -> rules.decideRevocation(revocation);
      case GrantOrder.SetPolicy(PolicyOrder policy) -> rules.decidePolicy(policy);
      case GrantOrder.RevokeKey(Revocation revocation) ->
          new OrderDecision.Logged(new Entry.DelegateRevoked(revocation));
    };
  }

  static boolean isUrgent(ZoneState state, GrantOrder order) {
    ChannelGrants row = state.getGrants(order.getChannel().key());
    boolean changesRow =
        switch (order) {
          case GrantOrder.Register _ -> false;
          case GrantOrder.Revoke(GrantRevocation it) -> row.findGrant(it.terms().grantId()) != null;
          case GrantOrder.RevokeKey(Revocation it) -> row.hasDevice(it.terms().delegate());
          case GrantOrder.SetPolicy(PolicyOrder it) ->
              it.terms().number() == new PolicyView(row.policy()).computeNextNumber();
        };
    return changesRow
        && decideOrder(state, order, state.getHead().time()) instanceof OrderDecision.Logged;
  }

  private OrderDecision decideGrant(GrantChain grants, int maxGrants) {
    Grant.Terms terms = grants.terms();
    Hash id = terms.computeId();
    OrderDecision rejection =
        switch (row.getStatus(id, terms.number())) {
          case LOGGED -> null;
          case ENDED ->
              reject(
                  ErrorCode.GRANT_ENDED,
                  "grant %s has ended, or another has its number %d",
                  id,
                  terms.number());
          case NOT_LOGGED -> findRejection(terms, maxGrants);
        };
    return rejection != null ? rejection : new OrderDecision.Logged(new Entry.Granted(grants));
  }

  private @Nullable OrderDecision findRejection(Grant.Terms terms, int maxGrants) {
    Channel channel = state.findChannel(address.key());
    if (channel == null) {
      return rejectUnknownChannel();
    }
    if (terms.number() != row.lastNumber() + 1) {
      return rejectNumber(terms.number(), row.lastNumber());
    }
    if (channel.exiting()) {
      return reject("channel %s has an exit", address);
    }
    if (time > Math.min(terms.deadline(), terms.expiresAt())) {
      return reject(
          "deadline is %d and expires_at is %d, but the zone's time is %d",
          terms.deadline(), terms.expiresAt(), time);
    }
    ActiveGrant device = row.findGrant(terms.deviceId());
    if (terms.deviceId() != null && (device == null || !device.isValidAt(time))) {
      return reject(
          "device_id %s is not a device that is valid at the zone's time %d",
          terms.deviceId(), time);
    }
    List<ActiveGrant> open = row.withoutExpired(time).grants();
    if (open.size() >= MAX_GRANTS) {
      return reject("the channel has %d grants, which is the limit", MAX_GRANTS);
    }
    if (device != null
        && open.stream().filter(it -> it.terms().deviceId() != null).count() >= MAX_DEVICE_GRANTS) {
      return reject(
          "devices have signed %d of the channel's grants, which is the limit", MAX_DEVICE_GRANTS);
    }
    if (open.size() >= GrantTable.GUARANTEED_GRANTS
        && state.grants.getSharedGrantCount() >= maxGrants) {
      return reject(
          "the zone has reached max_grants %d, so a channel gets only %d grants",
          maxGrants, GrantTable.GUARANTEED_GRANTS);
    }
    return terms.kind() == Grant.Kind.HOLD ? findHoldRejection(terms, channel, device) : null;
  }

  private @Nullable OrderDecision findHoldRejection(
      Grant.Terms terms, Channel channel, @Nullable ActiveGrant device) {
    long total = terms.limits().periodLimit();
    if (terms.expiresAt() - time > Grant.MAX_HOLD_MILLIS) {
      return reject(
          "expires_at is %d, more than %d ms after the zone's time %d",
          terms.expiresAt(), Grant.MAX_HOLD_MILLIS, time);
    }
    if (row.isFrozen()) {
      return reject("channel_frozen: channel %s can place no hold", address);
    }
    if (row.policy() != null && !row.policy().allowsAmount(total, time)) {
      return reject("policy_limit: period_limit %d exceeds the rest of the channel's limit", total);
    }
    if (device != null && !device.allowsAmount(total, time)) {
      return reject("grant_limit: period_limit %d exceeds the rest of the device's limit", total);
    }
    if (!TransferRules.hasFunds(channel, row, total, time)) {
      return reject(
          "insufficient_funds: period_limit %d exceeds the balance that is not held", total);
    }
    return null;
  }

  private OrderDecision decideRevocation(GrantRevocation revocation) {
    GrantRevocation.Terms terms = revocation.terms();
    ActiveGrant grant = row.findGrant(terms.grantId());
    if (state.findChannel(address.key()) == null) {
      return rejectUnknownChannel();
    }
    OrderDecision logged = new OrderDecision.Logged(new Entry.GrantRevoked(revocation));
    if (grant == null && terms.number() <= row.lastNumber()) {
      // A lost response needs a proof, and the row no longer names the signers.
      return logged;
    }
    if (grant != null && grant.terms().kind() == Grant.Kind.DEVICE) {
      return reject("grant %s is a device, which ends by its key's revocation", terms.grantId());
    }
    if (!isAuthorized(terms.signer(), grant)) {
      return reject("signer %s cannot end grant %s", terms.signer(), terms.grantId());
    }
    long priorNumber = grant == null ? row.lastNumber() : grant.terms().number() - 1;
    return terms.number() == priorNumber + 1 ? logged : rejectNumber(terms.number(), priorNumber);
  }

  /** {@code grant} is null if it is not logged, and may then be one that the owner has signed. */
  private boolean isAuthorized(PublicKey signer, @Nullable ActiveGrant grant) {
    boolean isOwner = signer.equals(address.key());
    if (grant == null) {
      return isOwner;
    }
    return signer.equals(grant.terms().grantee())
        || (grant.terms().kind() == Grant.Kind.MANDATE
            && (isOwner
                || row.grants().stream()
                    .anyMatch(it -> it.isDevice(signer) && it.isValidAt(time))));
  }

  private OrderDecision decidePolicy(PolicyOrder order) {
    PolicyView current = new PolicyView(row.policy());
    PolicyOrder.Terms terms = order.terms();
    Hash priorHash = current.computePriorHash();
    if (!terms.computeHash().equals(priorHash)) {
      if (terms.number() != current.computeNextNumber()) {
        return rejectNumber(terms.number(), current.computeNextNumber() - 1);
      }
      if (!terms.priorHash().equals(priorHash)) {
        return reject("prior_hash is %s, expected %s", terms.priorHash(), priorHash);
      }
    }
    return new OrderDecision.Logged(new Entry.PolicySet(order));
  }

  private OrderDecision rejectUnknownChannel() {
    return reject(
        ErrorCode.UNKNOWN_CHANNEL, "channel %s has received no deposit or payment", address);
  }

  private static OrderDecision rejectNumber(long number, long priorNumber) {
    return reject("number is %d, expected %d", number, priorNumber + 1);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would add a dependency.
  private static OrderDecision reject(String format, Object... arguments) {
    return reject(ErrorCode.ORDER_REJECTED, format, arguments);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static OrderDecision reject(ErrorCode code, String format, Object... arguments) {
    return new OrderDecision.Rejected(
        ApiError.of(code, String.format(Locale.ROOT, format, arguments)));
  }
}
