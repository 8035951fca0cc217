package io.nereid.zone.leader;

import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Directs back-pressure at its cause. When a destination is congested, payments to the recipients
 * that fill it are shed first, and payments to other zones never. Owned by the event loop.
 */
final class RecipientShares {
  /** A recipient is hot if it has this fraction of the open payments to its zone. */
  private static final int HOT_FRACTION_DIVISOR = 8;

  private static final int MIN_HOT_COUNT = 4;

  /** With this many windows in flight, the whole zone is hot. */
  private static final int MAX_WINDOW_COUNT = 3;

  private final Links links;
  private final BooleanSupplier isZoneCongested;
  private final Map<Hash, Integer> openCountByRecipient = new HashMap<>();
  private final int[] openCountByZone;

  RecipientShares(int zoneCount, Links links, BooleanSupplier isZoneCongested) {
    this.links = links;
    this.isZoneCongested = isZoneCongested;
    this.openCountByZone = new int[zoneCount];
  }

  boolean shouldShed(Transfer terms) {
    if (terms.isWithdrawal()) {
      return false;
    }
    if (terms.isSameZone()) {
      return isZoneCongested.getAsBoolean() && isHot(terms.recipient());
    }
    Link link = links.getLink(terms.recipient().zone());
    long inFlightCount = Math.max(openCountByZone[link.getPeer()], link.countUncredited());
    long windowCount = inFlightCount / link.getWindow().getSize();
    // A payment over a link that is down gets a signed refusal instead.
    if (windowCount == 0
        || link.isDown()
        || (windowCount < MAX_WINDOW_COUNT && !isHot(terms.recipient()))) {
      return false;
    }
    link.getWindow().recordShed();
    return true;
  }

  /** Counts the payment as open until the returned reply completes, which it must exactly once. */
  Reply<Outcome> trackPayment(Transfer terms, Reply<Outcome> reply) {
    if (terms.isWithdrawal()) {
      return reply;
    }
    Address recipient = terms.recipient();
    addOpenCount(recipient, 1);
    return new Reply<>() {
      @Override
      public void addLabel(Label label) {
        reply.addLabel(label);
      }

      @Override
      public void succeed(Outcome outcome) {
        addOpenCount(recipient, -1);
        reply.succeed(outcome);
      }

      @Override
      public void fail(ApiError error) {
        addOpenCount(recipient, -1);
        reply.fail(error);
      }
    };
  }

  private boolean isHot(Address recipient) {
    return openCountByRecipient.getOrDefault(recipient.key().value(), 0)
        >= Math.max(MIN_HOT_COUNT, openCountByZone[recipient.zone()] / HOT_FRACTION_DIVISOR);
  }

  private void addOpenCount(Address recipient, int difference) {
    openCountByZone[recipient.zone()] += difference;
    openCountByRecipient.merge(
        recipient.key().value(),
        difference,
        (count, added) -> count + added == 0 ? null : count + added);
  }
}
