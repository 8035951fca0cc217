package io.nereid.client.submit;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Submits many owners' transfers in batches, and resubmits each until its outcome is verified or
 * its timeout elapses. Owned by the event loop.
 *
 * <p>Transfers leave in the order of {@link #submit}, also after a retry, so an owner may pipeline.
 */
public final class Submitter {
  /** A submission. Cancelling it stops its retries and its listener. */
  public interface Handle extends Cancellable {
    /** Returns false if no server has received the transfer. After a cancellation, none will. */
    boolean mayBeSent();
  }

  private final NetworkClient network;
  private final HttpClient http;
  private final SubmitterOptions options;
  private final SubmitterObserver observer;
  private final Map<Integer, ZoneSubmitter> submittersByZone = new ConcurrentHashMap<>();
  private final GatewayMonitor gateways;

  public Submitter(
      NetworkClient network,
      HttpClient http,
      SubmitterOptions options,
      SubmitterObserver observer) {
    this.network = network;
    this.http = http;
    this.options = options;
    this.observer = observer;
    this.gateways = new GatewayMonitor(network.getLoop(), http);
  }

  public NetworkClient getNetwork() {
    return network;
  }

  /**
   * Returns whether {@code zone} is overloaded and this submitter holds over 3 s of work for it. A
   * caller that needs low latency should then decline new payments before it signs them, since a
   * signed transfer blocks its sender's later ones until it has an outcome. Thread-safe.
   */
  public boolean isBacklogged(int zone) {
    ZoneSubmitter zoneSubmitter = submittersByZone.get(network.requireZone(zone));
    return zoneSubmitter != null && zoneSubmitter.isBacklogged();
  }

  /** Returns why the latest unsuccessful request to {@code zone} failed. */
  public String getLastFailure(int zone) {
    ZoneSubmitter zoneSubmitter = submittersByZone.get(network.requireZone(zone));
    return zoneSubmitter == null ? "nothing was submitted" : zoneSubmitter.getLastFailure();
  }

  /** Queues {@code submission}. */
  public Handle submit(Submission submission, Duration timeout, OutcomeListener listener) {

    int zone = network.requireZone(submission.terms().sender().zone());
    return submittersByZone
        .computeIfAbsent(
            zone, unused -> new ZoneSubmitter(network, http, zone, options, gateways, observer))
        .submit(submission, timeout, listener);
  }

  /**
   * Returns the heads of channels in any zones, in the order of {@code authorizations}. All the
   * requests start at once, so the caller bounds the list.
   */
  public CompletableFuture<List<ChannelView>> readChannels(
      List<ReadAuthorization> authorizations, Duration timeout) {
    Map<Integer, List<Integer>> indexesByZone = new TreeMap<>();
    for (int i = 0; i < authorizations.size(); i++) {
      int zone = authorizations.get(i).request().channel().zone();
      indexesByZone.computeIfAbsent(zone, unused -> new ArrayList<>()).add(i);
    }
    ChannelView[] views = new ChannelView[authorizations.size()];
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    indexesByZone.forEach(
        (zone, indexes) -> {
          for (int from = 0; from < indexes.size(); from += BatchFormat.MAX_ITEMS) {
            List<Integer> batch =
                indexes.subList(from, Math.min(indexes.size(), from + BatchFormat.MAX_ITEMS));
            reads.add(
                network
                    .getZone(zone)
                    .readChannels(batch.stream().map(authorizations::get).toList(), timeout)
                    .thenAccept(answer -> storeViews(answer, batch, authorizations, views)));
          }
        });
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> Arrays.asList(views));
  }

  private static void storeViews(
      List<ChannelView> answer,
      List<Integer> indexes,
      List<ReadAuthorization> authorizations,
      ChannelView[] views) {
    Ranges.require("channel count", answer.size(), indexes.size(), indexes.size());
    for (int i = 0; i < answer.size(); i++) {
      Address expected = authorizations.get(indexes.get(i)).request().channel();
      ChannelView view = answer.get(i);
      if (!view.channel().equals(expected)) {
        throw new MalformedException("channel is " + view.channel() + ", expected " + expected);
      }
      views[indexes.get(i)] = view;
    }
  }
}
