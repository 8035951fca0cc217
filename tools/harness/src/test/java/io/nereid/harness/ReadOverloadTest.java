package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.api.PageQuery;
import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SentMessage;
import io.nereid.simulator.SimulatedMetrics;
import io.nereid.simulator.SimulatedNetwork;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.leader.LinkUpdate;
import io.nereid.zone.leader.ZoneOptions;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Watchtowers with slow storage and no cache, which are asked for more than they can read. */
class ReadOverloadTest {
  private static final int ZONE_COUNT = 6;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = simulation.getNetwork();
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(ZONE_COUNT),
          ZoneOptions.DEFAULT,
          new StoreOptions(1 << 18, 128 << 20, 0, 1 << 30, 256, 80L << 30));
  private final List<Host> watchtowers = cluster.listWatchtowers(0);
  private final List<Account> accounts =
      IntStream.range(0, ZONE_COUNT).mapToObj(zone -> new Account(cluster, zone, 10_000)).toList();
  private final Account alice = accounts.getFirst();
  private final Account carol = accounts.get(1);
  private boolean isFlooding = true;
  private int pageCount;

  @Test
  void linksRecoverWhenEveryZonePullsAtOnce() {
    watchtowers.forEach(host -> host.getDrive().setReadLatency(Duration.ofMillis(150)));
    network.dropMessages(
        message ->
            hasLinkSegments(message)
                || message
                    .decode(QueryTopics.REQUESTS)
                    .filter(it -> it.query() instanceof QueryTopics.DebitSegments)
                    .isPresent());
    for (int round = 0; round < 12; round++) {
      for (Account sender : accounts) {
        var _ =
            sender.sendBatch(
                cluster.waitForLeader(sender.address.zone()),
                sender.signPipeline(
                    accounts.stream().filter(it -> !it.equals(sender)).toList(), 1));
      }
      simulation.runFor(Duration.ofMillis(30));
    }

    network.heal();

    cluster.pollUntil(
        "every pending transfer",
        Duration.ofSeconds(20),
        () -> Optional.of(countPendingTransfers()).filter(count -> count == 0));
    assertThat(accounts).allMatch(account -> account.readBalance() == 10_000);
  }

  @Test
  void historyFloodDelaysNoPaymentOrAuditAndEndsWithItsCause() {
    payRepeatedly(10);
    watchtowers.forEach(host -> host.getDrive().setReadLatency(Duration.ofMillis(5)));
    NodeId leader = cluster.waitForLeader(0);
    HttpRequest page = alice.createRead("/states", Map.of("limit", "10"), alice.key, null);
    for (int index = 0; index < 500; index++) {
      repeatRead(leader, page);
    }
    simulation.runFor(Duration.ofSeconds(5));
    network.dropMessages(ReadOverloadTest::hasLinkSegments);
    pageCount = 0;
    Duration startTime = simulation.getElapsedTime();

    payRepeatedly(3);
    assertThat(new LedgerView(cluster).requestAudit(0, Map.of("after", "now")).status())
        .isEqualTo(200);
    simulation.runFor(Duration.ofSeconds(2));

    // One watchtower's four threads read 40 such pages a second.
    assertThat(pageCount * 1_000L / simulation.getElapsedTime().minus(startTime).toMillis())
        .isGreaterThanOrEqualTo(32);
    isFlooding = false;
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(cluster.fetch(leader, page).status()).isEqualTo(200);
  }

  @Test
  void requestsForBlockHashesDelayNoSettlementRead() {
    payRepeatedly(600);
    Host watchtower = watchtowers.getFirst();
    watchtower.getDrive().setReadLatency(Duration.ofMillis(120));
    HttpRequest request = HttpRequest.ofGet("/v1/zones/0/hashes/1");
    List<CompletableFuture<HttpResponse>> responses =
        Stream.generate(() -> cluster.send(watchtower.getNodeId(), request, Duration.ofSeconds(10)))
            .limit(500)
            .toList();
    simulation.runFor(Duration.ofMillis(500));

    assertThat(
            watchtower
                .getMetrics()
                .getValue("nereid_watchtower_queued_reads", "priority", "settlement"))
        .isZero();
    assertThat(responses.stream().map(it -> cluster.await(it).status())).containsOnly(200, 503);
  }

  @Test
  void retriesAddLittleToTheReadsThatNoWatchtowerAnswers() {
    NodeId leader = cluster.waitForLeader(0);
    HttpRequest page = alice.createRead("/credits", Map.of(), alice.key, null);
    AtomicLong queryCount = new AtomicLong();
    network.dropMessages(
        message ->
            message
                    .decode(QueryTopics.REQUESTS)
                    .filter(it -> it.query() instanceof QueryTopics.Credits)
                    .isPresent()
                && queryCount.incrementAndGet() > 0);

    List<CompletableFuture<HttpResponse>> responses =
        Stream.generate(() -> cluster.send(leader, page, Duration.ofSeconds(10)))
            .limit(2_000)
            .toList();

    assertThat(responses).allMatch(response -> cluster.await(response).status() == 503);
    assertThat(queryCount.get()).isBetween(2_000L, 2_500L);
  }

  @Test
  void answersARecentResubmissionWithoutAWatchtower() {
    Submission payment = alice.sign(carol, 1);
    Outcome outcome = alice.submit(payment);
    network.dropMessages(message -> message.decode(QueryTopics.REQUESTS).isPresent());

    assertThat(alice.submit(payment)).isInstanceOf(Outcome.Final.class).isEqualTo(outcome);
  }

  @Test
  void countsAndRemembersAPaymentThatBecomesFinalLate() {
    payRepeatedly(1);
    Submission payment = alice.sign(carol, 1);
    cluster.listReplicas(1).forEach(Host::pause);
    assertThat(alice.submit(payment)).isInstanceOf(Outcome.Pending.class);
    SimulatedMetrics metrics = simulation.getHost(cluster.waitForLeader(0)).getMetrics();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(listFailedChecks(metrics))
        .containsExactly(HealthCheck.TRANSFER_OVERDUE, HealthCheck.LINK_DOWN);

    cluster.listReplicas(1).forEach(Host::resume);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(listFailedChecks(metrics)).isEmpty();
    assertThat(metrics.getValue("nereid_zone_late_payments_total")).isEqualTo(1);
    assertThat(metrics.getValue("nereid_zone_payment_seconds")).isEqualTo(2);
    assertThat(metrics.getValue("nereid_zone_submissions_total", "outcome", "final")).isEqualTo(2);
    network.dropMessages(message -> message.decode(QueryTopics.REQUESTS).isPresent());
    assertThat(alice.submit(payment)).isInstanceOf(Outcome.Final.class);
  }

  @Test
  void reportsABlockThatTheWatchtowersDoNotStore() {
    NodeId leader = cluster.waitForLeader(0);
    network.dropMessages(
        message ->
            message.decode(ReleaseTopics.BLOCKS).isPresent() && message.source().isReplicaOf(0));

    simulation.runFor(Duration.ofSeconds(12));

    assertThat(listFailedChecks(simulation.getHost(leader).getMetrics()))
        .containsExactly(HealthCheck.RELEASE_STALLED);
  }

  @Test
  void readsAvoidAWatchtowerThatIsMostlyPaused() {
    payRepeatedly(1);
    NodeId leader = cluster.waitForLeader(0);
    Duration readTime = Duration.ZERO;
    for (int index = 0; index < 40; index++) {
      watchtowers.getFirst().pause();
      Duration startTime = simulation.getElapsedTime();
      assertThat(alice.readAt(leader, "/evidence", Map.of()).status()).isEqualTo(200);
      readTime = readTime.plus(simulation.getElapsedTime().minus(startTime));
      watchtowers.getFirst().resume();
      simulation.runFor(Duration.ofMillis(50));
    }

    assertThat(readTime.dividedBy(40)).isLessThan(Duration.ofMillis(20));
  }

  @Test
  void emptyPagesDoNotExhaustTheReadBudget() {
    NodeId leader = cluster.waitForLeader(0);
    HttpRequest emptyPage =
        alice.createRead("/credits", Map.of("from", "2", "limit", "1000"), alice.key, null);

    List<CompletableFuture<HttpResponse>> responses =
        Stream.generate(() -> cluster.send(leader, emptyPage, Duration.ofSeconds(10)))
            .limit(2_000)
            .toList();

    assertThat(responses).allMatch(response -> cluster.await(response).status() == 200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/states", "/credits"})
  void leaderFetchesABoundedNumberOfLargePages(String suffix) {
    NodeId leader = cluster.waitForLeader(0);
    Account recipient = new Account(cluster, 0, 0);
    cluster.await(
        alice.sendBatch(leader, alice.signPipeline(Collections.nCopies(200, recipient), 1)));
    Account owner = suffix.equals("/states") ? alice : recipient;
    HttpRequest largePage = owner.createRead(suffix, Map.of("limit", "1000"), owner.key, null);
    HttpRequest smallPage = owner.createRead(suffix, Map.of("limit", "10"), owner.key, null);
    Set<Long> queryIds = new HashSet<>();
    network.dropMessages(
        message ->
            message
                .decode(QueryTopics.REQUESTS)
                .filter(it -> getPageLimit(it.query()) == 1_000)
                .map(
                    request -> {
                      queryIds.add(request.requestId());
                      return true;
                    })
                .orElse(false));

    List<CompletableFuture<HttpResponse>> responses =
        Stream.generate(() -> cluster.send(leader, largePage, Duration.ofSeconds(10)))
            .limit(256)
            .toList();
    simulation.runFor(Duration.ofMillis(100));

    // 20 pages of 200 records fit the bound of 4,096.
    assertThat(queryIds).hasSize(20);
    assertThat(cluster.fetch(leader, smallPage).status()).isEqualTo(200);
    assertThat(responses.stream().map(cluster::await))
        .filteredOn(it -> it.status() == ErrorCode.OVERLOADED.getHttpStatus())
        .hasSize(236);
    network.heal();
    for (int index = 0; index < 25; index++) {
      assertThat(cluster.fetch(leader, largePage).status()).isEqualTo(200);
    }
  }

  @Test
  void leaderFetchesOneLargePageASecondWhileItsCollectorLags() {
    NodeId leader = cluster.waitForLeader(0);
    Account recipient = new Account(cluster, 0, 0);
    cluster.await(
        alice.sendBatch(leader, alice.signPipeline(Collections.nCopies(200, recipient), 1)));
    HttpRequest largePage = alice.createRead("/states", Map.of("limit", "100"), alice.key, null);
    HttpRequest smallPage = alice.createRead("/states", Map.of("limit", "10"), alice.key, null);
    simulation.getHost(leader).setHeapAboveTarget(true);

    for (int round = 0; round < 2; round++) {
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(Stream.of(largePage, largePage, smallPage))
          .map(page -> cluster.fetch(leader, page).status())
          .containsExactly(200, ErrorCode.OVERLOADED.getHttpStatus(), 200);
    }
    simulation.getHost(leader).setHeapAboveTarget(false);
    assertThat(cluster.fetch(leader, largePage).status()).isEqualTo(200);
  }

  /** Returns 0 unless {@code query} reads a page. */
  private static int getPageLimit(QueryTopics.Query query) {
    return switch (query) {
      case QueryTopics.States(PageQuery page, _) -> page.limit();
      case QueryTopics.Credits(PageQuery page, _) -> page.limit();
      default -> 0;
    };
  }

  private static List<HealthCheck> listFailedChecks(SimulatedMetrics metrics) {
    return Stream.of(
            HealthCheck.TRANSFER_OVERDUE, HealthCheck.LINK_DOWN, HealthCheck.RELEASE_STALLED)
        .filter(
            check ->
                metrics.getValue(
                        "nereid_health_check_failed", "check", check.getLabel(), "zone", "0")
                    == 1)
        .toList();
  }

  private void payRepeatedly(int paymentCount) {
    for (int index = 0; index < paymentCount; index++) {
      assertThat(alice.submit(alice.sign(carol, 1))).isInstanceOf(Outcome.Final.class);
    }
  }

  /** Is false for the heartbeats, from which a zone learns that it must pull. */
  private static boolean hasLinkSegments(SentMessage message) {
    return message.decode(LinkUpdate.TOPIC).filter(LinkUpdate::hasSegments).isPresent();
  }

  private long countPendingTransfers() {
    return IntStream.range(0, ZONE_COUNT)
        .mapToLong(
            zone ->
                cluster.findStatus(cluster.waitForLeader(zone)).orElseThrow().pendingTransfers())
        .sum();
  }

  private void repeatRead(NodeId node, HttpRequest request) {
    var _ =
        cluster
            .send(node, request, Duration.ofSeconds(10))
            .thenAccept(
                response -> {
                  pageCount += response.status() == 200 ? 1 : 0;
                  if (isFlooding) {
                    cluster
                        .getClientHost()
                        .getLoop()
                        .schedule(Duration.ofMillis(200), () -> repeatRead(node, request));
                  }
                });
  }
}
