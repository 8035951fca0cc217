package io.nereid.testkit.bench;

import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.audit.AuditResult;
import io.nereid.protocol.audit.AuditVerifier;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;

/** Fetches and verifies the audit proof once a second. Owned by its own event loop. */
final class AuditPoller {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final NetworkClient network;
  private final EventLoop loop;
  private final Violations violations;
  private final AuditVerifier verifier;
  private final Histogram latency = Histograms.create();
  private final List<CompletableFuture<Void>> polls = new ArrayList<>();
  private Cancellable timer = () -> {};
  private long measurementStartTime;
  private int verifiedCount;
  private long maxAgeBlocks;
  private long maxAgeMillis;
  private String lastFailure = "";

  AuditPoller(NetworkClient network, Violations violations) {
    this.network = network;
    this.loop = network.getLoop();
    this.violations = violations;
    this.verifier = new AuditVerifier(network.getGenesis());
  }

  /** Polls from now on, and times the requests from {@code time}. May be called on any thread. */
  void start(long time) {
    loop.execute(
        () -> {
          measurementStartTime = time;
          timer = loop.scheduleRepeating(PERIOD, this::poll);
          poll();
        });
  }

  /** Completes after the last request. May be called on any thread. */
  CompletableFuture<BenchReport.Audit> stop() {
    return CompletableFuture.runAsync(() -> timer.cancel(), loop)
        .thenComposeAsync(
            _ -> CompletableFuture.allOf(polls.toArray(CompletableFuture<?>[]::new)), loop)
        .thenApplyAsync(_ -> summarize(), loop);
  }

  private BenchReport.Audit summarize() {
    if (latency.getTotalCount() == 0) {
      violations.add("no watchtower answered GET /v1/audit: " + lastFailure);
    }
    return new BenchReport.Audit(
        polls.size(), verifiedCount, Histograms.summarize(latency), maxAgeBlocks, maxAgeMillis);
  }

  private void poll() {
    long startTime = loop.nanoTime();
    CompletableFuture<Void> done = new CompletableFuture<>();
    int zone = polls.size() % network.getGenesis().zones().size();
    polls.add(done);
    Futures.observe(
        loop,
        network.getWatchtowers(zone).fetch(HttpRequest.ofGet("/v1/audit"), Bytes::new, TIMEOUT),
        body -> {
          if (startTime - measurementStartTime >= 0) {
            Histograms.recordNanos(latency, loop.nanoTime() - startTime);
          }
          verifyProof(body);
          done.complete(null);
        },
        failure -> {
          lastFailure = Futures.describeFailure(failure);
          done.complete(null);
        });
  }

  private void verifyProof(Bytes body) {
    long now = loop.currentTimeMillis();
    try {
      AuditResult result = verifier.verifyPartial(Json.decode(body.array(), AuditProof.class));
      verifiedCount += result.listUnprovedZones().isEmpty() ? 1 : 0;
      maxAgeBlocks = Math.max(maxAgeBlocks, result.ageBlocks());
      maxAgeMillis = Math.max(maxAgeMillis, now - result.time());
    } catch (VerificationException | MalformedException e) {
      violations.add("an audit proof is invalid: " + e.getMessage());
    }
  }
}
