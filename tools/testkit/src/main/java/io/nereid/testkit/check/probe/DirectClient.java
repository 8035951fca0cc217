package io.nereid.testkit.check.probe;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.check.ReadStart;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Sends single requests to chosen nodes, with no retry. Owned by the probes' event loop. */
public final class DirectClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final ProbeContext context;

  public DirectClient(ProbeContext context) {
    this.context = context;
  }

  /** Returns an authorized request for {@code suffix} of {@code channel}, which may be repeated. */
  public HttpRequest createRead(Address channel, String suffix, Map<String, String> query) {
    Map<String, String> headers = Map.of("authorization", context.signToken(channel).toHeader());
    return new HttpRequest("GET", "/v1/channels/" + channel + suffix, query, headers, Bytes.EMPTY);
  }

  /** Returns whether {@code node} answered {@code request} with status 200. */
  public CompletableFuture<Boolean> tryRead(NodeId node, HttpRequest request) {
    return context
        .sendOnce(node, request, TIMEOUT)
        .handle((response, _) -> response != null && response.status() == 200);
  }

  public CompletableFuture<String> readMetrics(NodeId node) {
    return context
        .sendOnce(node, HttpRequest.ofGet("/metrics"), TIMEOUT)
        .thenApply(response -> new String(response.body().array(), StandardCharsets.UTF_8));
  }

  /** Reads a page of credits from {@code node}, and records it with the checker. */
  public CompletableFuture<CreditPage> readCredits(NodeId node, Address channel, long from) {
    ReadStart start = context.checker().beginRead(channel);
    Map<String, String> query = Map.of("from", Long.toString(from), "limit", "1000");
    return context
        .fetchOnce(node, createRead(channel, "/credits", query), CreditPage.class, TIMEOUT)
        .thenApply(
            page -> {
              context.checker().recordCreditPage(start, from, page);
              return page;
            });
  }

  public CompletableFuture<ChannelView> readView(NodeId leader, Address channel) {
    return context.fetchOnce(leader, createRead(channel, "", Map.of()), ChannelView.class, TIMEOUT);
  }

  public Submission signPayment(ChannelView head, Address recipient, long amount) {
    return context.signSuccessor(head, recipient, amount, context.keys().apply(head.channel()));
  }

  /** Submits once, and records the outcome with the checker. */
  public CompletableFuture<Outcome> submit(NodeId leader, Submission submission) {
    return context
        .postTransfer(leader, submission, TIMEOUT)
        .thenApply(
            outcome -> {
              context.checker().recordOutcome(submission, outcome);
              return outcome;
            });
  }
}
