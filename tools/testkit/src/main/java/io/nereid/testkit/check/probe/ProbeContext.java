package io.nereid.testkit.check.probe;

import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.LedgerHttpClient;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.rpc.ServerGroup;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.check.HistoryChecker;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What the probes share. A probe is a client that exists to give the checker evidence. Probes are
 * owned by the network client's event loop, so they run on real sockets and under simulation alike.
 *
 * @param keys returns the owner's key of every channel in the history
 */
public record ProbeContext(
    NetworkClient network, HistoryChecker checker, Function<Address, SigningKey> keys) {
  private static final long LIFETIME_MILLIS = 20_000;

  /** Pays from {@code sender} once its zone has credited it, and returns the recorded verdict. */
  public CompletableFuture<Outcome> payOnce(Address sender, Address recipient, Duration timeout) {
    Deadline deadline = Deadline.after(getLoop(), timeout);
    LedgerHttpClient ledger = network.getLedger();
    return ledger
        .pollUntilFound(
            remaining ->
                createReader(sender)
                    .getView(remaining)
                    .thenApply(
                        view ->
                            Optional.of(view)
                                .filter(it -> it.balance().isGreaterThan(Int128.of(100)))),
            deadline)
        .thenCompose(
            head -> {
              Submission submission =
                  signSuccessor(head.orElseThrow(), recipient, keys.apply(sender));
              checker.recordSubmission(submission);
              return ledger.pollUntilFound(
                  remaining ->
                      network
                          .getZone(sender.zone())
                          .submit(submission, remaining)
                          .thenApply(
                              outcome -> {
                                checker.recordOutcome(submission, outcome);
                                return Optional.of(outcome)
                                    .filter(it -> !(it instanceof Outcome.Pending));
                              }),
                  deadline);
            })
        .thenApply(Optional::orElseThrow);
  }

  EventLoop getLoop() {
    return network.getLoop();
  }

  ChannelReader createReader(Address channel) {
    return createReader(channel, network.getZone(channel.zone()).getServers());
  }

  ChannelReader createReader(Address channel, ServerGroup servers) {
    ReadCredentials owner = new ReadCredentials(channel, keys.apply(channel), null);
    // A sealed zone may have one watchtower left, which cannot confirm that its answer is current.
    return servers.equals(network.getWatchtowers(channel.zone()))
        ? network.createStaleReader(owner, servers)
        : network.createReader(owner, servers);
  }

  ReadAuthorization signToken(Address channel) {
    long expiresAt = getLoop().currentTimeMillis() + ReadAuthorization.MAX_LIFETIME_MILLIS / 2;
    return ReadAuthorization.sign(
        new ReadAuthorization.Request(network.getNetworkId(), channel, expiresAt),
        keys.apply(channel),
        null);
  }

  Submission signSuccessor(ChannelView head, Address recipient, SigningKey key) {
    return signSuccessor(head, recipient, getLoop().getRandom().nextLong(1, 100), key);
  }

  Submission signSuccessor(ChannelView head, Address recipient, long amount, SigningKey key) {
    StateOpening opening =
        new StateOpening(head.totals().addDebit(amount), Hash.generate(getLoop().getRandom()));
    Transfer terms =
        Transfer.create(
            network.getNetworkId(),
            head.channel(),
            recipient,
            amount,
            head.sequence() + 1,
            head.stateHash(),
            head.zoneTime() + LIFETIME_MILLIS,
            "",
            opening);
    return new Submission(SignedTransfer.sign(terms, key), opening);
  }

  CompletableFuture<Outcome> postTransfer(NodeId replica, Submission submission, Duration timeout) {
    HttpRequest request =
        new HttpRequest(
            "POST",
            "/v1/transfers",
            Map.of(),
            Map.of("content-type", "application/json"),
            new Bytes(Json.encode(submission)));
    return fetchOnce(replica, request, Outcome.class, timeout);
  }

  /** Sends {@code request} to {@code node} once, without following a redirect to the leader. */
  <T> CompletableFuture<T> fetchOnce(
      NodeId node, HttpRequest request, Class<T> type, Duration timeout) {
    return sendOnce(node, request, timeout).thenApply(answer -> answer.decodeJson(type));
  }

  CompletableFuture<HttpResponse> sendOnce(NodeId node, HttpRequest request, Duration timeout) {
    CompletableFuture<HttpResponse> response = new CompletableFuture<>();
    network
        .getServer(node)
        .http()
        .fetch(
            network.getTopology().getNode(node).url(),
            request,
            timeout,
            response::complete,
            response::completeExceptionally);
    return response;
  }

  /** An API error or a broken connection is allowed during a fault. Any other failure is not. */
  void handleFailure(String probe, Throwable failure) {
    if (!(failure instanceof ApiException || failure instanceof IOException)) {
      checker.reportViolation("P1", "ValidEvidence", probe + " failed with " + failure);
    }
  }

  /** Runs {@code step} until it is cancelled, with {@code delay} between one run and the next. */
  Cancellable repeatStep(String probe, Duration delay, Supplier<CompletableFuture<?>> step) {
    boolean[] isRunning = {false};
    return getLoop()
        .scheduleRepeating(
            delay,
            () -> {
              if (!isRunning[0]) {
                isRunning[0] = true;
                Futures.observe(
                    getLoop(),
                    step.get(),
                    _ -> isRunning[0] = false,
                    failure -> {
                      isRunning[0] = false;
                      handleFailure(probe, failure);
                    });
              }
            });
  }
}
