package io.nereid.client.wallet;

import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.store.WalletStore;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.Disk;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The parts that a wallet's operations share. Owned by the event loop. */
record WalletContext(
    NetworkClient network,
    ReadCredentials owner,
    TransferSigner signer,
    WalletStore store,
    ZoneClock clock,
    HistoryIndexer zoneHistory,
    HistoryIndexer watchtowerHistory,
    OtherChannels otherChannels,
    ChannelRefresher refresher) {
  static WalletContext open(
      NetworkClient network,
      Disk directory,
      int segmentBytes,
      ReadCredentials owner,
      @Nullable GrantChain grants) {
    EventLoop loop = network.getLoop();
    WalletStore store = new WalletStore(network, directory, segmentBytes, owner.channel());
    ZoneClock clock = new ZoneClock(loop, store.getZoneTime());
    // A read decides the orphans, and tells a device of its revocation.
    if (grants != null || !store.getOrphans().listAll().isEmpty()) {
      clock.invalidate();
    }
    ChannelReader watchtowers = network.createWatchtowerReader(owner);
    HistoryIndexer zoneHistory = new HistoryIndexer(loop, network.createReader(owner), store);
    OtherChannels otherChannels = new OtherChannels(network, owner, store);
    return new WalletContext(
        network,
        owner,
        new TransferSigner(owner.key(), grants),
        store,
        clock,
        zoneHistory,
        new HistoryIndexer(loop, watchtowers, store),
        otherChannels,
        new ChannelRefresher(network, owner, store, clock, zoneHistory, otherChannels));
  }

  EventLoop getLoop() {
    return network.getLoop();
  }

  int getZone() {
    return owner.channel().zone();
  }

  /** Decides the orphans of a sealed zone. It fails until the zone's books are frozen. */
  CompletableFuture<Void> resolveOrphansAfterSeal(Duration timeout) {
    return network
        .getSeals()
        .checkFreeze(getZone(), timeout)
        .thenCompose(
            isFrozen ->
                isFrozen
                    ? watchtowerHistory.resolveOrphansAtEnd(timeout)
                    : CompletableFuture.failedFuture(new ZoneSealedException(getZone())));
  }

  @Nullable Transfer findOrphan(Payment.Key key) {
    return store.getOrphans().findTransfer(key.recipient(), key.reference());
  }
}
