package io.nereid.zone.leader;

import io.nereid.crypto.Ed25519;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.PolicyOrder;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.ExecutionRules;
import io.nereid.zone.state.GrantOrder;
import io.nereid.zone.state.OrderDecision;
import io.nereid.zone.state.OrderResult;
import io.nereid.zone.state.ZoneState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the orders that change grants and policies from their requests to a released block. Even a
 * rejection goes through the log, so that no deposed leader decides one. Owned by the event loop.
 */
public final class GrantOrders {
  /** {@code reply} gets the inclusion of the order's entry. */
  private record Request(GrantOrder order, Reply<Inclusion> reply) {}

  private final ZoneContext context;
  private final ZoneState state;
  private final OpenReplies replies;
  private final RevokedDelegates revoked;
  private final Runnable onInput;

  /**
   * The verified orders that end a grant or replace a policy, each once. Each grant allows only a
   * few, and has passed the slower queue {@link #others}, so no flood can refuse or delay them.
   */
  private final SequencedMap<Record, Request> urgent = new LinkedHashMap<>();

  private final Deque<Request> others = new ArrayDeque<>();
  private final Map<Request, RoundVerifier.Check> roundChecks = new LinkedHashMap<>();

  /** The verified devices whose keys are not revoked. */
  private final Deque<Request> checkedDevices = new ArrayDeque<>();

  /** The orders in batches that are not released yet, oldest first. */
  private final Deque<Request> proposed = new ArrayDeque<>();

  private int keyLookupCount;
  private long lastUnopenedTime;

  GrantOrders(
      ZoneContext context,
      ZoneState state,
      OpenReplies replies,
      RevokedDelegates revoked,
      Runnable onInput) {
    this.context = context;
    this.state = state;
    this.replies = replies;
    this.revoked = revoked;
    this.onInput = onInput;
  }

  public void logGrant(GrantChain grants, Reply<GrantEvidence> reply) {
    requireEnabled();
    try {
      grants.requireConsistent();
    } catch (VerificationException e) {
      throw new MalformedException(String.valueOf(e.getMessage()));
    }
    Grant.Terms terms = grants.terms();
    Address recipient = terms.recipient();
    if (recipient != null
        && (recipient.zone() >= context.getZoneCount()
            || !Ed25519.isWellFormedPublicKey(recipient.key().toBytes()))) {
      throw new ApiException(
          ErrorCode.ORDER_REJECTED,
          "recipient is %s, expected a valid key in one of the zones 0 to %d"
              .formatted(recipient, context.getZoneCount() - 1));
    }
    if (!Ed25519.isWellFormedPublicKey(terms.grantee().toBytes())) {
      throw new MalformedException("grantee " + terms.grantee() + " can never sign");
    }
    enqueue(
        new GrantOrder.Register(grants, context.options().maxGrants()),
        reply.continueWith(inclusion -> reply.succeed(new GrantEvidence(grants, inclusion))));
  }

  /** Logs a revocation or a policy order, whose signature the caller has verified. */
  public void logVerifiedOrder(GrantOrder order, Reply<Inclusion> reply) {
    if (order instanceof GrantOrder.SetPolicy(PolicyOrder policy)) {
      requireEnabled();
      context.permissions().get().requireRole(policy.terms().signer(), Permissions.Role.COMPLIANCE);
    }
    enqueue(order, reply);
  }

  boolean hasInput() {
    return !urgent.isEmpty() || !others.isEmpty() || !checkedDevices.isEmpty();
  }

  void startRound(RoundVerifier verifier) {
    while (!others.isEmpty() && roundChecks.size() < ZoneLimits.MAX_ORDERS_PER_ROUND) {
      Request request = others.remove();
      roundChecks.put(request, verifier.addCheck(1, request.order::addTo));
    }
  }

  /** Returns the orders that the round's batch must hold. */
  List<GrantOrder> finishRound() {
    if (urgent.isEmpty() && roundChecks.isEmpty() && checkedDevices.isEmpty()) {
      return List.of();
    }
    List<Request> accepted = new ArrayList<>();
    while (!urgent.isEmpty() && accepted.size() < 2 * ZoneLimits.MAX_ORDERS_PER_ROUND) {
      accepted.add(urgent.pollFirstEntry().getValue());
    }
    roundChecks.forEach(
        (request, check) -> {
          if (admitRequest(request, check.isValid())) {
            accepted.add(request);
          }
        });
    roundChecks.clear();
    while (!checkedDevices.isEmpty() && accepted.size() < 3 * ZoneLimits.MAX_ORDERS_PER_ROUND) {
      Request request = checkedDevices.remove();
      Revocation.Terms key = toKeyTerms(((GrantOrder.Register) request.order).grants().terms());
      if (isRevokedSinceLookup(key, accepted)) {
        request.reply.fail(createRevokedKeyError(key));
      } else {
        accepted.add(request);
      }
    }
    proposed.addAll(accepted);
    return accepted.stream().map(Request::order).toList();
  }

