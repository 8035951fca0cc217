package io.nereid.client.wallet;

import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.GrantClient;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.grant.ActiveGrant;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Signs a grant of the wallet's channel and has it logged, once for each draft. */
record GrantIssuer(WalletContext wallet, GrantDraft draft, Deadline deadline) {
  private static final long LOG_WINDOW_MILLIS = 300_000;

  /** Starts once {@code turn} has completed, since a wallet's grants compete for one number. */
  CompletableFuture<GrantEvidence> issueGrant(CompletableFuture<?> turn) {
    return Futures.limitWait(wallet.getLoop(), turn, deadline.getRemaining())
        .thenCompose(
            unused ->
                wallet.signer().isDevice()
                    ? CompletableFuture.completedFuture(null)
                    : claimPayingChannel())
        .thenCompose(unused -> readTerms())
        .thenCompose(
            terms ->
                logGrant(terms)
                    .thenCompose(
                        evidence ->
                            evidence
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(() -> logListedGrant(terms.number()))));
  }

  /**
   * A grantee never searches the key's other zones, so its grant counts as the channel's first
   * payment (docs/payments.md).
   */
  private CompletableFuture<?> claimPayingChannel() {
    OtherChannels others = wallet.otherChannels();
    return wallet
        .refresher()
        .refreshAllChannels(deadline)
        .thenCompose(
            view -> {
              requireNoPayingChannel();
              return view.creditSequence() > 0 && !view.exiting() && others.needsSearchAfterFlag()
                  ? others
                      .setOwnFlag(deadline.getRemaining())
                      .thenCompose(unused -> others.indexOpenChannels(deadline))
                      .thenRun(this::requireNoPayingChannel)
                  : requireOpenChannel(view);
            });
  }

  /** The channel could open just before the grant arrives, which must not skip the flag. */
  private static CompletableFuture<Void> requireOpenChannel(ChannelView view) {
    if (view.creditSequence() == 0) {
      throw new ApiException(
          ErrorCode.UNKNOWN_CHANNEL,
          "channel " + view.channel() + " has received no deposit or payment");
    }
    return CompletableFuture.completedFuture(null);
  }

  private void requireNoPayingChannel() {
    Optional<Integer> zone = wallet.otherChannels().findPayingZone();
    if (zone.isPresent()) {
      throw new ApiException(
          ErrorCode.ORDER_REJECTED,
          "the key pays from its channel in zone " + zone.get() + ", until that one has an exit");
    }
  }

  /**
   * Returns the grant of an earlier call that has taken {@code number}. No signature covers {@code
   * grant_ended}, so a call that signed another number could have any count of grants logged.
   */
  private CompletableFuture<GrantEvidence> logListedGrant(long number) {
    return readTerms()
        .thenCompose(
            terms ->
                terms.number() == number
                    ? logGrant(terms)
                    : CompletableFuture.completedFuture(Optional.empty()))
        .thenApply(
            evidence ->
                evidence.orElseThrow(
                    () ->
                        new ApiException(
                            ErrorCode.ORDER_REJECTED,
                            "grant number "
                                + number
                                + " is used by another order; repeat the call")));
  }

  private CompletableFuture<Grant.Terms> readTerms() {
    return wallet
        .refresher()
        .getZoneReader()
        .listGrants(deadline.getRemaining())
        .thenApply(this::chooseTerms);
  }

  /** Returns no evidence if the number of {@code terms} is used. */
  private CompletableFuture<Optional<GrantEvidence>> logGrant(Grant.Terms terms) {
    GrantChain grants = new GrantChain(terms.sign(wallet.signer().key()), findDevice());
    return Futures.emptyOn(
        ErrorCode.GRANT_ENDED,
        new GrantClient(wallet.network()).logGrant(grants, deadline.getRemaining()));
  }

  private @Nullable Grant findDevice() {
    GrantChain own = wallet.signer().grants();
    return own == null ? null : own.grant();
  }

  /** A second grant would double the limits, so a repeat returns the first. */
  private Grant.Terms chooseTerms(GrantList list) {
    Grant.Terms terms = createTerms(list);
    Grant.Terms listed =
        list.grants().stream()
            .map(ActiveGrant::terms)
            .filter(draft::isRepeatOf)
            .findFirst()
            .orElse(terms);
    // The list is unsigned, so its terms are signed only if they grant no more than this call.
    if (!listed.networkId().equals(terms.networkId())
        || !listed.channel().equals(terms.channel())
        || !listed.grantee().equals(terms.grantee())
        || !Objects.equals(listed.deviceId(), terms.deviceId())
        || !listed.limits().equals(terms.limits())
        || !listed.label().equals(terms.label())
        || listed.deadline() > terms.deadline() + ChannelView.MAX_TIME_LEAD_MILLIS
        || listed.expiresAt() > terms.expiresAt() + ChannelView.MAX_TIME_LEAD_MILLIS) {
      throw new ApiException(ErrorCode.ORDER_REJECTED, draft.describeConflict());
    }
    return listed;
  }

  private Grant.Terms createTerms(GrantList list) {
    long startsAt = Math.max(0, list.zoneTime() - ChannelView.MAX_TIME_LEAD_MILLIS);
    Grant device = findDevice();
    return new Grant.Terms(
        wallet.network().getNetworkId(),
        wallet.owner().channel(),
        list.nextNumber(),
        draft.kind(),
        draft.grantee(),
        draft.recipient(),
        device == null ? null : device.terms().computeId(),
        list.zoneTime() + LOG_WINDOW_MILLIS,
        startsAt,
        computeExpiry(startsAt, list.zoneTime()),
        draft.limits(),
        draft.label());
  }

  /** {@code startsAt} precedes {@code zoneTime}, which must not add a period to the lifetime. */
  private long computeExpiry(long startsAt, long zoneTime) {
    long lifetimeMillis = draft.lifetime().toMillis();
    long expiresAt = zoneTime + lifetimeMillis;
    if (draft.kind() == Grant.Kind.HOLD) {
      return Math.min(expiresAt, startsAt + Grant.MAX_HOLD_MILLIS);
    }
    long firstStart = draft.limits().computePeriodStart(startsAt, zoneTime);
    long lastStart = draft.limits().computePeriodStart(startsAt, expiresAt);
    return lastStart - firstStart >= lifetimeMillis ? lastStart - 1 : expiresAt;
  }
}
