package io.nereid.client.rpc;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Backports;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.UnconfirmedEvidenceException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Verifies evidence on worker threads. Evidence that fails may be signed by a key generation that
 * is not known yet, so it is checked again after the keys are read from a verified ledger head.
 * Owned by the event loop.
 */
public final class RefreshingVerifier {
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration GATEWAY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration CONFIRMATION_INTERVAL = Duration.ofMillis(500);
  private static final int MIN_ITEMS_PER_TASK = 32;

  private record InitialKeys(Genesis genesis, KeyRegistry registry) {}

  /** A service that opens a client for each of its users passes the same genesis each time. */
  private static volatile @Nullable InitialKeys lastInitialKeys;

  private final EventLoop loop;
  private final Genesis genesis;
  private final TopologyFollower topology;
  private final IntFunction<List<ServerGroup>> headSourcesOfZone;
  private final Map<Integer, CompletableFuture<Void>> refreshesByZone = new HashMap<>();
  private EvidenceVerifier verifier;
  private @Nullable LedgerHead latestHead;

  /** The first of a zone's head sources is the ledger. */
  RefreshingVerifier(
      EventLoop loop,
      Genesis genesis,
      TopologyFollower topology,
      IntFunction<List<ServerGroup>> headSourcesOfZone) {
    this.loop = loop;
    this.genesis = genesis;
    this.topology = topology;
    this.headSourcesOfZone = headSourcesOfZone;
    this.verifier = new EvidenceVerifier(getInitialKeys(genesis));
  }

  @SuppressWarnings(
      "ReferenceEquality") // Comparing the contents would cost as much as hashing them.
  private static KeyRegistry getInitialKeys(Genesis genesis) {
    InitialKeys cached = lastInitialKeys;
    if (cached == null || cached.genesis != genesis) {
      cached = new InitialKeys(genesis, KeyRegistry.fromGenesis(genesis));
      lastInitialKeys = cached;
    }
    return cached.registry;
  }

  /** Returns the thread-safe verifier for the keys that are known now. */
  public EvidenceVerifier getCurrent() {
    return verifier;
  }

  /** Returns the ledger block whose keys are known; 0 for the genesis keys. */
  public long getLedgerHeight() {
    return latestHead == null ? 0 : latestHead.getHeight();
  }

  /** Returns the latest ledger head that has been verified. */
  public Optional<LedgerHead> findHead() {
    return Optional.ofNullable(latestHead);
  }

  /** Verifies {@code head}, and adopts its keys unless a later head is known. */
  public void acceptHead(LedgerHead head) {
    head.verify(genesis);
    if (head.getHeight() > getLedgerHeight()) {
      latestHead = head;
      KeyRegistry registry = head.toRegistry();
      if (!registry.equals(verifier.getRegistry())) {
        verifier = new EvidenceVerifier(registry);
      }
    }
  }

  /** Returns {@code item}, which a server of {@code zone} sent, if {@code check} accepts it. */
  public <T> CompletableFuture<T> verify(
      int zone, T item, BiConsumer<EvidenceVerifier, T> check, Deadline deadline) {
    return verifyAll(zone, List.of(item), check, deadline).thenApply(unused -> item);
  }

  /** Like {@link #verify}, for many items in parallel. */
  public <T> CompletableFuture<Void> verifyAll(
      int zone, List<T> items, BiConsumer<EvidenceVerifier, T> check, Deadline deadline) {
    EvidenceVerifier used = verifier;
    return runChecks(items, check)
        .exceptionallyCompose(
            failure -> {
              if (used != verifier) {
                return verifyAll(zone, items, check, deadline);
              }
              return Futures.limitWait(loop, refreshKeys(zone), deadline.getRemaining())
                  .handle((unused, refreshFailure) -> refreshFailure == null)
                  .thenCompose(
                      isAnswered -> {
                        if (used != verifier) {
                          return verifyAll(zone, items, check, deadline);
                        }
                        // Without an answer about the keys, the evidence is not known to be forged.
                        return CompletableFuture.failedFuture(
                            isAnswered
                                ? failure
                                : new ApiException(
                                    ErrorCode.UNAVAILABLE,
                                    "no server sent the keys of zone %d in time: %s"
                                        .formatted(zone, Futures.describeFailure(failure))));
                      });
            });
  }

  /** Like {@link #verifyAll}, but returns the items that pass instead of failing for the others. */
  public <T> CompletableFuture<List<T>> selectValid(
      int zone, List<T> items, BiConsumer<EvidenceVerifier, T> check, Deadline deadline) {
    return verifyAll(zone, items, check, deadline)
        .thenApply(unused -> items)
        .exceptionallyCompose(
            failure -> {
              if (Futures.hasCode(failure, ErrorCode.UNAVAILABLE)) {
                return CompletableFuture.failedFuture(failure);
              }
              EvidenceVerifier current = verifier;
              CompletableFuture<List<T>> valid = new CompletableFuture<>();
              loop.compute(
                  () ->
                      items.stream()
                          .filter(item -> findFailure(current, List.of(item), check).isEmpty())
                          .toList(),
                  valid::complete);
              return valid;
            });
  }

