package io.nereid.cluster.operator;

import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.ExpiringOrder;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.LedgerHttpClient;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.node.ClusterException;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReplicaStatus;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The operator's orders for one zone. Each can be repeated after a failure, and continues from the
 * ledger's state. Owned by the event loop.
 */
public final class ZoneOperator {
  /** Where the zone's replicas find their keys. */
  public interface KeyStore {
    /** Returns the key of {@code generation}, having created and durably stored it if absent. */
    PublicKey prepareKey(int generation);
  }

  /** Why a key is replaced, which decides what must hold before it is retired. */
  public enum KeyChange {
    /** The zone must come back at once: its replicas are ready, and no seal is near. */
    ROTATION,
    /** The replicas must be ready only if the zone still serves, since that would stop it. */
    REBUILD,
    /** The key may be stolen, so the replicas can follow later. */
    REVOCATION
  }

  /** A healthy zone answers a countdown within about 6 blocks. */
  private static final int ANSWER_TIMEOUT_BLOCKS = 10;

  private static final Duration INITIAL_ATTEMPT_TIMEOUT = Duration.ofSeconds(1);

  private final NetworkClient network;
  private final LedgerHttpClient ledger;
  private final SigningKey operatorKey;
  private final int zone;
  private final Consumer<String> progress;

  public ZoneOperator(
      NetworkClient network, SigningKey operatorKey, int zone, Consumer<String> progress) {
    this.network = network;
    this.ledger = network.getLedger();
    this.operatorKey = operatorKey;
    this.zone = network.requireZone(zone);
    this.progress = progress;
  }

  /** Fails if the topology lists the zone, and the ledger does not yet. */
  public CompletableFuture<ZoneAccount> readAccount(Duration timeout) {
    return readHead(Deadline.after(network.getLoop(), timeout))
        .thenApply(head -> requireAccount(head, zone));
  }

  static ZoneAccount requireAccount(LedgerHead head, int zone) {
    if (!head.hasZone(zone)) {
      throw new ClusterException(
          "zone %d is not registered on the ledger; run 'nereid operator register-zone' first"
              .formatted(zone));
    }
    return head.getZone(zone);
  }

  /**
   * Moves {@code amount} from {@code sourceKey}'s ledger account to the operator's, once per nonce.
   */
  public CompletableFuture<?> fundAccount(
      SigningKey sourceKey, long amount, Hash nonce, Duration timeout) {
    DepositOrder order = createFundingOrder(sourceKey, amount, nonce);
    return executeClaim(
        height -> order.signExpiring(sourceKey, height),
        Deadline.after(network.getLoop(), timeout));
  }

  /** Like {@link #fundAccount}, once for this zone's top-up with {@code nonce}. */
  public CompletableFuture<?> fundTopUp(
      SigningKey sourceKey, long amount, Hash nonce, Duration timeout) {
    return isTopUpFunded(sourceKey, amount, nonce, timeout)
        .thenCompose(
            isFunded ->
                isFunded
                    ? CompletableFuture.<Void>completedFuture(null)
                    : fundAccount(sourceKey, amount, deriveFundingNonce(nonce), timeout)
                        .thenRun(() -> {}));
  }

  /** Also finds an earlier release's funding, which had {@code nonce} itself. */
  public CompletableFuture<Boolean> isTopUpFunded(
      SigningKey sourceKey, long amount, Hash nonce, Duration timeout) {
    Deadline deadline = Deadline.after(network.getLoop(), timeout);
    return hasDeposit(createFundingOrder(sourceKey, amount, nonce), deadline)
        .thenCombine(
            hasDeposit(createFundingOrder(sourceKey, amount, deriveFundingNonce(nonce)), deadline),
            Boolean::logicalOr);
  }

  private CompletableFuture<Boolean> hasDeposit(DepositOrder order, Deadline deadline) {
    return callLedger(
            timeout -> ledger.findDeposit(order.computeId(), timeout),
            INITIAL_ATTEMPT_TIMEOUT,
            deadline)
        .thenApply(Optional::isPresent);
  }

