package io.nereid.client.rpc;

import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.BatchFormat.IndexedOutcome;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The HTTP API of one zone. Owned by the event loop. {@link ChannelReader} reads channels. */
public final class ZoneClient {
  private final int zone;
  private final LeaderFinder leaderFinder;
  private final ServerGroup replicas;
  private final RefreshingVerifier verifier;

  ZoneClient(
      EventLoop loop, HttpClient http, int zone, List<String> urls, RefreshingVerifier verifier) {
    this.zone = zone;
    this.leaderFinder = new LeaderFinder(loop, http, zone, urls);
    this.replicas = new ServerGroup(loop, http, leaderFinder);
    this.verifier = verifier;
  }

  /** Returns the leader cache, for callers that send their own requests. */
  public LeaderFinder getLeaderFinder() {
    return leaderFinder;
  }

  public ServerGroup getReplicas() {
    return replicas;
  }

  /** Returns the verified outcome. A failure leaves it unknown unless the error says otherwise. */
  public CompletableFuture<Outcome> submit(Submission submission, Duration timeout) {
    Deadline deadline = Deadline.after(replicas.loop(), timeout);
    return replicas
        .postJson("/v1/transfers", submission, Outcome.class, timeout)
        .thenCompose(
            outcome ->
                verifier.verify(
                    zone,
                    outcome,
                    (keys, item) -> item.verify(submission.transfer(), keys),
                    deadline));
  }

  /**
   * Submits at most {@link BatchFormat#MAX_ITEMS} transfers, and passes verified outcomes to {@code
   * listener} as they arrive. A retry may report one index again. The result completes after the
   * last call of {@code listener}.
   */
  public CompletableFuture<Void> submitBatch(
      List<Submission> submissions, Consumer<List<IndexedOutcome>> listener, Duration timeout) {
    EventLoop loop = replicas.loop();
    Deadline deadline = Deadline.after(loop, timeout);
    List<CompletableFuture<Void>> deliveries = new ArrayList<>();
    Consumer<List<byte[]>> frameConsumer =
        frames -> {
          List<IndexedOutcome> outcomes = frames.stream().map(BatchFormat.OUTCOME::decode).toList();
          outcomes.forEach(
              item -> Ranges.require("index", item.index(), 0, submissions.size() - 1L));
          CompletableFuture<Void> delivery = new CompletableFuture<>();
          deliveries.add(delivery);
          Futures.observe(
              loop,
              verifier.verifyAll(
                  zone,
                  outcomes,
                  (keys, item) ->
                      item.outcome().verify(submissions.get(item.index()).transfer(), keys),
                  deadline),
              _ -> {
                listener.accept(outcomes);
                delivery.complete(null);
              },
              delivery::completeExceptionally);
        };
    HttpRequest request =
        ServerGroup.createPost(
            "/v1/transfers/batch",
            BatchFormat.CONTENT_TYPE,
            BatchFormat.SUBMISSIONS.encode(submissions));
    CompletableFuture<Long> call =
        new RetryingCall<>(
                replicas,
                request,
                _ -> new FrameReader(FrameReader.Framing.LENGTH_PREFIX, frameConsumer),
                RetryingCall.Timing.REQUEST)
            .start(timeout);
    return call.exceptionally(_ -> 0L)
        .thenCompose(_ -> CompletableFuture.allOf(deliveries.toArray(CompletableFuture<?>[]::new)))
        .runAfterBoth(call, () -> {});
  }

  /** Returns the unsigned heads of at most {@link BatchFormat#MAX_ITEMS} channels, in order. */
  public CompletableFuture<List<ChannelView>> readChannels(
      List<ReadAuthorization> authorizations, Duration timeout) {
    return replicas.fetch(
        ServerGroup.createPost(
            "/v1/channels/batch",
            BatchFormat.CONTENT_TYPE,
            BatchFormat.READS.encode(authorizations)),
        BatchFormat.CHANNELS::decode,
        timeout);
  }
}
