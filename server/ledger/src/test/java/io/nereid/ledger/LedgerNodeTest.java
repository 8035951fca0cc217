package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.LEDGER;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static io.nereid.ledger.LedgerFixture.ZONE_COUNT;
import static io.nereid.ledger.LedgerFixture.createGenesis;
import static io.nereid.ledger.LedgerFixture.toAccount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.api.AccountView;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ClaimBatchFormat;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.api.DepositView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ExitPage;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.LedgerBlockPage;
import io.nereid.protocol.api.LedgerStatus;
import io.nereid.protocol.api.WithdrawalView;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server and its client under the simulator. */
class LedgerNodeTest {
  private static final Duration INTERVAL = Duration.ofMillis(200);

  private final LedgerFixture fixture = new LedgerFixture();
  private final Genesis genesis = fixture.genesis;
  private final ModelZone zone = fixture.zones.getFirst();
  private final Address alice = zone.getAddress(ALICE);

  @Test
  void servesDepositsWithdrawalsAndExitsOverHttp() {
    LedgerCluster cluster = new LedgerCluster(1);
    Claim.Deposit deposit = fixture.signDeposit(alice, 100);
    assertThat(cluster.post(deposit)).isEqualTo(ClaimResult.QUEUED);
    cluster.waitForBlocks(2);
    assertThat(cluster.post(deposit)).isEqualTo(ClaimResult.DONE);
    long includedAt =
        cluster.get("/v1/deposits/" + deposit.order().computeId(), DepositView.class).includedAt();
    LedgerBlockPage page =
        cluster
            .send(
                "GET",
                "/v1/ledger/blocks",
                Map.of("from", "" + includedAt, "limit", "1"),
                new byte[0])
            .decodeJson(LedgerBlockPage.class);
    assertThat(page.blocks()).singleElement().satisfies(block -> block.verify(genesis));
    assertThat(page.blocks().getFirst().events()).hasSize(1);

    StateEvidence state = zone.signDebit(ALICE, toAccount(BOB), 30);
    byte[] batch =
        ClaimBatchFormat.CLAIMS.encode(
            List.of(new Claim.Withdrawal(state.debit()), new Claim.Close(state.debit()), deposit));
    assertThat(
            ClaimBatchFormat.RESULTS.decode(
                cluster.send("POST", "/v1/claims/batch", Map.of(), batch).body().array()))
        .extracting(ClaimResult::status)
        .containsExactly(
            ClaimResult.Status.QUEUED, ClaimResult.Status.REJECTED, ClaimResult.Status.DONE);
    cluster.waitForBlocks(1);
    cluster.post(fixture.signExit(zone, ALICE, state, null));
    assertThat(cluster.get("/v1/exits/" + alice, ExitView.class).phase())
        .isEqualTo(ExitView.Phase.QUEUED);
    assertThat(cluster.ledger.getMetrics().getValue("nereid_ledger_queue_depth", "lane", "exits"))
        .isEqualTo(1);
    cluster.waitForBlocks(2 * WINDOW + 2);

    assertThat(cluster.get("/v1/withdrawals/0/1", WithdrawalView.class).paid()).isTrue();
    assertThat(cluster.get("/v1/accounts/" + ALICE.getPublicKey(), AccountView.class).balance())
        .isEqualTo(70);
    assertThat(cluster.get("/v1/genesis", Genesis.class)).isEqualTo(genesis);
    assertThat(cluster.get("/v1/ledger/head", LedgerHead.class).getZone(0).isSealed()).isTrue();
    assertThat(cluster.get("/v1/status", LedgerStatus.class).pool()).isEqualTo(Int128.ZERO);
    assertThat(cluster.get("/v1/zones/0/exits", ExitPage.class).exits())
        .isEqualTo(
            cluster
                .<ExitPage>await(callback -> cluster.client.fetchExits(0, 0, 10, callback))
                .exits())
        .extracting(ExitView::phase)
        .containsExactly(ExitView.Phase.PAID);
    assertThat(cluster.get("/v1/zones/0/cursors", CursorView.class).nextWithdrawalSequence())
        .isEqualTo(
            cluster
                .<CursorView>await(callback -> cluster.client.fetchCursors(0, callback))
                .nextWithdrawalSequence())
        .isEqualTo(2);
  }