  /** A deposit's id names no zone, unlike a top-up's. */
  private Hash deriveFundingNonce(Hash nonce) {
    return Domain.hashUntagged(out -> nonce.writeTo(out).writeInt(zone));
  }

  private DepositOrder createFundingOrder(SigningKey sourceKey, long amount, Hash nonce) {
    Address account = Address.ofLedgerAccount(operatorKey.getPublicKey());
    return new DepositOrder(
        network.getNetworkId(), sourceKey.getPublicKey(), account, amount, nonce);
  }

  /** Adds {@code amount} to the bond, once per {@code nonce}, from the operator's account. */
  public CompletableFuture<ZoneAccount> topUpBond(long amount, Hash nonce, Duration timeout) {
    Deadline deadline = Deadline.after(network.getLoop(), timeout);
    return executeOrder(new OperatorOrder.TopUpBond(amount, nonce), deadline);
  }

  /**
   * Registers this zone, which must be the ledger's next, with a bond from the operator's account.
   */
  public CompletableFuture<ZoneAccount> addZone(PublicKey key, long bond, Duration timeout) {
    return executeOrder(
        new OperatorOrder.AddZone(key, bond), Deadline.after(network.getLoop(), timeout));
  }

  /** Revokes the key of {@code watchtower} for this zone. */
  public CompletableFuture<?> declareLost(NodeId watchtower, Duration timeout) {
    Deadline deadline = Deadline.after(network.getLoop(), timeout);
    int slot = network.getTopology().getWatchtowers(zone).indexOf(watchtower);
    return ledger
        .getHead(timeout)
        .thenApply(head -> head.getDisputes(zone).slots().get(slot).generation())
        .thenCompose(it -> executeOrder(new OperatorOrder.DeclareSlotLost(slot, it), deadline));
  }

  /** Checks, then performs, a {@link KeyChange#REVOCATION}. */
  public CompletableFuture<ZoneAccount> replaceKey(
      KeyStore keys, @Nullable NodeId lostWatchtower, Duration timeout) {
    return changeKey(KeyChange.REVOCATION, keys, lostWatchtower, timeout);
  }

  /** Checks, then performs, a {@link KeyChange#ROTATION}. */
  public CompletableFuture<ZoneAccount> rotateKey(
      KeyStore keys, @Nullable NodeId lostWatchtower, Duration timeout) {
    return changeKey(KeyChange.ROTATION, keys, lostWatchtower, timeout);
  }

  /**
   * Replaces the zone's key at the highest block that its watchtowers hold. Replicas that have the
   * new key then rebuild themselves from the watchtowers, and those that lack it are fenced.
   *
   * @param lostWatchtower a watchtower whose disk is gone for good, and whose head is not awaited
   * @return the account after the registration
   */
  public CompletableFuture<ZoneAccount> changeKey(
      KeyChange change, KeyStore keys, @Nullable NodeId lostWatchtower, Duration timeout) {
    Deadline deadline = Deadline.after(network.getLoop(), timeout);
    CutSelector selector = new CutSelector(network, zone, lostWatchtower);
    return checkPreconditions(change, keys::prepareKey, selector, deadline)
        .thenCompose(
            generation ->
                retireKey(generation, deadline)
                    .thenCompose(_ -> selector.selectCut(generation, deadline))
                    .thenCompose(
                        cut ->
                            registerKey(
                                generation + 1, keys.prepareKey(generation + 1), cut, deadline)));
  }

  /**
   * Fails where {@link #changeKey} would refuse, and changes nothing.
   *
   * @param findKey returns the prepared key of a generation, or null to leave key files unchecked
   */
  public CompletableFuture<?> checkKeyChange(
      KeyChange change,
      IntFunction<@Nullable PublicKey> findKey,
      @Nullable NodeId lostWatchtower,
      Duration timeout) {
    CutSelector selector = new CutSelector(network, zone, lostWatchtower);
    return checkPreconditions(
        change, findKey, selector, Deadline.after(network.getLoop(), timeout));
  }

