package io.nereid.testkit.check.probe;

import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ServerGroup;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.check.HistoryChecker;
import io.nereid.testkit.check.ReadStart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * An owner who still knows the addresses of a rebuilt zone's old replicas. It sends them reads, and
 * a payment that is valid on their state, while it spends the same state in the rebuilt zone.
 */
public final class FencingProbe {
  private static final Duration PERIOD = Duration.ofMillis(20);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final ProbeContext current;
  private final ProbeContext old;
  private final HistoryChecker checker;
  private final Address recipient;
  private final List<Submission> staleSubmissions = new ArrayList<>();
  private final List<CompletableFuture<?>> requests = new ArrayList<>();
  private long answerCount;

  /** {@code oldTopology} has the old replicas' addresses. */
  public FencingProbe(ProbeContext context, Topology oldTopology, Address recipient) {
    NetworkClient network = context.network();
    HttpClient http = network.getAllWatchtowers().http();
    this.current = context;
    this.old =
        new ProbeContext(
            new NetworkClient(network.getLoop(), http, network.getGenesis(), oldTopology),
            context.checker(),
            context.keys());
    this.checker = context.checker();
    this.recipient = recipient;
  }

  /** Spends the head of {@code channel}, which has not changed since the rebuild, a first time. */
  public CompletableFuture<?> spendHead(Address channel) {
    return current
        .createReader(channel)
        .getView(TIMEOUT)
        .thenCompose(
            head -> {
              SigningKey owner = current.keys().apply(channel);
              staleSubmissions.add(current.signSuccessor(head, recipient, owner));
              checker.recordSubmission(staleSubmissions.getLast());
              Submission submission = current.signSuccessor(head, recipient, owner);
              checker.recordSubmission(submission);
              return submitToRebuiltZone(submission);
            });
  }

  /** Sends a read and a second spend to a random old replica after every period. */
  public Cancellable start() {
    return current.getLoop().scheduleRepeating(PERIOD, this::sendRequests);
  }

  /** Waits for the old replicas' last responses, and for the verdict of each second spend. */
  public CompletableFuture<?> finish() {
    return Stream.concat(
            requests.stream(), staleSubmissions.stream().map(this::submitToRebuiltZone))
        .reduce(CompletableFuture.completedFuture(null), CompletableFuture::allOf);
  }

  public long getRequestCount() {
    return requests.size();
  }

  /** Returns how many of the requests got anything but an error. */
  public long getAnswerCount() {
    return answerCount;
  }

  private CompletableFuture<?> submitToRebuiltZone(Submission submission) {
    return current
        .network()
        .getZone(submission.terms().sender().zone())
        .submit(submission, TIMEOUT)
        .thenAccept(outcome -> checker.recordOutcome(submission, outcome));
  }

  private void sendRequests() {
    RandomGenerator random = current.getLoop().getRandom();
    Submission submission = staleSubmissions.get(random.nextInt(staleSubmissions.size()));
    Address channel = submission.terms().sender();
    NodeId replica = NodeId.ofReplica(channel.zone(), random.nextInt(NodeId.REPLICAS_PER_ZONE));
    ServerGroup server = old.network().getServer(replica);
    ReadStart start = checker.beginRead(channel);
    addRequest(
        old.createReader(channel, server).getView(TIMEOUT),
        view -> checker.recordView(start, view));
    addRequest(
        old.postTransfer(replica, submission, TIMEOUT),
        outcome -> checker.recordOutcome(submission, outcome));
  }

  private <T> void addRequest(CompletableFuture<T> response, Consumer<T> recorder) {
    requests.add(
        response.handle(
            (answer, failure) -> {
              if (failure != null) {
                old.handleFailure("a request to an old replica", Futures.unwrap(failure));
              } else {
                answerCount++;
                recorder.accept(answer);
              }
              return true;
            }));
  }
}
