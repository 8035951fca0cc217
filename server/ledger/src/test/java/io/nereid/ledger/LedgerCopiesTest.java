package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.TREASURY;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static io.nereid.ledger.LedgerFixture.ZONE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.peer.ledger.LedgerTopics.ZoneBlock;
import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.DepositView;
import io.nereid.protocol.api.IncomingTransfer;
import io.nereid.protocol.api.LedgerBlockPage;
import io.nereid.protocol.api.LedgerStatus;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedNetwork;
import io.nereid.simulator.Topologies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ledger's three copies under the simulator. */
class LedgerCopiesTest {
  private static final Topology SINGLE = Topologies.create(ZONE_COUNT, 3);
  private static final Topology COPIES = Topologies.addLedgerCopies(SINGLE);
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(10);

  /** The replicated log takes a snapshot about every 20 entries. */
  private static final LedgerOptions OPTIONS = new LedgerOptions(200, Duration.ofMillis(400));

  private final LedgerFixture fixture = new LedgerFixture();
  private final ModelZone zone = fixture.zones.getFirst();
  private final Address alice = zone.getAddress(ALICE);
  private final Address bob = fixture.zones.get(1).getAddress(BOB);
  private LedgerCluster cluster;

  @AfterEach
  void checkOneHeadPerHeight() {
    assertThat(cluster.signedHeads).map(LedgerHead::getHeight).doesNotHaveDuplicates();
    cluster.readChain();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void eachCopyInTurnIsDestroyedAndNoRecordIsLost(long seed) {
    startCluster(seed, COPIES);
    DebitEvidence debit = includeDebit();
    List<ZoneBlock> zoneBlocks = storeZoneBlocks(2, 1_000);

    Set<Host> replaced = new HashSet<>();
    while (replaced.size() < NodeId.LEDGER_COPIES.size()) {
      Host leader = waitForLeader();
      leader.losePower();
      leader.getDrive().wipe();
      long height = cluster.headers.lastKey();
      cluster.simulation.runUntil(() -> cluster.headers.lastKey() > height + 1, FAILOVER_TIMEOUT);
      leader.start();
      waitUntilCaughtUp();
      replaced.add(leader);
    }

    assertThat(listTransfers(debit)).containsExactly(IncomingTransfer.of(debit));
    assertThat(fetchZoneBlocks(1)).isEqualTo(zoneBlocks);
  }

  @Test
  void stalledOrSlowLeaderKeepsItsQueueAndASilentOneIsReplaced() {
    cluster = new LedgerCluster(1, COPIES, LedgerOptions.DEFAULT);
    waitUntilCaughtUp();
    Host leader = waitForLeader();
    long term = leader.getMetrics().sumValues("nereid_raft_term");
    Claim.Deposit deposit = fixture.signDeposit(alice, 100);
    assertThat(cluster.post(deposit)).isEqualTo(ClaimResult.QUEUED);

    leader.pause();
    cluster.simulation.runFor(Duration.ofMillis(2_500));
    leader.resume();
    leader.getDrive().setLatency(Duration.ofMillis(40));
    cluster.simulation.runFor(Duration.ofMinutes(1));

    assertThat(leader.getMetrics().sumValues("nereid_raft_term")).isEqualTo(term);
    assertThat(cluster.post(deposit)).isEqualTo(ClaimResult.DONE);
    leader.losePower();
    long height = cluster.headers.lastKey();
    cluster.simulation.runUntil(
        () -> cluster.headers.lastKey() > height + 1, Duration.ofSeconds(5));
  }

  @Test
  void followerForwardsClaimsAndReads() {
    startCluster(1, COPIES);
    cluster.target = listOthers(waitForLeader()).getFirst().getNodeId();
    Claim.Deposit deposit = fixture.signDeposit(alice, 100);
    String path = "/v1/deposits/" + deposit.order().computeId();

    assertThat(sendGet(path).status()).isEqualTo(404);
    includeClaim(deposit);

    assertThat(cluster.get(path, DepositView.class).includedAt()).isPositive();
    assertThat(cluster.get("/v1/status", LedgerStatus.class).leader()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"deposit", "account", "head", "blocks"})
  void deposedLeaderAnswersNoRead(String subject) {
    startCluster(1, COPIES);
    Host deposed = deposeLeader();
    Claim.Deposit deposit = fixture.signDeposit(alice, 100);
    includeClaim(deposit);
    cluster.target = deposed.getNodeId();
    deposed.resume();

    HttpResponse response =
        sendGet(
            switch (subject) {
              case "deposit" -> "/v1/deposits/" + deposit.order().computeId();
              case "account" -> "/v1/accounts/" + TREASURY.getPublicKey();
              default -> "/v1/ledger/" + subject;
            });

    assertThat(response.status()).isEqualTo(503);
    cluster.simulation.getNetwork().heal();
    waitUntilCaughtUp();
    // It has been shown its successor's headers, which its own log lacked.
    assertThat(deposed.listIoFailures()).isEmpty();
  }

  @Test
  void deposedLeaderSignsNoFreshHead() {
    startCluster(1, COPIES);
    Host deposed = deposeLeader();
    cluster.waitForBlocks(2);
    long newestHeight = cluster.headers.lastKey();
    Host node = cluster.simulation.addNode(COPIES.getNode(NodeId.ofWatchtower(1)), _ -> {});
    cluster.simulation.getNetwork().partition(List.of(node), listOthers(deposed));
    deposed.resume();
    LedgerClient client = new LedgerClient(node.getEnvironment(), cluster.genesis);
    client.followHead(_ -> {});
    cluster.simulation.runFor(Duration.ofMillis(20));
    List<LedgerHead> heads = new ArrayList<>();
    client.fetchFreshHead(heads::add);

    cluster.simulation.runFor(Duration.ofSeconds(3));
    assertThat(client.getHead().getHeight()).isLessThan(newestHeight);
    assertThat(heads).isEmpty();

    cluster.simulation.getNetwork().heal();
    cluster.simulation.runUntil(() -> !heads.isEmpty(), FAILOVER_TIMEOUT);
    assertThat(heads.getFirst().getHeight()).isGreaterThan(newestHeight);
  }

  @Test
  void twoCopiesThatClaimToLeadCauseNoExtraSubscriptions() {
    startCluster(1, COPIES);
    Host deposed = deposeLeader();
    cluster.waitForBlocks(2);
    AtomicInteger requestCount = new AtomicInteger();
    cluster
        .simulation
        .getNetwork()
        .addMessageObserver(
            it -> requestCount.addAndGet(it.topicId() == LedgerTopics.REQUESTS.id() ? 1 : 0));

    deposed.resume();
    cluster.simulation.runFor(LedgerTopics.RENEWAL_PERIOD.multipliedBy(2));

    assertThat(requestCount).hasValue(2 * NodeId.LEDGER_COPIES.size());
  }

  @Test
  void replacementStartsFromABackupOfAnotherCopy() {
    startCluster(1, COPIES);
    DebitEvidence debit = includeDebit();
    cluster.waitForBlocks(100);
    Host leader = waitForLeader();
    DiskImage backup = leader.getDrive().copyImage();
    cluster.waitForBlocks(5);
    Host replaced = listOthers(leader).getFirst();
    replaced.losePower();
    replaced.getDrive().restoreImage(backup);
    replaced.getDrive().listPaths().stream()
        .filter(path -> !path.startsWith("/blocks/") && !path.equals("/contract-snapshot"))
        .forEach(replaced.getDrive()::deleteFile);

    replaced.start();
    waitUntilCaughtUp();

    assertThat(getGauge(replaced, "fetched_blocks_total")).isLessThan(10);
    makeLeader(replaced);
    assertThat(listTransfers(debit)).containsExactly(IncomingTransfer.of(debit));
  }

  @Test
  void orderThatTheSuccessorCallsExpiredNeverExecutes() {
    startCluster(1, COPIES);
    Host first = waitForLeader();
    cluster.waitForBlocks(2);
    DepositOrder order =
        new DepositOrder(
            cluster.genesis.computeNetworkId(), TREASURY.getPublicKey(), alice, 100, Hash.ZERO);
    Claim claim = order.signExpiring(TREASURY, cluster.headers.lastKey());
    assertThat(cluster.post(claim)).isEqualTo(ClaimResult.QUEUED);

    // It executes a block with the order, which no other copy receives.
    cluster.simulation.getNetwork().partition(List.of(first), listOthers(first));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    waitForLeader();
    assertThat(cluster.post(claim)).isEqualTo(ClaimResult.EXPIRED);
    cluster.simulation.getNetwork().heal();
    waitUntilCaughtUp();
    makeLeader(first);

    assertThat(first.getMetrics().getValue("nereid_ledger_reloads_total")).isEqualTo(1);
    assertThat(sendGet("/v1/deposits/" + order.computeId()).status()).isEqualTo(404);
  }

  @Test
  void laggingCopyFetchesWhatTheSnapshotNamesWhileTheThirdIsLost() {
    startCluster(1, COPIES);
    Host leader = waitForLeader();
    Host lagging = listOthers(leader).getFirst();
    cluster.simulation.getNetwork().isolate(lagging);
    DebitEvidence debit = includeDebit();
    cluster.waitForBlocks(200);
    // The leader readmits it while the third copy still runs, but it gets no record until then.
    cluster.simulation.getNetwork().heal();
    cluster.simulation.getNetwork().dropMessages(it -> it.topicId() == CopyTopics.RECORDS.id());
    cluster.simulation.runFor(Duration.ofSeconds(1));
    listOthers(leader).getLast().losePower();
    cluster.simulation.getNetwork().heal();

    long height = cluster.headers.lastKey();
    cluster.simulation.runUntil(() -> cluster.headers.lastKey() > height + 1, FAILOVER_TIMEOUT);

    assertThat(lagging.getMetrics().sumValues("nereid_raft_installed_snapshots_total"))
        .isPositive();
    listOthers(leader).getLast().start();
    waitUntilCaughtUp();
    makeLeader(lagging);
    assertThat(listTransfers(debit)).containsExactly(IncomingTransfer.of(debit));
  }

  @Test
  void updateAboveTheLimitOfACommandIsCommittedAndFetched() {
    startCluster(1, COPIES);
    Host leader = waitForLeader();
    Host emptied = listOthers(leader).getFirst();
    List<ZoneBlock> blocks = storeZoneBlocks(3, 2 << 20);
    emptied.losePower();
    emptied.getDrive().wipe();
    emptied.start();
    waitUntilCaughtUp();
    makeLeader(emptied);

    assertThat(fetchZoneBlocks(3)).containsExactly(blocks.getLast());
  }

  @Test
  void leaderWithADamagedBlockHandsOverToACopyThatServesIt() {
    startCluster(1, COPIES);
    cluster.waitForBlocks(50);
    Host damaged = waitForLeader();
    damaged.getDrive().corruptByte("/blocks/0000000000000000.log", 5_000);

    long height =
        sendGet("/v1/ledger/blocks").decodeJson(LedgerBlockPage.class).blocks().size() + 1L;
    Map<String, String> query = Map.of("from", Long.toString(height));
    assertThat(cluster.send("GET", "/v1/ledger/blocks", query, new byte[0]).status())
        .isEqualTo(503);

    cluster.simulation.runFor(Duration.ofSeconds(4));

    assertThat(cluster.send("GET", "/v1/ledger/blocks", query, new byte[0]).status())
        .isEqualTo(200);
  }

  @Test
  void leaderThatNoNodeReachesHandsOver() {
    startCluster(1, COPIES);
    Host follower = cluster.simulation.getHost(NodeId.ofWatchtower(0));
    cluster.simulation.getNetwork().partition(List.of(waitForLeader()), List.of(follower));
    long height = cluster.headers.lastKey();

    cluster.simulation.runUntil(() -> cluster.headers.lastKey() > height + 1, FAILOVER_TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void addedCopiesLeadOnlyWithEveryEarlierBlock(long seed) {
    startCluster(seed, SINGLE);
    DiskImage oldDisk = cluster.ledger.getDrive().copyImage();
    DebitEvidence debit = includeDebit();
    cluster.topology = COPIES;
    NodeId.LEDGER_COPIES.stream().skip(1).forEach(cluster::startCopy);
    cluster.waitForBlocks(10);
    assertThat(listOthers(cluster.ledger))
        .allMatch(it -> getGauge(it, "height") > 10 && getGauge(it, "caught_up") == 0);

    // The copies miss the last blocks of the single ledger, and then get no records for a while.
    cluster
        .simulation
        .getNetwork()
        .dropMessages(
            it ->
                it.topicId() == CopyTopics.RECORDS.id() && !it.destination().equals(NodeId.LEDGER));
    cluster.waitForBlocks(5);
    cluster.ledger.restart();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.simulation.getNetwork().heal();
    waitUntilCaughtUp();

    cluster.ledger.losePower();
    cluster.ledger.getDrive().restoreImage(oldDisk);
    cluster.ledger.start();
    waitUntilCaughtUp();
    cluster.waitForBlocks(2);
    assertThat(listTransfers(debit)).containsExactly(IncomingTransfer.of(debit));
  }

  /** {@code -Dnereid.seedCount=N} runs more schedules. */
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("nereid.seedCount", 20));
  }

  /** The disk of {@code ledger} is the only one that counts until all three have caught up. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void copiesAreAddedUnderRandomFaults(long seed) {
    startCluster(seed, SINGLE);
    DebitEvidence debit = includeDebit();
    cluster.topology = COPIES;
    NodeId.LEDGER_COPIES.stream().skip(1).forEach(cluster::startCopy);
    RandomGenerator random = cluster.simulation.getRandom();
    SimulatedNetwork network = cluster.simulation.getNetwork();
    Map<Host, DiskImage> backups = new HashMap<>();
    listCopies().forEach(copy -> backups.put(copy, copy.getDrive().copyImage()));
    Set<Host> recovering = new HashSet<>(listOthers(cluster.ledger));

    for (int step = 0; step < 40; step++) {
      Host copy = listCopies().toList().get(random.nextInt(NodeId.LEDGER_COPIES.size()));
      recovering.removeIf(it -> it.isRunning() && getGauge(it, "caught_up") == 1);
      switch (random.nextInt(8)) {
        case 0 -> copy.losePower();
        case 1 -> copy.pause();
        case 2 -> network.partitionOneWay(List.of(copy), listOthers(copy));
        case 3 ->
            network.dropMessages(
                it ->
                    it.topicId() == CopyTopics.RECORDS.id()
                        && it.destination().equals(copy.getNodeId()));
        case 4 -> {
          if (Set.of(copy).containsAll(recovering)) {
            recovering.add(copy);
            copy.losePower();
            copy.getDrive().restoreImage(backups.get(copy));
            copy.start();
          }
        }
        default -> healCopies();
      }
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(600)));
    }
    cluster.ledger.crash();
    healCopies();
    waitUntilCaughtUp();

    assertThat(listTransfers(debit)).containsExactly(IncomingTransfer.of(debit));
    assertThat(listCopies()).allMatch(copy -> copy.listIoFailures().isEmpty());
  }

  @Test
  void copyRefusesToRunAlone() {
    startCluster(1, COPIES);
    cluster.topology = SINGLE;

    assertThatThrownBy(cluster.ledger::restart)
        .rootCause()
        .hasMessageContaining("belongs to a ledger of three copies");
    cluster.ledger.crash();
  }

  private void healCopies() {
    cluster.simulation.getNetwork().heal();
    listCopies().forEach(Host::resume);
    listCopies().forEach(Host::start);
  }

  private void startCluster(long seed, Topology topology) {
    cluster = new LedgerCluster(seed, topology, OPTIONS);
    if (topology.hasLedgerCopies()) {
      waitUntilCaughtUp();
    }
  }

  /** Returns the paused leader, which reaches neither peer and believes that it still leads. */
  private Host deposeLeader() {
    Host leader = waitForLeader();
    leader.pause();
    cluster.simulation.getNetwork().partition(List.of(leader), listOthers(leader));
    waitForLeader();
    return leader;
  }

  private void makeLeader(Host copy) {
    for (Host leader = waitForLeader(); !leader.equals(copy); leader = waitForLeader()) {
      leader.pause();
      waitForLeader();
      leader.resume();
      cluster.waitForBlocks(2);
      waitUntilCaughtUp();
    }
  }

  /** Also makes the leader the target of the HTTP requests. */
  private Host waitForLeader() {
    Predicate<Host> isLeader =
        it -> it.isRunning() && !it.isPaused() && getGauge(it, "leader") == 1;
    cluster.simulation.runUntil(() -> listCopies().anyMatch(isLeader), FAILOVER_TIMEOUT);
    Host leader = listCopies().filter(isLeader).findFirst().orElseThrow();
    cluster.target = leader.getNodeId();
    return leader;
  }

  private void waitUntilCaughtUp() {
    long height = cluster.headers.lastKey();
    cluster.simulation.runUntil(
        () ->
            listCopies()
                .allMatch(it -> getGauge(it, "caught_up") == 1 && getGauge(it, "height") > height),
        FAILOVER_TIMEOUT);
    waitForLeader();
  }

  private Stream<Host> listCopies() {
    return NodeId.LEDGER_COPIES.stream().map(cluster.simulation::getHost);
  }

  private List<Host> listOthers(Host copy) {
    return listCopies().filter(it -> !it.equals(copy)).toList();
  }

  private static long getGauge(Host copy, String name) {
    return copy.getMetrics().getValue("nereid_ledger_" + name);
  }

  private void includeClaim(Claim claim) {
    assertThat(cluster.post(claim)).isEqualTo(ClaimResult.QUEUED);
    cluster.waitForBlocks(2);
  }

  private DebitEvidence includeDebit() {
    fixture.fund(zone, ALICE, 500);
    includeClaim(fixture.signDeposit(alice, 500));
    DebitEvidence debit = zone.signDebit(ALICE, bob, 70).debit();
    includeClaim(new Claim.Payments(List.of(debit), List.of()));
    return debit;
  }

  /** Seals zone 2, and stores blocks of it in one request. */
  private List<ZoneBlock> storeZoneBlocks(int count, int byteCount) {
    ModelZone sealed = fixture.zones.getLast();
    includeClaim(fixture.signDeposit(sealed.getAddress(BOB), 1));
    includeClaim(fixture.signExit(sealed, BOB, null, null));
    cluster.waitForBlocks(WINDOW + 2);
    List<ZoneBlock> blocks =
        IntStream.rangeClosed(1, count)
            .mapToObj(
                height ->
                    new ZoneBlock(
                        new BlockId(height, new Hash(height, 0, 0, 0)),
                        new Bytes(new byte[byteCount])))
            .toList();
    cluster.<Boolean>await(
        done -> cluster.client.storeZoneBlocks(ZONE_COUNT - 1, blocks, () -> done.accept(true)));
    return blocks;
  }

  private List<ZoneBlock> fetchZoneBlocks(long fromHeight) {
    return cluster.await(
        callback -> cluster.client.fetchZoneBlocks(ZONE_COUNT - 1, fromHeight, callback));
  }

  private HttpResponse sendGet(String path) {
    return cluster.send("GET", path, Map.of(), new byte[0]);
  }

  private List<IncomingTransfer> listTransfers(DebitEvidence debit) {
    long expiresAt = cluster.headers.lastEntry().getValue().time() + 60_000;
    ReadAuthorization token =
        ReadAuthorization.sign(
            new ReadAuthorization.Request(cluster.genesis.computeNetworkId(), bob, expiresAt),
            BOB,
            null);
    HttpRequest request =
        new HttpRequest(
            "GET",
            "/v1/incoming-transfers/" + bob,
            Map.of("id", debit.transfer().id().toString()),
            Map.of("authorization", token.toHeader()),
            Bytes.EMPTY);
    return cluster
        .<HttpResponse>await(callback -> cluster.startRequest(request, callback))
        .decodeJson(IncomingTransfer.Matches.class)
        .transfers();
  }
}