  /**
   * A retirement stops the zone and starts its seal countdown, so everything after it is checked
   * before it. Returns the generation to retire.
   */
  private CompletableFuture<Integer> checkPreconditions(
      KeyChange change,
      IntFunction<@Nullable PublicKey> findKey,
      CutSelector selector,
      Deadline deadline) {
    CompletableFuture<LedgerHead> current =
        change == KeyChange.ROTATION ? waitUntilRotatable(deadline) : readHead(deadline);
    return current.thenCompose(
        head -> {
          ZoneAccount account = head.getZone(zone);
          if (account.isSealed()) {
            throw new ClusterException(
                "zone %d was sealed at ledger block %d, so its users must exit"
                    .formatted(zone, account.sealedAt()));
          }
          PublicKey nextKey = findKey.apply(account.getGeneration() + 1);
          return NodeProbes.fetchStatuses(network, NodeId.listReplicas(zone), ReplicaStatus.class)
              .thenCompose(
                  statuses -> {
                    List<ReplicaStatus> replicas =
                        statuses.values().stream()
                            .filter(status -> status.generation() == account.getGeneration())
                            .toList();
                    long releasedHeight =
                        replicas.stream()
                            .mapToLong(ReplicaStatus::releasedHeight)
                            .reduce(account.booksHeight(), Math::max);
                    CompletableFuture<?> replicaChecks =
                        needsReadyReplicas(change, account, replicas)
                            ? new ReplicaChecks(network, zone, head, nextKey).requireReady(deadline)
                            : CompletableFuture.completedFuture(true);
                    return replicaChecks.thenCompose(
                        _ -> selector.checkFeasible(head, releasedHeight, deadline));
                  })
              .thenApply(_ -> account.getGeneration());
        });
  }

  /** Once the key is retired the zone has stopped, and only a registration ends the countdown. */
  private static boolean needsReadyReplicas(
      KeyChange change, ZoneAccount account, List<ReplicaStatus> replicas) {
    return !account.isKeyRetired()
        && switch (change) {
          case ROTATION -> true;
          case REBUILD -> replicas.stream().anyMatch(ReplicaStatus::leader);
          case REVOCATION -> false;
        };
  }

  /**
   * The zone cannot answer a seal countdown until it has rebuilt, so a rotation needs three
   * quarters of the challenge window to remain.
   */
  private CompletableFuture<LedgerHead> waitUntilRotatable(Deadline deadline) {
    Duration answerTimeout =
        Duration.ofMillis(
            (long) ANSWER_TIMEOUT_BLOCKS * network.getGenesis().blockIntervalMillis());
    return ledger
        .pollUntilFound(
            remaining ->
                ledger.getHead(remaining).thenApply(it -> Optional.of(it).filter(this::canRotate)),
            Deadline.after(network.getLoop(), deadline.clamp(answerTimeout)))
        .thenCompose(_ -> ledger.getHead(deadline.getRemaining()))
        .thenApply(
            head -> {
              if (!canRotate(head)) {
                throw new ClusterException(
                    ("zone %d is sealed at ledger block %d unless it answers first, and the ledger is at"
                            + " block %d. A rotation would stop it, so no key was retired. Repeat the"
                            + " command once it has answered; if it cannot, use 'operator rebuild'.")
                        .formatted(zone, computeSealHeight(head), head.getHeight()));
              }
              return head;
            });
  }