  @Test
  void badRequestsGetClearErrors() {
    record Case(String method, String path, byte[] body, ErrorCode code, String messagePart) {}
    byte[] none = new byte[0];
    LedgerCluster cluster = new LedgerCluster(1);
    Claim deposit = fixture.signDeposit(alice, 1);
    Claim.Operator retirement = fixture.signOrder(zone, new OperatorOrder.RetireKey(0));
    Claim negativeGeneration =
        new Claim.Operator(
            new OperatorOrder(genesis.computeNetworkId(), 0, new OperatorOrder.RetireKey(-1)),
            retirement.signature());
    for (Case bad :
        List.of(
            new Case("GET", "/v1/deposits/" + Hash.ZERO, none, ErrorCode.NOT_FOUND, "no record"),
            new Case("GET", "/v1/accounts/12", none, ErrorCode.MALFORMED, "public key"),
            new Case("GET", "/v1/withdrawals/3/1", none, ErrorCode.MALFORMED, "zone is 3"),
            new Case(
                "GET", "/v1/withdrawals/0/x", none, ErrorCode.MALFORMED, "link_sequence is 'x'"),
            new Case(
                "GET", "/v1/exits/" + toAccount(ALICE), none, ErrorCode.MALFORMED, "zone is 65535"),
            new Case(
                "POST",
                "/v1/claims",
                Json.encode(Map.of("type", "deposit")),
                ErrorCode.MALFORMED,
                "order"),
            new Case(
                "POST",
                "/v1/claims",
                new byte[1_048_577],
                ErrorCode.REQUEST_TOO_LARGE,
                "1048577 bytes"),
            new Case(
                "POST",
                "/v1/claims",
                Json.encode(negativeGeneration),
                ErrorCode.CLAIM_REJECTED,
                "-1"),
            new Case(
                "POST", "/v1/claims/batch", new byte[] {2}, ErrorCode.MALFORMED, "version is 2"),
            new Case(
                "POST",
                "/v1/claims/batch",
                ClaimBatchFormat.CLAIMS.encode(Collections.nCopies(257, deposit)),
                ErrorCode.MALFORMED,
                "claim count is 257"))) {
      ApiError error =
          Json.decode(
              cluster.send(bad.method, bad.path, Map.of(), bad.body).body().array(),
              ApiError.class);
      assertThat(error.code()).as(bad.path).isEqualTo(bad.code);
      assertThat(error.message()).contains(bad.messagePart);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void powerLossesRevokeNothingThatAnyoneSaw(long seed) {
    LedgerCluster cluster = new LedgerCluster(seed);
    RandomGenerator random = cluster.simulation.getRandom();
    cluster.ledger.getDrive().setLatency(Duration.ofMillis(40));
    cluster
        .simulation
        .getNetwork()
        .setConditions(
            NetworkConditions.RELIABLE.withLoss(0.05).withDuplication(0.05).withReordering(0.05));
    int depositCount = 25;
    for (int i = 0; i < depositCount; i++) {
      List<Claim> claims = List.of(fixture.signDeposit(alice, 1));
      List<ClaimResult> results = List.of();
      while (!results.contains(ClaimResult.DONE)) {
        results = cluster.await(callback -> cluster.client.submit(claims, callback));
        cluster.simulation.runFor(Duration.ofMillis(random.nextInt(60)));
        if (results.contains(ClaimResult.DONE) || random.nextInt(10) == 0) {
          cluster.ledger.losePower();
          cluster.ledger.start();
        }
      }
    }
    cluster.waitForBlocks(2);

    assertThat(cluster.readChain().stream().flatMap(block -> block.events().stream()))
        .hasSize(depositCount)
        .doesNotHaveDuplicates();
  }

  /** Power fails one disk operation later in each run, until the first snapshot survives. */
  @Test
  void recoversFromInterruptedOrCorruptSnapshotsAndStopsOnAnOldDisk() {
    LedgerCluster cluster = new LedgerCluster(1);
    cluster.post(fixture.signDeposit(alice, 100));
    cluster.waitForBlocks(1_990);
    cluster.ledger.crash();
    DiskImage image = cluster.ledger.getDrive().copyImage();
    cluster.ledger.start();
    List<Boolean> wasWritingSnapshot = new ArrayList<>();
    for (int operationCount = 1; !hasSnapshot(cluster); operationCount++) {
      // The first block after a start pads the log with 64 writes of one page.
      assertThat(operationCount).isLessThan(64 + 50);
      cluster.ledger.injectDiskFault(
          operationCount,
          host -> {
            wasWritingSnapshot.add(host.getDrive().listPaths().contains("/contract-snapshot.tmp"));
            host.losePower();
          });
      cluster.simulation.runUntil(() -> !cluster.ledger.isRunning(), LedgerCluster.TIMEOUT);
      cluster.ledger.start();
    }
    // The header's three writes, a page, the last checksum and the sync.
    assertThat(Collections.frequency(wasWritingSnapshot, true)).isGreaterThanOrEqualTo(6);
    cluster.waitForBlocks(50);
    cluster.ledger.losePower();
    cluster.ledger.start();
    cluster.waitForBlocks(1);
    assertThat(cluster.readChain().getLast().head().summary().pool()).isEqualTo(Int128.of(100));

    cluster.ledger.crash();
    cluster.ledger.getDrive().corruptByte("/contract-snapshot", 40);
    cluster.ledger.start();
    cluster.waitForBlocks(1);
    assertThat(cluster.readChain().getLast().head().summary().pool()).isEqualTo(Int128.of(100));

    cluster.ledger.crash();
    cluster.ledger.getDrive().restoreImage(image);
    cluster.ledger.start();
    cluster.simulation.runUntil(() -> !cluster.ledger.isRunning(), Duration.ofSeconds(2));
    assertThat(cluster.ledger.listIoFailures()).singleElement().asString().contains("old or empty");
  }

  @Test
  void blocksKeepTheirIntervalAcrossPausesRestartsAndClockSteps() {
    LedgerCluster cluster = new LedgerCluster(1);
    List<Runnable> faults =
        List.of(
            () -> cluster.ledger.stepClock(Duration.ofHours(-1)),
            () -> cluster.ledger.stepClock(Duration.ofHours(2)),
            () -> {
              cluster.ledger.pause();
              cluster.simulation.runFor(Duration.ofMinutes(1));
              cluster.ledger.resume();
            },
            () ->
                IntStream.range(0, 20)
                    .forEach(
                        _ -> {
                          cluster.ledger.restart();
                          cluster.simulation.runFor(INTERVAL.dividedBy(4));
                        }));
    for (Runnable fault : faults) {
      cluster.waitForBlocks(3);
      long heightBefore = cluster.headers.lastKey();
      fault.run();
      cluster.simulation.runFor(INTERVAL.multipliedBy(5));
      LedgerHead fresh = cluster.await(cluster.client::fetchFreshHead);
      assertThat(fresh.getHeight() - heightBefore).isBetween(4L, 6L);
    }

    List<Long> times =
        cluster.readChain().stream()
            .map(block -> block.head().signedHeader().header().time())
            .toList();
    // Only the clock's step back by an hour shows in a gap.
    assertThat(IntStream.range(1, times.size()).mapToObj(it -> times.get(it) - times.get(it - 1)))
        .filteredOn(gap -> gap < INTERVAL.toMillis())
        .singleElement()
        .matches(gap -> gap < 0 && gap + Duration.ofHours(1).toMillis() >= INTERVAL.toMillis());
  }

  @Test
  void blockTimeReturnsWithTheClockAfterAJump() {
    LedgerCluster cluster = new LedgerCluster(1);
    long startTime = cluster.headers.lastEntry().getValue().time();
    cluster.ledger.stepClock(Duration.ofDays(1));
    cluster.waitForBlocks(2);
    cluster.ledger.stepClock(Duration.ofDays(-1));
    cluster.waitForBlocks(2);

    assertThat(cluster.headers.lastEntry().getValue().time() - startTime)
        .isBetween(4 * INTERVAL.toMillis(), 5 * INTERVAL.toMillis());
  }

  @Test
  void httpFloodIsShedWithoutSheddingANodesClaim() {
    LedgerCluster cluster = new LedgerCluster(1);
    Claim invalid = new Claim.Challenge(alice, null, null, null);
    byte[] batch =
        ClaimBatchFormat.CLAIMS.encode(Collections.nCopies(ClaimBatchFormat.MAX_CLAIMS, invalid));
    int requestCount = 200;
    List<Integer> statuses = new ArrayList<>();
    List<ClaimResult> nodeResults = new ArrayList<>();
    // The pause makes all the requests arrive together.
    cluster.ledger.pause();
    for (int i = 0; i < requestCount; i++) {
      cluster.startRequest(
          "POST", "/v1/claims/batch", Map.of(), batch, response -> statuses.add(response.status()));
    }
    cluster.simulation.runFor(INTERVAL);
    cluster.client.submit(List.of(fixture.signDeposit(alice, 1)), nodeResults::addAll);
    cluster.simulation.runFor(INTERVAL);
    cluster.ledger.resume();
    cluster.waitForBlocks(3);

    assertThat(statuses).hasSize(requestCount).containsOnly(200, 429);
    assertThat(nodeResults).containsExactly(ClaimResult.QUEUED);
  }

  @Test
  void refusesTheDiskOfAnotherNetwork() {
    LedgerCluster cluster = new LedgerCluster(1);
    Genesis other = createGenesis(ZONE_COUNT, WINDOW + 1);

    assertThatThrownBy(
            () ->
                LedgerNode.start(cluster.ledger.getEnvironment(), other, cluster.topology, LEDGER))
        .hasMessageContaining("/blocks/");
  }

  private static boolean hasSnapshot(LedgerCluster cluster) {
    return cluster.ledger.getDrive().listPaths().contains("/contract-snapshot");
  }
}