  /**
   * Like {@link #verifyAll}, for what a server has just sent. While a zone's key is being replaced,
   * only a later ledger head can confirm that, so it waits, and fails with {@code UNAVAILABLE}.
   */
  <T> CompletableFuture<Void> verifyWhenConfirmed(
      int zone, List<T> items, BiConsumer<EvidenceVerifier, T> check, Deadline deadline) {
    return verifyAll(zone, items, check, deadline)
        .exceptionallyCompose(
            failure -> {
              if (!(Futures.unwrap(failure) instanceof UnconfirmedEvidenceException)) {
                return CompletableFuture.failedFuture(failure);
              }
              return deadline.isExpired()
                  ? CompletableFuture.failedFuture(
                      new ApiException(ErrorCode.UNAVAILABLE, Futures.describeFailure(failure)))
                  : Futures.delay(loop, deadline.clamp(CONFIRMATION_INTERVAL))
                      .thenCompose(unused -> verifyWhenConfirmed(zone, items, check, deadline));
            });
  }

  /**
   * Asks the ledger and the servers of {@code zone} for their ledger head. Completes once the keys
   * have changed, the ledger has answered, or every request has ended. Fails if nobody answered.
   * Concurrent calls share the requests.
   */
  public CompletableFuture<Void> refreshKeys(int zone) {
    CompletableFuture<Void> running = refreshesByZone.get(zone);
    if (running != null && !running.isDone()) {
      return running;
    }
    EvidenceVerifier initial = verifier;
    CompletableFuture<Void> refresh =
        readGatewayHead()
            .handle((unused, ignored) -> verifier != initial)
            .thenCompose(
                isChanged ->
                    isChanged ? CompletableFuture.completedFuture(null) : readAllHeads(zone));
    refreshesByZone.put(zone, refresh);
    return refresh;
  }

  /** A gateway falls back to a watchtower by itself, which saves downloading a head from each. */
  private CompletableFuture<Void> readGatewayHead() {
    return topology.getGateways().isEmpty()
        ? CompletableFuture.completedFuture(null)
        : topology
            .getHeadSources()
            .getJson("/v1/ledger/head", Map.of(), LedgerHead.class, GATEWAY_TIMEOUT)
            .thenAccept(this::acceptHead);
  }

  private CompletableFuture<Void> readAllHeads(int zone) {
    EvidenceVerifier initial = verifier;
    CompletableFuture<Void> refresh = new CompletableFuture<>();
    List<CompletableFuture<Void>> requests = new ArrayList<>();
    for (ServerGroup source : headSourcesOfZone.apply(zone)) {
      boolean isLedger = requests.isEmpty();
      // A gateway would otherwise answer with a watchtower's head, which may lack the newest key.
      Map<String, String> query = isLedger ? Map.of("consistency", "current") : Map.of();
      requests.add(
          source
              .getJson("/v1/ledger/head", query, LedgerHead.class, REFRESH_TIMEOUT)
              .thenAccept(
                  head -> {
                    acceptHead(head);
                    if (isLedger || verifier != initial) {
                      refresh.complete(null);
                    }
                  }));
    }
    Futures.observe(
        loop,
        Futures.joinAll(requests),
        unused -> refresh.complete(null),
        failure -> {
          if (requests.stream().allMatch(CompletableFuture::isCompletedExceptionally)) {
            refresh.completeExceptionally(failure);
          } else {
            refresh.complete(null);
          }
        });
    return refresh;
  }

  private <T> CompletableFuture<Void> runChecks(
      List<T> items, BiConsumer<EvidenceVerifier, T> check) {
    EvidenceVerifier current = verifier;
    int taskSize =
        Math.max(MIN_ITEMS_PER_TASK, Backports.ceilDiv(items.size(), loop.getWorkerCount()));
    CompletableFuture<?>[] tasks =
        new CompletableFuture<?>[Backports.ceilDiv(items.size(), taskSize)];
    for (int i = 0; i < tasks.length; i++) {
      List<T> slice = items.subList(i * taskSize, Math.min(items.size(), (i + 1) * taskSize));
      CompletableFuture<Void> task = new CompletableFuture<>();
      tasks[i] = task;
      loop.compute(
          () -> findFailure(current, slice, check),
          failure ->
              failure.ifPresentOrElse(task::completeExceptionally, () -> task.complete(null)));
    }
    return CompletableFuture.allOf(tasks);
  }

  private static <T> Optional<RuntimeException> findFailure(
      EvidenceVerifier verifier, List<T> items, BiConsumer<EvidenceVerifier, T> check) {
    try {
      verifier.verifyAll(items, check);
      return Optional.empty();
    } catch (VerificationException | MalformedException e) {
      return Optional.of(e);
    }
  }
}
