package io.nereid.client.wallet;

import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.GrantClient;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.grant.ActiveGrant;
import io.nereid.protocol.grant.DeviceAuthorization;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Adds a device to the owner's channel, once for each device key. */
record DeviceEnrollment(
    WalletContext wallet, PublicKey device, DeviceOptions options, Deadline deadline) {
  private static final long LOG_WINDOW_MILLIS = 300_000;

  CompletableFuture<DeviceAuthorization> run() {
    return claimPayingChannel()
        .thenCompose(unused -> Futures.repeatUntilPresent(wallet.getLoop(), this::attemptGrant))
        .thenApply(grant -> DeviceAuthorization.create(grant, wallet.owner().key()));
  }

  /**
   * A device never searches the key's other zones, so its grant counts as the channel's first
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
  private CompletableFuture<Optional<Grant>> attemptGrant() {
    return wallet
        .refresher()
        .getZoneReader()
        .listGrants(deadline.getRemaining())
        .thenCompose(
            list -> {
              Grant grant = chooseTerms(list).sign(wallet.owner().key());
              return Futures.emptyOn(
                  ErrorCode.GRANT_ENDED,
                  new GrantClient(wallet.network())
                      .logGrant(new GrantChain(grant, null), deadline.getRemaining())
                      .thenApply(unused -> grant));
            });
  }

  /** A second grant for one key would double its limits, so a repeat returns the first. */
  private Grant.Terms chooseTerms(GrantList list) {
    Grant.Terms terms =
        new Grant.Terms(
            wallet.network().getNetworkId(),
            wallet.owner().channel(),
            list.nextNumber(),
            Grant.Kind.DEVICE,
            device,
            null,
            null,
            list.zoneTime() + LOG_WINDOW_MILLIS,
            Math.max(0, list.zoneTime() - ChannelView.MAX_TIME_LEAD_MILLIS),
            list.zoneTime() + options.lifetime().toMillis(),
            options.limits(),
            options.label());
    List<ActiveGrant> earlier = list.listDevices(device);
    if (earlier.isEmpty()) {
      return terms;
    }
    // The list is unsigned, so the owner signs its terms only if they grant no more than this call.
    Grant.Terms listed = earlier.get(0).terms();
    if (!listed.networkId().equals(terms.networkId())
        || !listed.channel().equals(terms.channel())
        || !listed.limits().equals(terms.limits())
        || !listed.label().equals(terms.label())
        || listed.deadline() > terms.deadline() + ChannelView.MAX_TIME_LEAD_MILLIS
        || listed.expiresAt() > terms.expiresAt() + ChannelView.MAX_TIME_LEAD_MILLIS) {
      throw new ApiException(
          ErrorCode.ORDER_REJECTED,
          "key " + device + " is a device with other terms; revoke it, and add a new key");
    }
    return listed;
  }
}