  /** Completes once a replica leads the zone with the key of {@code generation} or a later one. */
  public CompletableFuture<ReplicaStatus> waitForLeader(int generation, Duration timeout) {
    Deadline deadline = Deadline.after(network.getLoop(), timeout);
    return ledger
        .pollUntilFound(_ -> findLeader(generation), deadline)
        .thenApply(
            leader ->
                leader.orElseThrow(
                    () ->
                        new ClusterException(
                            ("the key of generation %d is registered, but zone %d has no leader yet;"
                                    + " all three replicas must run and hold that key")
                                .formatted(generation, zone))));
  }

  /** Once the key is retired, only finishing the rotation stops the countdown. */
  private boolean canRotate(LedgerHead head) {
    ZoneAccount account = head.getZone(zone);
    return account.unacknowledgedSince() == 0
        || account.isKeyRetired()
        || head.getHeight() - account.unacknowledgedSince()
            <= network.getGenesis().challengeWindow() / 4;
  }

  private long computeSealHeight(LedgerHead head) {
    return head.getZone(zone).unacknowledgedSince() + network.getGenesis().challengeWindow();
  }

  private CompletableFuture<Optional<ReplicaStatus>> findLeader(int generation) {
    return NodeProbes.fetchStatuses(network, NodeId.listReplicas(zone), ReplicaStatus.class)
        .thenApply(
            statuses ->
                statuses.values().stream()
                    .filter(status -> status.leader() && status.generation() >= generation)
                    .findFirst());
  }

  private CompletableFuture<ZoneAccount> retireKey(int generation, Deadline deadline) {
    progress.accept("Retiring the key of generation " + generation);
    return executeOrder(new OperatorOrder.RetireKey(generation), deadline);
  }

  private CompletableFuture<ZoneAccount> registerKey(
      int generation, PublicKey key, WatchtowerStatus.Zone cut, Deadline deadline) {
    progress.accept(
        "Registering the key of generation " + generation + " after block " + cut.storedHeight());
    return executeOrder(
        new OperatorOrder.RegisterKey(generation, key, cut.storedHeight(), cut.storedHash()),
        deadline);
  }

  private CompletableFuture<ZoneAccount> executeOrder(
      OperatorOrder.Action action, Deadline deadline) {
    OperatorOrder order = new OperatorOrder(network.getNetworkId(), zone, action);
    return executeClaim(height -> order.signExpiring(operatorKey, height), deadline)
        .thenCompose(_ -> readAccount(deadline.getRemaining()));
  }

  /** Submits an order until the ledger reflects it, since the ledger's queue is not durable. */
  private CompletableFuture<Void> executeClaim(
      LongFunction<Claim.Expiring> signer, Deadline deadline) {
    ExpiringOrder order = new ExpiringOrder(ledger, signer);
    return ledger
        .pollUntilFound(
            _ ->
                callLedger(order::submit, INITIAL_ATTEMPT_TIMEOUT, deadline)
                    .thenApply(result -> Optional.of(result).filter(ClaimResult.DONE::equals)),
            deadline)
        .thenAccept(
            done -> {
              if (done.isEmpty()) {
                throw new ClusterException(
                    "the ledger has not confirmed the order for zone "
                        + zone
                        + "; it may still take effect, and repeating it is safe");
              }
            });
  }

  private CompletableFuture<LedgerHead> readHead(Deadline deadline) {
    return callLedger(ledger::getHead, INITIAL_ATTEMPT_TIMEOUT, deadline);
  }

  /**
   * A ledger that loses power resets no connection, and the SDK waits 5 s for a silent one. The
   * zone is stopped meanwhile, so this repeats {@code call} sooner, with a timeout that doubles.
   */
  private <T> CompletableFuture<T> callLedger(
      Function<Duration, CompletableFuture<T>> call, Duration attemptTimeout, Deadline deadline) {
    return call.apply(deadline.clamp(attemptTimeout))
        .exceptionallyCompose(
            failure ->
                Futures.hasCode(failure, ErrorCode.UNAVAILABLE) && !deadline.isExpired()
                    ? callLedger(call, attemptTimeout.multipliedBy(2), deadline)
                    : CompletableFuture.failedFuture(failure));
  }
}
