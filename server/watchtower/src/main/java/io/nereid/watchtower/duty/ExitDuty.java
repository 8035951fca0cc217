package io.nereid.watchtower.duty;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.watchtower.history.read.ZoneHistory;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tops up exits that omit a credit, and challenges those that omit a debit, which protects the zone
 * even if no second watchtower attests and the fallback begins.
 */
final class ExitDuty {
  /** What the ledger knows of a channel's chains, or what a claim would tell it. */
  private record Knowledge(long openedSequence, Int128 creditTotal) {
    static final Knowledge NONE = new Knowledge(0, Int128.ZERO);

    Knowledge merge(Knowledge other) {
      return new Knowledge(
          Math.max(openedSequence, other.openedSequence), creditTotal.max(other.creditTotal));
    }
  }

  /** Top-ups have no deadline and the last lane, where they can wait for thousands of blocks. */
  private static final int TOP_UP_RETRY_FACTOR = 5;

  private final DutyContext context;
  private final Map<Address, Knowledge> exits = new LinkedHashMap<>();
  private final Map<Address, Knowledge> claimed = new HashMap<>();
  private final ClaimSubmitter<Address> challenges;
  private final ClaimSubmitter<Address> topUps;

  ExitDuty(DutyContext context) {
    this.context = context;
    Duration retryPeriod = context.schedule().getRetryPeriod();
    this.challenges =
        new ClaimSubmitter<>(
            context,
            "challenge",
            retryPeriod,
            (channels, callback) -> buildClaims(channels, ExitDuty::buildChallenge, callback));
    this.topUps =
        new ClaimSubmitter<>(
            context,
            "top_up",
            retryPeriod.multipliedBy(TOP_UP_RETRY_FACTOR),
            (channels, callback) -> buildClaims(channels, ExitDuty::buildTopUp, callback));
  }

  boolean isEmpty() {
    return exits.isEmpty();
  }

  boolean contains(Address channel) {
    return exits.containsKey(channel);
  }

  int getCount() {
    return exits.size();
  }

  /**
   * Returns the exiting channels in the order of their inclusion, after the first {@code
   * skippedCount}.
   */
  List<Address> listChannels(int skippedCount) {
    return skippedCount == exits.size()
        ? List.of()
        : exits.keySet().stream().skip(skippedCount).toList();
  }

  /**
   * Returns the indices of the sealed zone's exits that may still need a challenge: all of them if
   * {@code isHistoryBehind}, since history may then lack a debit of any exit.
   */
  BitSet findUnchecked(boolean isHistoryBehind) {
    BitSet indices = new BitSet();
    int index = 0;
    for (Address channel : exits.keySet()) {
      indices.set(index++, isHistoryBehind || challenges.contains(channel));
    }
    return indices;
  }

  void updateExit(Address channel, long openedSequence, Int128 creditTotal) {
    Knowledge known = new Knowledge(openedSequence, creditTotal);
    Knowledge prior = exits.put(channel, known);
    // The ledger's totals fall when an approval is revoked, or overrides a retired key.
    if (prior == null || !known.merge(prior).equals(known)) {
      challenges.add(channel, getDelay(channel));
      addTopUp(channel);
      return;
    }
    Knowledge expected = claimed.getOrDefault(channel, Knowledge.NONE);
    if (known.openedSequence >= expected.openedSequence) {
      challenges.confirm(channel);
    }
    if (known.merge(expected).equals(known)) {
      topUps.confirm(channel);
      claimed.remove(channel);
    }
  }

  /** The zone debits an exiting channel until it consumes the exit's ledger block. */
  void handleDebit(Address channel) {
    if (exits.containsKey(channel)) {
      challenges.add(channel, getDelay(channel));
    }
  }

  void handleCredit(Address channel) {
    if (exits.containsKey(channel)) {
      addTopUp(channel);
    }
  }

  /** The extra step lets a challenge carry the credit, and merges a merchant's stream of them. */
  private void addTopUp(Address channel) {
    topUps.add(channel, getDelay(channel).plus(context.schedule().getStep()));
  }

  private Duration getDelay(Address channel) {
    return context.schedule().getDelay(channel.key().value().word0());
  }

  private interface ExitClaimBuilder {
    @Nullable Claim buildClaim(ZoneHistory history, Address channel, Knowledge known);
  }

  private void buildClaims(
      List<Address> channels,
      ExitClaimBuilder builder,
      Consumer<@Nullable Claims<Address>> callback) {
    // A copy, since the builder runs off the event loop.
    Map<Address, Knowledge> known = new HashMap<>();
    channels.forEach(channel -> known.put(channel, exits.get(channel)));
    context.readClaims(
        channels,
        (history, channel) ->
            builder.buildClaim(history, channel, Objects.requireNonNull(known.get(channel))),
        claims -> {
          if (claims != null) {
            claims.byKey().values().forEach(claim -> recordClaim((Claim.Challenge) claim));
          }
          callback.accept(claims);
        });
  }

  private void recordClaim(Claim.Challenge claim) {
    StateEvidence state = claim.state();
    CreditEvidence credit = claim.credit();
    Knowledge knowledge =
        new Knowledge(
            state == null ? 0 : state.debit().terms().sequence(),
            credit == null ? Int128.ZERO : credit.state().opening().totals().creditTotal());
    claimed.merge(claim.channel(), knowledge, Knowledge::merge);
  }

  private static @Nullable Claim buildChallenge(
      ZoneHistory history, Address channel, Knowledge known) {
    if (history.findStateHead(channel) <= known.openedSequence) {
      return null;
    }
    StateEvidence state = Objects.requireNonNull(history.findLatestState(channel));
    return new Claim.Challenge(channel, state, findHigherCredit(history, channel, known), null);
  }

  private static @Nullable Claim buildTopUp(ZoneHistory history, Address channel, Knowledge known) {
    CreditEvidence credit = findHigherCredit(history, channel, known);
    return credit == null ? null : new Claim.Challenge(channel, null, credit, null);
  }

  private static @Nullable CreditEvidence findHigherCredit(
      ZoneHistory history, Address channel, Knowledge known) {
    CreditEvidence latest = history.findLatestCredit(channel);
    if (latest == null) {
      return null;
    }
    Int128 creditTotal = latest.state().opening().totals().creditTotal();
    return creditTotal.isGreaterThan(known.creditTotal) ? latest : null;
  }
}
