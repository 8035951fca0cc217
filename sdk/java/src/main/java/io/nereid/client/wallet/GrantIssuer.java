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

  CompletableFuture<GrantEvidence> issueGrant() {
    CompletableFuture<?> claim =
        wallet.signer().isDevice() ? CompletableFuture.completedFuture(null) : claimPayingChannel();
    return claim.thenCompose(
        unused -> Futures.repeatUntilPresent(wallet.getLoop(), this::attemptGrant));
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

  /** Returns no grant if another one took the number, which may be that of an earlier call. */
  private CompletableFuture<Optional<GrantEvidence>> attemptGrant() {
    return wallet
        .refresher()
        .getZoneReader()
        .listGrants(deadline.getRemaining())
        .thenCompose(
            list -> {
              Grant grant = chooseTerms(list).sign(wallet.signer().key());
              return Futures.emptyOn(
                  ErrorCode.GRANT_ENDED,
                  new GrantClient(wallet.network())
                      .logGrant(new GrantChain(grant, findDevice()), deadline.getRemaining()));
            });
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
    long expiresAt = list.zoneTime() + draft.lifetime().toMillis();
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
        draft.kind() == Grant.Kind.HOLD
            ? Math.min(expiresAt, startsAt + Grant.MAX_HOLD_MILLIS)
            : expiresAt,
        draft.limits(),
        draft.label());
  }
}
