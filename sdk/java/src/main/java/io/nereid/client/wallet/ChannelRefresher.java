package io.nereid.client.wallet;

import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.store.WalletStore;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Brings the wallet's evidence and its estimate of the zone's time up to date. */
final class ChannelRefresher {
  private final EventLoop loop;
  private final ChannelReader zoneReader;
  private final List<ChannelReader> watchtowerReaders;
  private final WalletStore store;
  private final ZoneClock clock;

  ChannelRefresher(
      NetworkClient network, ReadCredentials owner, WalletStore store, ZoneClock clock) {
    this.loop = network.getLoop();
    this.zoneReader = network.createReader(owner);
    this.watchtowerReaders =
        network.getWatchtowers(owner.channel().zone()).split().stream()
            .map(watchtower -> network.createReader(owner, watchtower))
            .toList();
    this.store = store;
    this.clock = clock;
  }

  ChannelReader getZoneReader() {
    return zoneReader;
  }

  /** Returns the zone's view, once the store holds evidence that is at least as recent. */
  CompletableFuture<ChannelView> refreshFromZone(Deadline deadline) {
    return zoneReader
        .getView(deadline.getRemaining())
        .thenCompose(
            view -> {
              clock.setTime(view.zoneTime());
              if (view.sequence() <= store.getLatestSequence()
                  && view.creditSequence() <= store.getCreditSequence()) {
                return CompletableFuture.completedFuture(view);
              }
              return storeEvidence(zoneReader.getEvidence(deadline.getRemaining()))
                  .thenApply(_ -> view);
            });
  }

  /**
   * Stores the latest evidence of the zone or, if it is silent, of every watchtower that answers,
   * since each may lag. The result names the best source that answered.
   */
  CompletableFuture<EvidenceSource> refreshFromAnySource(Deadline deadline) {
    Duration share = deadline.getRemaining().dividedBy(2);
    return storeEvidence(zoneReader.getEvidence(share))
        .thenApply(_ -> EvidenceSource.ZONE)
        .exceptionallyCompose(_ -> refreshFromWatchtowers(deadline.getRemaining()));
  }

  /** Completes once the verified {@code evidence} is durable. */
  CompletableFuture<Void> storeEvidence(CompletableFuture<ChannelEvidence> evidence) {
    CompletableFuture<Void> stored = new CompletableFuture<>();
    Futures.observe(
        loop,
        evidence,
        verified -> {
          store.mergeEvidence(verified);
          store.commit(() -> stored.complete(null));
        },
        stored::completeExceptionally);
    return stored;
  }

  private CompletableFuture<EvidenceSource> refreshFromWatchtowers(Duration timeout) {
    CompletableFuture<Boolean> anyAnswered = CompletableFuture.completedFuture(false);
    for (ChannelReader reader : watchtowerReaders) {
      anyAnswered =
          anyAnswered.thenCombine(
              storeEvidence(reader.getEvidence(timeout)).handle((_, failure) -> failure == null),
              Boolean::logicalOr);
    }
    return anyAnswered.thenApply(
        answered -> answered ? EvidenceSource.WATCHTOWERS : EvidenceSource.WALLET);
  }
}