  /** Completes the oldest proposed orders. {@code block} is their batch's last, and is released. */
  void onReleased(List<OrderResult> results, @Nullable ProvenBlock block) {
    for (OrderResult result : results) {
      Reply<Inclusion> reply = proposed.remove().reply;
      switch (result.decision()) {
        case OrderDecision.Logged(Entry entry) -> {
          if (entry instanceof Entry.DelegateRevoked(Revocation revocation)) {
            revoked.onRevoked(revocation.terms());
          }
          reply.succeed(Objects.requireNonNull(block).getInclusion(result.entryIndex()));
        }

        case OrderDecision.Rejected(ApiError error) -> reply.fail(error);
      }
    }
  }

  private void requireEnabled() {
    if (!context.permissions().get().grantsEnabled()) {
      throw new ApiException(
          ErrorCode.NOT_ENABLED,
          "the operator has not run 'nereid operator enable-grants' on this network");
    }
  }

  private void enqueue(GrantOrder order, Reply<Inclusion> reply) {
    if (!order.getNetworkId().equals(state.getNetworkId())) {
      reply.fail(
          ApiError.of(
              ErrorCode.WRONG_NETWORK,
              "network_id is " + order.getNetworkId() + ", expected " + state.getNetworkId()));
    } else if (!state.getRules().isAtLeast(ExecutionRules.V4)) {
      reply.fail(
          ApiError.ofRetryable(
              ErrorCode.UNAVAILABLE,
              "the zone's rules_version is "
                  + state.getRules().getVersion()
                  + ", expected 4 or more",
              1_000));
    } else if (order.isUrgent(state)
        && urgent.size() < ZoneLimits.MAX_QUEUED_ORDERS
        && !urgent.containsKey(order.getTerms())) {
      urgent.put(order.getTerms(), new Request(order, replies.track(reply)));
      onInput.run();
    } else if (others.size() >= ZoneLimits.MAX_QUEUED_ORDERS) {
      failOverloaded(reply);
    } else {
      others.add(new Request(order, replies.track(reply)));
      onInput.run();
    }
  }

  /** Returns false after it has answered {@code request}, or started the lookup of its key. */
  private boolean admitRequest(Request request, boolean isSigned) {
    Address channel = request.order.getChannel();
    if (!isSigned) {
      request.reply.fail(request.order.toSignatureError());
    } else if (request.order instanceof GrantOrder.SetPolicy) {
      return true;
    } else if (state.findChannel(channel.key()) == null) {
      if (request.order instanceof GrantOrder.RevokeKey) {
        return admitUnopenedRevocation(request);
      }
      // Anyone can sign for a channel that has not opened, so this must not cost a log entry.
      request.reply.fail(
          ApiError.of(
              ErrorCode.UNKNOWN_CHANNEL,
              "channel " + channel + " has received no deposit or payment"));
    } else if (request.order instanceof GrantOrder.Register(GrantChain grants, _)
        && grants.terms().kind() == Grant.Kind.DEVICE
        && grants.terms().number() > state.getGrants(channel.key()).lastNumber()) {
      checkDeviceKey(request, grants.terms());
    } else {
      return true;
    }
    return false;
  }

  /** A revoked key may be on a stolen device, and can never read the channel again. */
  private void checkDeviceKey(Request request, Grant.Terms terms) {
    if (keyLookupCount + checkedDevices.size() >= ZoneLimits.MAX_QUEUED_ORDERS) {
      failOverloaded(request.reply);
      return;
    }
    keyLookupCount++;
    revoked.readRevocation(
        toKeyTerms(terms),
        new Reply<>() {
          @Override
          public void succeed(Boolean isRevoked) {
            if (isRevoked) {
              fail(createRevokedKeyError(toKeyTerms(terms)));
              return;
            }
            keyLookupCount--;
            checkedDevices.add(request);
            onInput.run();
          }

          @Override
          public void fail(ApiError error) {
            keyLookupCount--;
            request.reply.fail(error);
          }
        });
  }

  /** Without this, a grant that is in flight beside its key's revocation could follow it. */
  private boolean isRevokedSinceLookup(Revocation.Terms key, List<Request> accepted) {
    return revoked.isCachedAsRevoked(key)
        || Stream.concat(proposed.stream(), accepted.stream())
            .anyMatch(request -> request.order.getTerms().equals(key));
  }

  /** Such a channel may have delegates already. */
  private boolean admitUnopenedRevocation(Request request) {
    long time = context.env().loop().currentTimeMillis();
    if (Math.abs(time - lastUnopenedTime) < ZoneLimits.UNOPENED_REVOCATION_INTERVAL_MILLIS) {
      failOverloaded(request.reply);
      return false;
    }
    lastUnopenedTime = time;
    return true;
  }

  private static Revocation.Terms toKeyTerms(Grant.Terms device) {
    return new Revocation.Terms(device.networkId(), device.channel(), device.grantee());
  }

  private static ApiError createRevokedKeyError(Revocation.Terms key) {
    return ApiError.of(
        ErrorCode.ORDER_REJECTED,
        "the owner has revoked the key " + key.delegate() + "; give the device a new one");
  }

  private static void failOverloaded(Reply<?> reply) {
    reply.fail(
        ApiError.ofRetryable(
            ErrorCode.OVERLOADED, "too many orders for grants are in progress", 100));
  }
}
