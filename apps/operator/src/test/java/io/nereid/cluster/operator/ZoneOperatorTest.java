package io.nereid.cluster.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.harness.SimulatedCluster;
import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.audit.AuditResult;
import io.nereid.protocol.audit.AuditVerifier;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.health.HealthProbe;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator's procedures on a simulated network. */
class ZoneOperatorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final long DEPOSIT = 10_000;

  private final Simulation simulation = new Simulation(3);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(2));
  private final Host host = cluster.getClientHost();
  private final NetworkClient network =
      new NetworkClient(
          host.getLoop(), host.getHttpClient(), cluster.getGenesis(), cluster.getTopology());
  private final ZoneOperator operator =
      new ZoneOperator(network, cluster.getOperatorKey(), 0, _ -> {});
  private final Map<Integer, SigningKey> keys = new HashMap<>();
  private final AsyncWallet alice = createWallet("alice", 0);
  private final AsyncWallet carol = createWallet("carol", 1);
  private int paymentCount;

  @BeforeEach
  void fundAndPay() {
    cluster.deposit(alice.getAddress(), DEPOSIT);
    assertThat(cluster.await(startPayment()).status()).isEqualTo(PaymentResult.Status.FINAL);
  }

  @Test
  void retiresNoKeyWhileAWatchtowerHasLostTheLedger() {
    Host watchtower = cluster.listWatchtowers(0).getLast();
    simulation
        .getNetwork()
        .partition(List.of(watchtower), List.of(simulation.getHost(NodeId.LEDGER)));
    simulation.runFor(Duration.ofSeconds(1));

    assertThatThrownBy(() -> replaceKey(null))
        .hasMessageContaining(watchtower.getNodeId() + " has not seen ledger block");
    assertZoneServes(0);
  }

  @Test
  void repeatsARequestThatTheLedgerLostWithItsPower() {
    Host ledger = simulation.getHost(NodeId.LEDGER);
    ledger.pause();
    CompletableFuture<ZoneAccount> account = operator.readAccount(Duration.ofSeconds(2));
    simulation.runFor(Duration.ofMillis(100));
    ledger.losePower();
    ledger.start();

    assertThat(cluster.await(account).isSealed()).isFalse();
  }

  @Test
  void rotationLateInASealCountdownWaitsForTheZonesAnswer() {
    pauseZoneDuringCountdown(cluster.getGenesis().challengeWindow() - 8);
    ZoneOperator pausingOperator =
        new ZoneOperator(
            network,
            cluster.getOperatorKey(),
            0,
            _ -> cluster.listReplicas(0).forEach(Host::pause));
    // The replicas run and pass their checks, so only the countdown can delay the retirement.
    simulation
        .getNetwork()
        .dropMessages(
            sent ->
                sent.decode(LedgerTopics.REQUESTS).orElse(null)
                    instanceof LedgerTopics.SubmitClaims);
    cluster.listReplicas(0).forEach(Host::resume);
    CompletableFuture<ZoneAccount> rotation =
        pausingOperator.rotateKey(this::prepareKey, null, TIMEOUT);
    runBlocks(3);
    ZoneAccount waiting = cluster.await(operator.readAccount(TIMEOUT));
    assertThat(waiting.unacknowledgedSince()).isPositive();
    assertThat(waiting.isKeyRetired()).isFalse();
    simulation.getNetwork().dropMessages(_ -> false);
    cluster.await(rotation);

    // The replicas pause at the retirement, so the rebuild outlasts the rest of the countdown.
    runBlocks(10);
    assertThat(cluster.await(operator.readAccount(TIMEOUT)).isSealed()).isFalse();
    cluster.listReplicas(0).forEach(Host::resume);
    assertZoneServes(1);
  }

  @Test
  void rotationIsRefusedWhileTheCountdownGoesOnButARebuildIsNot() {
    pauseZoneDuringCountdown(cluster.getGenesis().challengeWindow() / 2);
    assertThatThrownBy(() -> cluster.await(operator.rotateKey(this::prepareKey, null, TIMEOUT)))
        .hasMessageContainingAll("is sealed at ledger block", "no key was retired");
    assertThat(cluster.await(operator.readAccount(TIMEOUT)).keys().getLast().retired()).isFalse();

    replaceKey(null);
    cluster.listReplicas(0).forEach(Host::resume);
    assertZoneServes(1);
  }

  @Test
  void interruptedRotationResumesLateInItsOwnCountdown() {
    cluster.submitClaim(
        new OperatorOrder(network.getNetworkId(), 0, new OperatorOrder.RetireKey(0))
            .sign(cluster.getOperatorKey()));
    runBlocks(cluster.getGenesis().challengeWindow() / 2);
    cluster.await(operator.rotateKey(this::prepareKey, null, TIMEOUT));
    assertZoneServes(1);
  }

  @Test
  void workingZoneKeepsItsKeyWhileAReplicaIsDown() {
    cluster.listReplicas(0).getLast().crash();
    cluster.waitForLeader(0);
    runBlocks(4);
    for (var change : List.of(ZoneOperator.KeyChange.ROTATION, ZoneOperator.KeyChange.REBUILD)) {
      assertThatThrownBy(
              () -> cluster.await(operator.changeKey(change, this::prepareKey, null, TIMEOUT)))
          .hasMessageContainingAll("zone-0-2 does not answer", "No key was retired");
    }
    assertZoneServes(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workingZoneKeepsItsKeyWhileAReplicaIsCutOffFromItsPeers(boolean hasRestarted) {
    List<Host> replicas = cluster.listReplicas(0);
    simulation.getNetwork().partition(replicas.subList(2, 3), replicas.subList(0, 2));
    if (hasRestarted) {
      replicas.getLast().restart();
    }
    runBlocks(8);

    for (var change : List.of(ZoneOperator.KeyChange.ROTATION, ZoneOperator.KeyChange.REBUILD)) {
      assertThatThrownBy(
              () -> cluster.await(operator.changeKey(change, this::prepareKey, null, TIMEOUT)))
          .hasMessageContainingAll("zone-0-2", "No key was retired");
    }
    assertZoneServes(0);
  }

  @Test
  void workingZoneKeepsItsKeyWhileItsFollowersAreCutOffFromEachOther() {
    List<Host> followers = new ArrayList<>(cluster.listReplicas(0));
    followers.remove(simulation.getHost(cluster.waitForLeader(0)));
    simulation.getNetwork().partition(followers.subList(0, 1), followers.subList(1, 2));
    runBlocks(12);

    assertThatThrownBy(() -> cluster.await(operator.rotateKey(this::prepareKey, null, TIMEOUT)))
        .hasMessageContainingAll("hears 1 of its 2 peers", "No key was retired");
    assertZoneServes(0);
  }

  @ParameterizedTest
  @CsvSource({"ledger, false", "ledger, true", "peers, false", "all, false", "all, true"})
  void keyChangeEndsWithoutAWatchtowerThatIsCutOffAtTheRetirement(
      String lostRoute, boolean isRepeated) {
    List<Host> watchtowers = cluster.listWatchtowers(0);
    List<Host> cutOff = watchtowers.subList(2, 3);
    List<Host> ledger = List.of(simulation.getHost(NodeId.LEDGER));
    Runnable injectFault =
        () -> {
          switch (lostRoute) {
            case "ledger" -> simulation.getNetwork().partition(cutOff, ledger);
            case "peers" -> {
              // It alone receives the last blocks, so its head is the highest.
              List<Host> others = new ArrayList<>(cluster.listReplicas(0));
              others.addAll(cutOff);
              simulation.getNetwork().partition(watchtowers.subList(0, 2), others);
            }
            default -> cutOff.forEach(Host::crash);
          }
        };
    ZoneOperator faultyOperator =
        new ZoneOperator(
            network,
            cluster.getOperatorKey(),
            0,
            step -> {
              if (step.startsWith("Retiring") && !isRepeated) {
                injectFault.run();
              }
            });
    if (isRepeated) {
      injectFault.run();
      cluster.submitClaim(
          new OperatorOrder(network.getNetworkId(), 0, new OperatorOrder.RetireKey(0))
              .sign(cluster.getOperatorKey()));
    }

    cluster.await(faultyOperator.rotateKey(this::prepareKey, null, TIMEOUT));

    if (lostRoute.equals("peers")) {
      simulation.getNetwork().heal();
      simulation.getNetwork().partition(cutOff, watchtowers.subList(0, 2));
    }
    assertZoneServes(1);
  }

  @Test
  void rotationIsRefusedUntilTheReplicasHoldTheNextKey() {
    PublicKey withheld = SigningKey.generate(simulation.getRandom()).getPublicKey();
    assertThatThrownBy(() -> cluster.await(operator.rotateKey(_ -> withheld, null, TIMEOUT)))
        .hasMessageContaining("zone-0-0 cannot read the prepared signing-1.key");
    assertZoneServes(0);
  }

  @Test
  void retiresNoKeyWhileTheWatchtowersLackReleasedBlocks() {
    List<Host> watchtowers = cluster.listWatchtowers(0);
    var backups = watchtowers.stream().map(it -> it.getDrive().copyImage()).toList();
    cluster.await(startPayment());
    runBlocks(8);
    simulation.getNetwork().partition(cluster.listReplicas(0), watchtowers);
    for (int index = 0; index < watchtowers.size(); index++) {
      watchtowers.get(index).losePower();
      watchtowers.get(index).getDrive().restoreImage(backups.get(index));
    }
    watchtowers.forEach(Host::start);
    runBlocks(4);

    assertThatThrownBy(() -> replaceKey(null)).hasMessageContaining("the cut of zone 0");
    assertThat(cluster.await(operator.readAccount(TIMEOUT)).isKeyRetired()).isFalse();
    simulation.getNetwork().heal();
    runBlocks(20);
    assertZoneServes(0);
  }

  @Test
  void newStorePaysWhileAnUnrelatedZoneIsPaused() {
    Payment payment = new Payment(createWallet("dave", 1).getAddress(), 1, "first");
    cluster.listReplicas(0).forEach(Host::pause);
    assertThat(cluster.await(carol.pay(payment, Duration.ofSeconds(5))).status())
        .isEqualTo(PaymentResult.Status.FINAL);
  }

  /** Starts a countdown by a close request, which the paused zone leaves for {@code blockCount}. */
  private void pauseZoneDuringCountdown(int blockCount) {
    // A channel's first payment searches every zone, which would wait for the paused one.
    cluster.await(startPayment());
    Payment first = new Payment(alice.getAddress(), 1, "first");
    assertThat(cluster.await(carol.pay(first, TIMEOUT)).status())
        .isEqualTo(PaymentResult.Status.FINAL);
    paymentCount--;
    cluster.listReplicas(0).forEach(Host::pause);
    Payment refund = new Payment(alice.getAddress(), 1, "refund");
    PaymentResult pending = cluster.await(carol.pay(refund, Duration.ofSeconds(3)));
    assertThat(pending.status()).isEqualTo(PaymentResult.Status.PENDING);
    paymentCount--;
    cluster.submitClaim(new Claim.Close(pending.debit()));
    runBlocks(blockCount);
  }

  private void runBlocks(long blockCount) {
    simulation.runFor(Duration.ofMillis(blockCount * cluster.getGenesis().blockIntervalMillis()));
  }

  @Test
  void rebuildsAZoneThatLostEveryDisk() {
    Receipt oldReceipt = cluster.await(startPayment()).toReceipt().orElseThrow();
    for (Host replica : cluster.listReplicas(0)) {
      replica.losePower();
      replica.getDrive().wipe();
    }
    simulation.runFor(Duration.ofSeconds(3));
    long outageEpoch = cluster.await(new AuditClient(network).fetchNext(TIMEOUT)).epoch();

    assertThat(replaceKey(null).getGeneration()).isEqualTo(1);
    cluster.listReplicas(0).forEach(Host::start);

    assertZoneServes(1);
    cluster.await(network.verifyReceipt(oldReceipt, TIMEOUT));
    AuditResult duringOutage =
        new AuditVerifier(cluster.getGenesis())
            .verifyEpoch(
                cluster.await(new AuditClient(network).fetchEpoch(outageEpoch, TIMEOUT)),
                outageEpoch);
    assertThat(duringOutage.zonesWithoutCheckpoint()).isEmpty();
  }

  @Test
  void rotatesTheKeyTwiceWhilePaymentsAreInFlight() {
    List<CompletableFuture<PaymentResult>> payments = new ArrayList<>();
    Cancellable load =
        host.getLoop().scheduleRepeating(Duration.ofMillis(25), () -> payments.add(startPayment()));
    for (int generation = 1; generation <= 2; generation++) {
      replaceKey(null);
      cluster.await(operator.waitForLeader(generation, TIMEOUT));
    }
    load.cancel();

    List<PaymentResult.Status> statuses =
        payments.stream().map(cluster::await).map(PaymentResult::status).toList();
    assertThat(statuses).isSubsetOf(PaymentResult.Status.FINAL, PaymentResult.Status.ABANDONED);
    paymentCount -= Collections.frequency(statuses, PaymentResult.Status.ABANDONED);
    assertZoneServes(2);
  }

  @Test
  void fencesOldReplicasThatWereOnlyCutOff() {
    List<Host> others = new ArrayList<>(List.of(simulation.getHost(NodeId.LEDGER)));
    others.addAll(cluster.listReplicas(1));
    simulation.getNetwork().partition(cluster.listReplicas(0), others);
    SigningKey withheld = SigningKey.generate(simulation.getRandom());
    long cutHeight =
        cluster
            .await(operator.replaceKey(_ -> withheld.getPublicKey(), null, TIMEOUT))
            .keys()
            .getLast()
            .cutHeight();

    // The old leader reaches its watchtowers, and has not heard of the new key.
    Payment sameZone = new Payment(createWallet("bob", 0).getAddress(), 5, "fenced");
    assertThat(cluster.await(alice.pay(sameZone, Duration.ofSeconds(5))).status())
        .isEqualTo(PaymentResult.Status.UNKNOWN);
    assertThatThrownBy(() -> cluster.await(alice.getBalance(Duration.ofSeconds(3))))
        .hasMessageContaining("did not answer");
    for (NodeId watchtower : cluster.getTopology().getWatchtowers(0)) {
      assertThat(readReport(watchtower).storedHeight()).isEqualTo(cutHeight);
    }
  }

  @Test
  void awaitsEveryWatchtowerUnlessOneIsNamedAsLost() {
    cluster.listWatchtowers(0).getFirst().crash();
    cluster.await(startPayment());

    assertThatThrownBy(() -> replaceKey(null)).hasMessageContaining("watchtower-0 does not answer");
    assertThat(cluster.await(operator.readAccount(TIMEOUT)).keys().getLast().retired()).isFalse();
    assertThatThrownBy(() -> replaceKey(NodeId.ofWatchtower(7)))
        .hasMessageContaining("watchtower-7, expected one of");

    replaceKey(NodeId.ofWatchtower(0));
    assertZoneServes(1);
  }

  @Test
  void rebuildsOnceALostWatchtowerIsReplaced() {
    List<Host> watchtowers = cluster.listWatchtowers(0);
    cluster.listReplicas(0).forEach(Host::losePower);
    watchtowers.getFirst().crash();
    watchtowers.getFirst().getDrive().wipe();
    watchtowers.getLast().restart();

    // The restarted watchtower may have an old disk, and cannot tell without both peers.
    assertThatThrownBy(() -> replaceKey(NodeId.ofWatchtower(0)))
        .hasMessageContaining("watchtower-2 is in state RECOVERING")
        .hasMessageContaining("Replace watchtower-0");
    watchtowers.getFirst().start();
    replaceKey(null);
    cluster.listReplicas(0).forEach(Host::start);
    assertZoneServes(1);
  }

  @Test
  void cutSurvivesTheLossOfTheWatchtowerWithTheHighestHead() {
    List<Host> watchtowers = cluster.listWatchtowers(0);
    Host highest = watchtowers.getFirst();
    List<Host> others = new ArrayList<>(cluster.listReplicas(0));
    others.add(highest);
    simulation.getNetwork().partition(watchtowers.subList(1, 3), others);
    CompletableFuture<PaymentResult> payment = startPayment();
    simulation.runFor(Duration.ofMillis(500));
    assertThat(readReport(highest.getNodeId()).storedHeight())
        .isGreaterThan(readReport(watchtowers.getLast().getNodeId()).storedHeight());

    host.getLoop().schedule(Duration.ofSeconds(3), simulation.getNetwork()::heal);
    replaceKey(null);
    highest.losePower();
    highest.getDrive().wipe();

    assertThat(cluster.await(payment).status()).isEqualTo(PaymentResult.Status.FINAL);
    assertZoneServes(1);
  }

  @Test
  void rebuildsFromAnUnreleasedCutWithOneWatchtowerLostAndOneRestarted() {
    List<Host> watchtowers = cluster.listWatchtowers(0);
    Host restarted = watchtowers.get(1);
    Host lost = watchtowers.getLast();
    lost.losePower();
    List<Host> others = new ArrayList<>(cluster.listReplicas(0));
    others.add(watchtowers.getFirst());
    simulation.getNetwork().partition(List.of(restarted), others);
    CompletableFuture<PaymentResult> payment = startPayment();
    simulation.runFor(Duration.ofMillis(500));

    // The second copy is made while the key is retired, so the blocks stay unreleased.
    host.getLoop().schedule(Duration.ofSeconds(3), simulation.getNetwork()::heal);
    List<String> steps = new ArrayList<>();
    CompletableFuture<ZoneAccount> replacement =
        new ZoneOperator(network, cluster.getOperatorKey(), 0, steps::add)
            .replaceKey(this::prepareKey, lost.getNodeId(), TIMEOUT);
    assertThat(
            simulation.tryRunUntil(
                () -> steps.stream().anyMatch(step -> step.startsWith("Registering")), TIMEOUT))
        .isTrue();
    restarted.restart();
    WatchtowerStatus.Zone report = readReport(watchtowers.getFirst().getNodeId());
    assertThat(cluster.await(replacement).keys().getLast().cutHeight())
        .isGreaterThan(report.releasedHeight());

    // The restarted watchtower cannot tell that its disk is current, so it is no witness yet.
    assertThat(simulation.tryRunUntil(payment::isDone, Duration.ofSeconds(3))).isFalse();
    lost.getDrive().wipe();
    lost.start();

    assertThat(cluster.await(payment).status()).isEqualTo(PaymentResult.Status.FINAL);
    assertZoneServes(1);
  }

  @Test
  void resumesAfterTheRetirement() {
    cluster.submitClaim(
        new OperatorOrder(network.getNetworkId(), 0, new OperatorOrder.RetireKey(0))
            .sign(cluster.getOperatorKey()));
    cluster.listWatchtowers(0).getFirst().restart();

    assertThat(replaceKey(null).getGeneration()).isEqualTo(1);
    assertZoneServes(1);
  }

  @Test
  void provesEquivocationAndRebuildsOnTheHonestChain() {
    // One watchtower gets a long fork, while the other two release an honest payment.
    NodeId forkedWatchtower = cluster.getTopology().getWatchtowers(0).getFirst();
    NodeId leader = cluster.waitForLeader(0);
    NodeId attacker = NodeId.ofReplica(0, (leader.index() + 1) % 3);
    List<Host> honest = new ArrayList<>(cluster.listWatchtowers(0).subList(1, 3));
    honest.add(simulation.getHost(leader));
    simulation.getNetwork().partition(List.of(simulation.getHost(forkedWatchtower)), honest);
    simulation.runFor(Duration.ofMillis(50));
    List<SignedBlock> fork = signFork(readReport(forkedWatchtower), 200);
    fork.forEach(block -> sendBlock(attacker, forkedWatchtower, block));
    cluster.await(startPayment());
    assertThat(readReport(forkedWatchtower).storedHeight())
        .isEqualTo(fork.getLast().header().height());

    sendBlock(attacker, cluster.getTopology().getWatchtowers(0).getLast(), fork.getFirst());
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(cluster.await(operator.readAccount(TIMEOUT)).keys().getLast().retired()).isTrue();

    assertThat(replaceKey(null).keys().getLast().cutHeight())
        .isLessThan(fork.getLast().header().height());
    simulation.getNetwork().heal();
    assertZoneServes(1);
    assertThat(readReport(forkedWatchtower).releasedHeight())
        .isGreaterThan(fork.getFirst().header().height());
  }

  @Test
  void repeatsNoFundingOfATopUpThatAnEarlierReleaseBegan() {
    SigningKey source = cluster.getTreasuryKey();
    cluster.await(operator.fundAccount(source, 700, Hash.ZERO, TIMEOUT));
    long balance = readLedgerBalance(source);

    cluster.await(operator.fundTopUp(source, 700, Hash.ZERO, TIMEOUT));

    assertThat(readLedgerBalance(source)).isEqualTo(balance);
  }

  @Test
  void oneNonceFundsEachZonesTopUpOnce() {
    SigningKey source = cluster.getTreasuryKey();
    long sourceBalance = readLedgerBalance(source);
    long operatorBalance = readLedgerBalance(cluster.getOperatorKey());

    for (int zone : List.of(0, 1, 0, 1)) {
      ZoneOperator orders = new ZoneOperator(network, cluster.getOperatorKey(), zone, _ -> {});
      cluster.await(orders.fundTopUp(source, 700, Hash.ZERO, TIMEOUT));
      assertThat(cluster.await(orders.topUpBond(700, Hash.ZERO, TIMEOUT)).bond())
          .isEqualTo(Int128.of(cluster.getGenesis().zones().get(zone).bond() + 700));
    }

    assertThat(readLedgerBalance(source)).isEqualTo(sourceBalance - 1_400);
    assertThat(readLedgerBalance(cluster.getOperatorKey())).isEqualTo(operatorBalance);
  }

  private long readLedgerBalance(SigningKey key) {
    return cluster.await(network.getLedger().getAccount(key.getPublicKey(), TIMEOUT)).balance();
  }

  @Test
  void topsUpABondOncePerNonce() {
    Int128 initial = cluster.await(operator.readAccount(TIMEOUT)).bond();
    Hash nonce = Hash.generate(simulation.getRandom());
    for (int run = 0; run < 2; run++) {
      assertThat(cluster.await(operator.topUpBond(700, nonce, TIMEOUT)).bond())
          .isEqualTo(initial.add(700));
    }
    ZoneOperator unauthorizedOperator =
        new ZoneOperator(network, cluster.getTreasuryKey(), 0, _ -> {});
    assertThatThrownBy(() -> cluster.await(unauthorizedOperator.topUpBond(1, nonce, TIMEOUT)))
        .hasMessageContaining("signature is not valid");
  }

  @Test
  void listsThePeersThatAReplacementWouldLack() {
    NodeId replica = NodeId.ofReplica(0, 0);
    NodeId watchtower = NodeId.ofWatchtower(0);
    simulation.getHost(replica).crash();
    simulation.getHost(watchtower).crash();

    assertThat(listUnreadyPeers(replica)).isEmpty();
    assertThat(listUnreadyPeers(watchtower)).isEmpty();
    assertThat(listUnreadyPeers(NodeId.ofReplica(0, 1))).containsExactly(replica);
    assertThat(listUnreadyPeers(NodeId.ofWatchtower(2))).containsExactly(watchtower);
  }

  private List<NodeId> listUnreadyPeers(NodeId node) {
    HealthProbe probe =
        new HealthProbe(
            host.getLoop(),
            host.getHttpClient(),
            cluster.getGenesis(),
            cluster.getTopology(),
            TIMEOUT);
    return NodeReplacement.listUnreadyPeers(
        cluster.getTopology(), cluster.await(probe.assessNetwork()), node.toString());
  }

  /** Checks that the zone kept every payment, makes new ones, and passes the audit. */
  private void assertZoneServes(int generation) {
    assertThat(cluster.await(operator.waitForLeader(generation, TIMEOUT)).generation())
        .isEqualTo(generation);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.await(startPayment()).status()).isEqualTo(PaymentResult.Status.FINAL);
    assertThat(cluster.await(alice.getBalance(TIMEOUT)).balance())
        .isEqualTo(DEPOSIT - paymentCount);
    assertThat(cluster.await(carol.getBalance(TIMEOUT)).balance()).isEqualTo(paymentCount);
    assertThat(verifyProof(new AuditClient(network).fetchNext(TIMEOUT)).liabilities().titles())
        .isEqualTo(Int128.of(DEPOSIT));
    assertThat(cluster.await(operator.readAccount(TIMEOUT)).unacknowledgedSince()).isZero();
  }

  private AuditResult verifyProof(CompletableFuture<AuditProof> proof) {
    return new AuditVerifier(cluster.getGenesis()).verify(cluster.await(proof));
  }

  private ZoneAccount replaceKey(NodeId lostWatchtower) {
    return cluster.await(operator.replaceKey(this::prepareKey, lostWatchtower, TIMEOUT));
  }

  private PublicKey prepareKey(int generation) {
    SigningKey key =
        keys.computeIfAbsent(generation, _ -> SigningKey.generate(simulation.getRandom()));
    cluster.installZoneKey(0, generation, key);
    return key.getPublicKey();
  }

  /** Signs blocks that extend {@code head} and hold one refusal each. */
  private List<SignedBlock> signFork(WatchtowerStatus.Zone head, int blockCount) {
    AuditProof audit = cluster.await(new AuditClient(network).fetchNext(TIMEOUT));
    Books books = audit.zones().getFirst().position().getBooks(2);
    List<Entry> entries = List.of(new Entry.Refusal(Hash.ZERO, 0, RefusalReason.EXPIRED));
    List<SignedBlock> blocks = new ArrayList<>();
    Hash priorHash = head.storedHash();
    while (blocks.size() < blockCount) {
      BlockHeader header =
          new BlockHeader(
              network.getNetworkId(),
              0,
              0,
              head.storedHeight() + blocks.size() + 1,
              priorHash,
              audit.epoch(),
              audit.epoch(),
              host.getLoop().currentTimeMillis(),
              1,
              ProvenBlock.buildTree(entries).getRoot(),
              books.computeHash());
      blocks.add(new SignedBlock(header.sign(cluster.getZoneKey(0, 0)), entries));
      priorHash = header.computeHash();
    }
    return blocks;
  }

  private void sendBlock(NodeId replica, NodeId watchtower, SignedBlock block) {
    simulation
        .getHost(replica)
        .getEnvironment()
        .network()
        .send(watchtower, ReleaseTopics.BLOCKS, block);
    simulation.runFor(Duration.ofMillis(1));
  }

  private WatchtowerStatus.Zone readReport(NodeId watchtower) {
    return cluster
        .fetch(watchtower, HttpRequest.ofGet("/v1/status"))
        .decodeJson(WatchtowerStatus.class)
        .findZone(0);
  }

  private CompletableFuture<PaymentResult> startPayment() {
    paymentCount++;
    String reference = Hash.generate(simulation.getRandom()).toString();
    return alice.pay(new Payment(carol.getAddress(), 1, reference), TIMEOUT);
  }

  private AsyncWallet createWallet(String name, int zone) {
    return new AsyncWallet(
        network,
        host.getDisk().openDirectory(name),
        zone,
        SigningKey.generate(simulation.getRandom()));
  }
}
