package io.nereid.client.wallet;

import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.store.WalletStore;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Brings the wallet's evidence, its orphans and its estimate of the zone's time up to date. */
final class ChannelRefresher {
  private final EventLoop loop;
  private final ChannelReader zoneReader;
  private final List<ChannelReader> watchtowerReaders;
  private final WalletStore store;
  private final ZoneClock clock;
  private final HistoryIndexer history;
  private final OtherChannels otherChannels;
  private boolean hasChainEnded;

  ChannelRefresher(
      NetworkClient network,
      ReadCredentials owner,
      WalletStore store,
      ZoneClock clock,
      HistoryIndexer history,
      OtherChannels otherChannels) {
    this.loop = network.getLoop();
    this.zoneReader = history.reader();
    this.watchtowerReaders = network.createStaleReaders(owner);

    this.store = store;
    this.clock = clock;
    this.history = history;
    this.otherChannels = otherChannels;
  }

  /** Returns whether the zone has shown the channel's exit, and the store has its last state. */
  boolean hasChainEnded() {
    return hasChainEnded;
  }

  ChannelReader getZoneReader() {
    return zoneReader;
  }

  /**
   * Returns the zone's view. If the store {@code isBehind}, it gets the evidence in the same round
   * trip.
   */
  CompletableFuture<ChannelView> readView(boolean isBehind, Duration timeout) {
    CompletableFuture<ChannelView> view = zoneReader.getView(timeout);
    return isBehind
        ? view.thenCombine(storeEvidence(zoneReader.getEvidence(timeout)), (it, unused) -> it)
        : view;
  }

  /** Returns the zone's view, once the store holds evidence that is at least as recent. */
  CompletableFuture<ChannelView> refreshFromZone(Deadline deadline) {
    return refreshFromView(zoneReader.getView(deadline.getRemaining()), deadline);
  }

  private CompletableFuture<ChannelView> refreshFromView(
      CompletableFuture<ChannelView> viewRead, Deadline deadline) {
    // An empty store needs the evidence in any case, so asking now saves a round trip.
    CompletableFuture<?> firstEvidence =
        store.getLatestSequence() == 0 && store.getCreditSequence() == 0
            ? storeEvidence(zoneReader.getEvidence(deadline.getRemaining()))
            : CompletableFuture.completedFuture(null);
    CompletableFuture<ChannelView> current =
        viewRead.thenCompose(
            view ->
                firstEvidence
                    .thenCompose(unused -> fetchEvidenceIfBehind(view, deadline))
                    .thenCompose(
                        unused -> history.indexOrphans(view.sequence(), deadline.getRemaining()))
                    .thenApply(unused -> view));
    return store.commitAfter(
        current,
        view -> {
          clock.setTime(view.zoneTime());
          store.getOrphans().removeExpired(view);
          hasChainEnded |= view.exiting();
          storeExitFlag(view);
        });
  }

  /** Like {@link #refreshFromZone}, and indexes the key's new payments in other zones. */
  CompletableFuture<ChannelView> refreshAllChannels(Deadline deadline) {
    return indexOtherChannels(refreshFromZone(deadline), deadline);
  }

  /**
   * Reads beside {@code refresh}, and again if that shows an exit, after which the key may move.
   */
  private CompletableFuture<ChannelView> indexOtherChannels(
      CompletableFuture<ChannelView> refresh, Deadline deadline) {
    boolean wasExiting = store.isExiting();
    return refresh
        .thenCombine(otherChannels.indexOpenChannels(deadline), (view, unused) -> view)
        .thenCompose(
            view ->
                view.exiting() && !wasExiting
                    ? otherChannels.indexOpenChannels(deadline).thenApply(unused -> view)
                    : CompletableFuture.completedFuture(view));
  }

