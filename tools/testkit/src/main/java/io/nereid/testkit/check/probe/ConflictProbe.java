package io.nereid.testkit.check.probe;

import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.ZoneClient;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.check.HistoryChecker;
import io.nereid.testkit.check.ReadStart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A dishonest owner. It signs several successors of its head, sends a different one to each replica
 * at once, adds a forged copy, and then follows each successor to its verdict.
 */
public final class ConflictProbe {
  private static final Duration PERIOD = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final ProbeContext context;
  private final HistoryChecker checker;
  private final EventLoop loop;
  private long conflictCount;

  public ConflictProbe(ProbeContext context) {
    this.context = context;
    this.checker = context.checker();
    this.loop = context.getLoop();
  }

  /** {@code sender} needs funds, and no other writer. */
  public Cancellable start(Address sender, Address recipient) {
    ChannelReader reader = context.createReader(sender);
    return context.repeatStep(
        "a double spend",
        PERIOD,
        () -> {
          ReadStart start = checker.beginRead(sender);
          return reader
              .getView(TIMEOUT)
              .thenCompose(
                  view -> {
                    checker.recordView(start, view);
                    return submitSuccessors(view, recipient);
                  });
        });
  }

  public long getConflictCount() {
    return conflictCount;
  }

  private CompletableFuture<Void> submitSuccessors(ChannelView head, Address recipient) {
    List<CompletableFuture<?>> verdicts = new ArrayList<>();
    SigningKey owner = context.keys().apply(head.channel());
    for (NodeId replica : NodeId.listReplicas(head.channel().zone())) {
      submitOnce(
          replica, context.signSuccessor(head, recipient, SigningKey.generate(loop.getRandom())));
      Submission submission = context.signSuccessor(head, recipient, owner);
      checker.recordSubmission(submission);
      submitOnce(replica, submission);
      verdicts.add(Futures.repeatUntilPresent(loop, () -> pollVerdict(submission)));
    }
    return CompletableFuture.allOf(verdicts.toArray(CompletableFuture<?>[]::new));
  }

  private void submitOnce(NodeId replica, Submission submission) {
    Futures.observe(
        loop,
        context.postTransfer(replica, submission, TIMEOUT),
        outcome -> checker.recordOutcome(submission, outcome),
        failure -> recordFailure(submission, failure));
  }

  private CompletableFuture<Optional<Outcome>> pollVerdict(Submission submission) {
    ZoneClient zone = context.network().getZone(submission.terms().sender().zone());
    return Futures.delay(loop, RETRY_DELAY)
        .thenCompose(_ -> zone.submit(submission, TIMEOUT))
        .thenApply(
            outcome -> {
              checker.recordOutcome(submission, outcome);
              conflictCount += outcome instanceof Outcome.Conflict ? 1 : 0;
              return Optional.of(outcome).filter(it -> !(it instanceof Outcome.Pending));
            })
        .exceptionally(
            failure -> {
              recordFailure(submission, Futures.unwrap(failure));
              return Optional.empty();
            });
  }

  private void recordFailure(Submission submission, Throwable failure) {
    if (failure instanceof ApiException api) {
      checker.recordOutcome(submission, new Outcome.Failed(api.getError()));
    }
    context.handleFailure("a double spend", failure);
  }
}