  /**
   * Like {@link #refreshAllChannels}, from the caller's {@code viewRead} and with {@code timeout}
   * for each step. A search of the other zones follows the wallet's own, on the same connections:
   * each further one costs a TLS handshake.
   *
   * @param isPayable tells, once the store has the view, whether the wallet would sign the payment.
   *     The flag is permanent, so that needs an earlier search which found no other channel's
   */
  CompletableFuture<ChannelView> refreshBeforePayment(
      CompletableFuture<ChannelView> viewRead, BooleanSupplier isPayable, Duration timeout) {
    Deadline deadline = Deadline.after(loop, timeout);
    CompletableFuture<ChannelView> view = refreshFromView(viewRead, deadline);
    if (!otherChannels.needsSearch()) {
      return indexOtherChannels(view, deadline);
    }
    CompletableFuture<ChannelView> flagged =
        view.thenCompose(
            unused ->
                otherChannels.needsSearchAfterFlag() && isPayable.getAsBoolean()
                    ? otherChannels.setOwnFlag(timeout).thenCompose(ignored -> view)
                    : view);
    return flagged
        .handle((unused, ignored) -> Deadline.after(loop, timeout))
        .thenCompose(otherChannels::indexOpenChannels)
        .thenCompose(unused -> flagged);
  }

  /**
   * Stores the latest evidence of the zone or, if it is silent, of every watchtower that answers,
   * since each may lag. The result names the best source that answered.
   */
  CompletableFuture<EvidenceSource> refreshFromAnySource(Deadline deadline) {
    Duration share = deadline.getRemaining().dividedBy(2);
    // A gateway also serves evidence from the watchtowers, but only the zone serves the view.
    return storeEvidence(zoneReader.getEvidence(share))
        .thenCombine(
            store.commitAfter(
                zoneReader.getView(share),
                view -> {
                  store.getOrphans().dateLostTransfers(view);
                  storeExitFlag(view);
                }),
            (unused, view) -> EvidenceSource.ZONE)
        .exceptionallyCompose(unused -> refreshFromWatchtowers(deadline.clamp(share)))
        .thenCompose(source -> indexOrphans(source, share).thenApply(unused -> source));
  }

  /**
   * An exit subtracts every debit up to the latest state, so it must be able to file those whose
   * calls ended as unknown. A server's failure must not prevent that exit.
   */
  private CompletableFuture<Void> indexOrphans(EvidenceSource source, Duration timeout) {
    List<ChannelReader> readers =
        switch (source) {
          case ZONE -> List.of(zoneReader);
          case WATCHTOWERS -> watchtowerReaders;
          case WALLET -> List.of();
        };
    return Futures.joinAll(
        readers.stream()
            .map(
                reader ->
                    new HistoryIndexer(loop, reader, store)
                        .indexOrphans(store.getLatestSequence(), timeout)
                        .exceptionally(unused -> null))
            .toList());
  }

  /** Completes once the verified {@code evidence} is durable. */
  CompletableFuture<Void> storeEvidence(CompletableFuture<ChannelEvidence> evidence) {
    return store.commitAfter(evidence, store::mergeEvidence).thenApply(unused -> null);
  }

  private CompletableFuture<Void> fetchEvidenceIfBehind(ChannelView view, Deadline deadline) {
    if (isAtLeast(view)) {
      return CompletableFuture.completedFuture(null);
    }
    return storeEvidence(zoneReader.getEvidence(deadline.getRemaining()))
        .thenRun(
            () ->
                VerificationException.require(
                    isAtLeast(view),
                    "the zone's evidence is older than its view at block %s",
                    view.blockHeight()));
  }

  private void storeExitFlag(ChannelView view) {
    if (view.exiting()) {
      store.markExiting();
    }
  }

  private boolean isAtLeast(ChannelView view) {
    return view.sequence() <= store.getLatestSequence()
        && view.creditSequence() <= store.getCreditSequence();
  }

  private CompletableFuture<EvidenceSource> refreshFromWatchtowers(Duration timeout) {
    CompletableFuture<Boolean> anyAnswered = CompletableFuture.completedFuture(false);
    for (ChannelReader reader : watchtowerReaders) {
      anyAnswered =
          anyAnswered.thenCombine(
              storeEvidence(reader.getEvidence(timeout))
                  .handle((unused, failure) -> failure == null),
              Boolean::logicalOr);
    }
    return anyAnswered.thenApply(
        answered -> answered ? EvidenceSource.WATCHTOWERS : EvidenceSource.WALLET);
  }
}
