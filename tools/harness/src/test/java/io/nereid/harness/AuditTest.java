package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.audit.AuditResult;
import io.nereid.protocol.audit.AuditVerifier;
import io.nereid.protocol.audit.ZonePosition;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ClosingTotals;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The audit of three zones, on a pool of watchtowers of which none stores every zone. */
class AuditTest {
  private static final int ZONE_COUNT = 3;
  private static final int WATCHTOWER_COUNT = 9;
  private static final long DEPOSIT = 100_000;
  private static final Int128 POOL = Int128.of(ZONE_COUNT * DEPOSIT);

  private final Simulation simulation = new Simulation(2);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(ZONE_COUNT)
              .withWatchtowers(WATCHTOWER_COUNT)
              .withChallengeWindow(40));
  private final LedgerView ledger = new LedgerView(cluster);
  private final AuditVerifier verifier = new AuditVerifier(cluster.getGenesis());
  private final List<Account> accounts =
      IntStream.range(0, ZONE_COUNT).mapToObj(zone -> new Account(cluster, zone, DEPOSIT)).toList();

  @Test
  void isFreshOnEveryWatchtowerUnderLoad() {
    startPayments();
    ledger.runForBlocks(2);
    boolean sawTransferInFlight = false;
    for (int poll = 0; poll < 60; poll++) {
      AuditResult audit = ledger.verifyProof(ledger.fetchProof(poll % WATCHTOWER_COUNT, Map.of()));
      assertThat(audit.pool()).isEqualTo(POOL);
      assertThat(audit.ageBlocks()).isBetween(1L, 2L);
      assertThat(audit.zonesWithoutCheckpoint()).isEmpty();
      sawTransferInFlight |= audit.liabilities().transfersInFlight().signum() > 0;
      simulation.runFor(Duration.ofMillis(61));
    }
    assertThat(sawTransferInFlight).isTrue();
    assertThat(
            simulation.getHost(NodeId.ofWatchtower(0)).getMetrics().getValue("nereid_audit_failed"))
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"dead zone", "isolated zone", "no ledger", "lost watchtower"})
  void verifiesDuringAFault(String fault) {
    startPayments();
    ledger.runForBlocks(1);
    List<Host> replicas = new ArrayList<>(cluster.listReplicas(1));
    replicas.addAll(cluster.listReplicas(2));
    Host ledgerHost = simulation.getHost(NodeId.LEDGER);
    switch (fault) {
      case "dead zone" -> cluster.listReplicas(1).forEach(Host::losePower);
      case "isolated zone" -> {
        replicas.add(ledgerHost);
        simulation.getNetwork().partition(cluster.listReplicas(0), replicas);
      }
      case "no ledger" -> {
        replicas.addAll(cluster.listReplicas(0));
        simulation.getNetwork().partition(replicas, List.of(ledgerHost));
      }
      default -> cluster.listWatchtowers(1).getFirst().crash();
    }

    AuditResult audit = null;
    for (int poll = 0; poll < 60; poll++) {
      audit = verifier.verifyPartial(ledger.fetchProof(0, Map.of()));
      assertThat(audit.pool()).isEqualTo(POOL);
      simulation.runFor(Duration.ofMillis(210));
    }
    assertThat(audit.ageBlocks()).isLessThanOrEqualTo(2);
  }

  @Test
  void prefersAnEarlierEpochWhileAZoneIsOnlyBrieflyBehind() {
    cluster.listReplicas(1).forEach(Host::pause);
    ledger.runForBlocks(2);
    assertThat(ledger.verifyProof(ledger.fetchProof(0, Map.of())).zonesWithoutCheckpoint())
        .isEmpty();

    simulation.runFor(Duration.ofSeconds(12));
    assertThat(ledger.verifyProof(ledger.fetchProof(0, Map.of())).unverifiedZones())
        .containsExactly(new AuditResult.UnverifiedZone(1, false, Int128.of(DEPOSIT), true));

    cluster.listWatchtowers(1).subList(0, 2).forEach(Host::crash);
    simulation.runFor(Duration.ofSeconds(3));
    assertThatThrownBy(() -> ledger.verifyProof(ledger.fetchProof(0, Map.of())))
        .hasMessageContaining("zones [1] are unproved");
  }

  /** The zone dies at another point of a block's life in each run. */
  @ParameterizedTest
  @MethodSource("listOutages")
  void provesSolvencyThroughoutAZonesOutage(int delayMillis, int lostWatchtowerIndex) {
    startPayments();
    ledger.runForBlocks(1);
    simulation.runFor(Duration.ofMillis(delayMillis));
    cluster.listReplicas(1).forEach(Host::losePower);
    if (lostWatchtowerIndex >= 0) {
      cluster.listWatchtowers(1).get(lostWatchtowerIndex).losePower();
    }

    for (int poll = 0; poll < 15; poll++) {
      AuditProof proof = ledger.fetchProof(0, Map.of());
      assertThatCode(() -> ledger.verifyProof(proof))
          .as("%s", proof.missing())
          .doesNotThrowAnyException();
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(ledger.verifyNextCut(0).zonesWithoutCheckpoint()).containsExactly(1);
  }

  static Stream<Arguments> listOutages() {
    return IntStream.range(0, 4).mapToObj(index -> Arguments.of(5 * index, index - 1));
  }

  @Test
  void watchtowerWithoutItsPeersLeavesTheAuditToTheOthers() {
    ledger.verifyNextCut(0);
    List<Host> watchtowers =
        IntStream.range(0, WATCHTOWER_COUNT)
            .mapToObj(index -> simulation.getHost(NodeId.ofWatchtower(index)))
            .toList();
    simulation
        .getNetwork()
        .partition(watchtowers.subList(0, 1), watchtowers.subList(1, WATCHTOWER_COUNT));
    simulation.runFor(Duration.ofSeconds(12));

    assertThat(ledger.requestAudit(0, Map.of()).status()).isEqualTo(503);
    assertThat(ledger.verifyProof(ledger.fetchProof(1, Map.of())).ageBlocks()).isBetween(1L, 2L);
    assertThat(ledger.requestAudit(0, Map.of("after", "now")).status()).isEqualTo(503);
  }

  @Test
  void isolatedWatchtowerStopsServingItsCutAtTheAgeLimit() {
    ledger.verifyNextCut(0);
    Host isolated = simulation.getHost(NodeId.ofWatchtower(0));
    List<Host> others =
        simulation.listHosts().stream()
            .filter(host -> host != isolated && host != cluster.getClientHost())
            .toList();
    simulation.getNetwork().partition(List.of(isolated), others);
    simulation.runFor(Duration.ofMillis(verifier.getMaxAgeMillis() + 100));

    assertThat(ledger.requestAudit(0, Map.of()).status()).isEqualTo(503);
  }

  @Test
  void watchtowerWithoutTheLedgerDeniesNoEpoch() {
    simulation
        .getNetwork()
        .partition(
            List.of(simulation.getHost(NodeId.ofWatchtower(0))),
            List.of(simulation.getHost(NodeId.LEDGER)));
    simulation.runFor(Duration.ofSeconds(3));
    long epoch = ledger.verifyNextCut(1).epoch();

    assertThat(ledger.requestAudit(0, Map.of("epoch", "" + epoch)).status()).isEqualTo(503);
    assertThat(ledger.requestAudit(1, Map.of("epoch", "" + epoch)).status()).isEqualTo(200);
    assertThat(ledger.requestAudit(1, Map.of("epoch", "" + (epoch + 100))).status()).isEqualTo(404);
  }

  @Test
  void watchtowerWithoutTheLedgerLeavesTheAuditToTheOthers() {
    ledger.verifyNextCut(0);
    simulation
        .getNetwork()
        .partition(
            List.of(simulation.getHost(NodeId.ofWatchtower(0))),
            List.of(simulation.getHost(NodeId.LEDGER)));
    simulation.runFor(Duration.ofSeconds(8));

    assertThat(ledger.requestAudit(0, Map.of()).status()).isEqualTo(503);
    assertThat(ledger.verifyProof(ledger.fetchProof(1, Map.of())).ageBlocks()).isBetween(1L, 2L);
  }

  @Test
  void failsAndNamesAZoneWhoseWatchtowersAreGone() {
    ledger.verifyNextCut(0);
    cluster.listWatchtowers(2).forEach(Host::crash);
    simulation.runFor(Duration.ofSeconds(22));

    AuditProof proof = ledger.fetchProof(0, Map.of());
    AuditResult audit = verifier.verifyPartial(proof);
    assertThat(audit.ageBlocks()).isLessThanOrEqualTo(5);
    assertThat(audit.unverifiedZones())
        .containsExactly(new AuditResult.UnverifiedZone(2, false, Int128.of(DEPOSIT)));
    assertThat(proof.missing()).containsExactly("no watchtower of zone 2 has supplied its books");
    assertThatThrownBy(() -> ledger.verifyNextCut(0))
        .hasMessageContaining("zones [2] are unproved");
    assertThat(readStaleCheck()).isOne();

    cluster.listWatchtowers(2).forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(5));
    ledger.verifyNextCut(0);
    assertThat(readStaleCheck()).isZero();
    assertThat(ledger.fetchProof(0, Map.of()).missing()).isEmpty();
  }

  @Test
  void goesOnAfterAZoneIsLostWithItsWatchtowers() {
    Account lostPayer = accounts.get(2);
    Claim.Exit exit = ledger.signExit(new Account(cluster, 2, 1));
    assertThat(lostPayer.submit(lostPayer.sign(accounts.getFirst(), 700)))
        .isInstanceOf(Outcome.Final.class);
    cluster.listReplicas(2).forEach(Host::crash);
    cluster.listWatchtowers(2).forEach(Host::crash);
    cluster.submitClaim(exit);
    ledger.waitUntil("the seal of zone 2", () -> ledger.readZone(2).isSealed());
    cluster.deposit(accounts.get(1).address, 500);

    AuditResult audit = ledger.verifyNextCut(0);
    assertThat(audit.pool()).isEqualTo(POOL.add(501));
    assertThat(audit.liabilities().titles()).isEqualTo(Int128.of(2 * DEPOSIT + 1_200));
    assertThat(audit.liabilities().unverifiedRemainder()).isEqualTo(Int128.of(DEPOSIT + 1 - 700));
    assertThat(audit.unverifiedZones())
        .containsExactly(new AuditResult.UnverifiedZone(2, true, ledger.readZone(2).slice()));
    simulation.runFor(Duration.ofSeconds(25));
    assertThat(readStaleCheck()).isZero();
  }

  @Test
  void servesTheNextCutAndEveryPastOne() {
    cluster.deposit(accounts.getFirst().address, 5);
    AuditResult next = ledger.verifyNextCut(0);
    assertThat(next.liabilities().titles()).isEqualTo(POOL.add(5));

    simulation.getHost(NodeId.ofWatchtower(8)).restart();
    ledger.runForBlocks(2);
    List<Int128> pools = new ArrayList<>();
    for (long epoch = 1; epoch <= next.epoch(); epoch++) {
      AuditResult past =
          verifier.verifyEpoch(ledger.fetchProof(8, Map.of("epoch", "" + epoch)), epoch);
      assertThat(past.epoch()).isEqualTo(epoch);
      pools.add(past.pool());
    }
    assertThat(pools).isSorted().contains(Int128.of(DEPOSIT), POOL, POOL.add(5));
  }

  @Test
  void provesEveryPastEpochOfAZonesOutage() {
    ledger.runForBlocks(2);
    long firstEpoch = ledger.verifyNextCut(0).epoch();
    cluster.listReplicas(1).forEach(Host::losePower);
    simulation.runFor(Duration.ofSeconds(12));

    AuditResult last = ledger.verifyNextCut(0);
    assertThat(last.zonesWithoutCheckpoint()).containsExactly(1);
    for (long epoch = firstEpoch; epoch <= last.epoch(); epoch++) {
      AuditProof proof = ledger.fetchProof(0, Map.of("epoch", "" + epoch));
      long expectedEpoch = epoch;
      assertThatCode(() -> verifier.verifyEpoch(proof, expectedEpoch))
          .as("epoch %d", epoch)
          .doesNotThrowAnyException();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, false, overpaid by 600",
    "0, true, the sum tree of zone 0",
    // The money has left the zone, so its titles are negative after the payout.
    "1, false, overpaid by 600"
  })
  void failsAfterAnExitWithFalseClosingTotals(
      int recipientZone, boolean zoneSeesPayout, String expectedMessage) {
    Account maliciousOwner = accounts.getFirst();
    Claim.Exit staleExit = ledger.signExit(maliciousOwner);
    maliciousOwner.submit(maliciousOwner.sign(new Account(cluster, recipientZone, 1_000), 600));
    simulation
        .getNetwork()
        .dropMessages(
            message ->
                message.decode(LedgerTopics.REQUESTS).orElse(null)
                        instanceof LedgerTopics.SubmitClaims submit
                    && (submit.claims().getFirst() instanceof Claim.Challenge
                        || submit.claims().getFirst() instanceof Claim.Closing));
    cluster.submitClaim(staleExit);
    ExitTotals totals = new ExitTotals(maliciousOwner.address.key(), 0, Int128.ZERO, Int128.ZERO);
    cluster.submitClaim(
        new ClosingTotals(cluster.getGenesis().computeNetworkId(), 0, 0, 1, 0, List.of(totals))
            .sign(cluster.getZoneKey(0, 0)));
    ledger.runForBlocks(15);
    if (!zoneSeesPayout) {
      cluster.listReplicas(0).forEach(Host::crash);
    }
    assertThat(ledger.waitForPayout(maliciousOwner, 0)).isEqualTo(DEPOSIT);
    ledger.runForBlocks(2);

    assertThatThrownBy(() -> ledger.verifyNextCut(4))
        .isInstanceOf(VerificationException.class)
        .hasMessageContaining(expectedMessage);
    Host watchtower = simulation.getHost(NodeId.ofWatchtower(4));
    simulation.runUntil(
        () -> watchtower.getMetrics().getValue("nereid_audit_failed") == 1, Duration.ofSeconds(11));
    assertThat(
            watchtower.getMetrics().getValue("nereid_health_check_failed", "check", "audit_failed"))
        .isOne();
  }

  /** No watchtower can ever get the blocks of a stolen key's books. */
  @Test
  void reportsAnOverpaymentBesideForgedBooks() {
    Account owner = accounts.getFirst();
    Claim.Exit staleExit = ledger.signExit(owner);
    owner.submit(owner.sign(new Account(cluster, 0, 1_000), 600));
    Entry.Checkpoint last =
        ((ZonePosition.Checkpoint)
                ledger.fetchProof(0, Map.of("after", "now")).zones().getFirst().position())
            .evidence()
            .checkpoint();
    cluster.listReplicas(0).forEach(Host::crash);
    long height = ledger.readHead().getHeight();
    BlockHeader forged =
        new BlockHeader(
            cluster.getGenesis().computeNetworkId(),
            0,
            0,
            1_000_000,
            Hash.ZERO,
            height,
            height,
            0,
            1,
            last.computeLeaf(),
            last.books().computeHash());
    cluster.submitClaim(new Claim.Settlement(forged.sign(cluster.getZoneKey(0, 0)), last.books()));
    simulation
        .getNetwork()
        .dropMessages(
            message ->
                message.decode(LedgerTopics.REQUESTS).orElse(null)
                        instanceof LedgerTopics.SubmitClaims submit
                    && submit.claims().getFirst() instanceof Claim.Challenge);
    cluster.submitClaim(staleExit);
    ledger.runForBlocks(cluster.getFallbackWindow());
    assertThat(ledger.waitForPayout(owner, 0)).isEqualTo(DEPOSIT);
    ledger.runForBlocks(4);

    assertThatThrownBy(() -> ledger.verifyNextCut(4)).hasMessageContaining("overpaid by 600");
  }

  @ParameterizedTest
  @CsvSource({"epoch, 0, 400", "epoch, x, 400", "epoch, 1000000, 404", "after, noon, 400"})
  void namesABadParameter(String name, String value, int expectedStatus) {
    HttpResponse response = ledger.requestAudit(0, Map.of(name, value));

    assertThat(response.status()).isEqualTo(expectedStatus);
    assertThat(Json.decode(response.body().array(), ApiError.class).message())
        .contains(name, value);
  }

  private long readStaleCheck() {
    return simulation
        .getHost(NodeId.ofWatchtower(0))
        .getMetrics()
        .getValue("nereid_health_check_failed", "check", HealthCheck.AUDIT_STALE.getLabel());
  }

  /** Each account pays the next zone's, until its first payment that is not final. */
  private void startPayments() {
    for (int zone = 0; zone < ZONE_COUNT; zone++) {
      Account sender = accounts.get(zone);
      Account recipient = accounts.get((zone + 1) % ZONE_COUNT);
      sendPayments(cluster.waitForLeader(zone), sender, recipient, sender.sign(recipient, 3));
    }
  }

  private void sendPayments(NodeId leader, Account sender, Account recipient, Submission next) {
    sender
        .send(leader, next)
        .thenAccept(
            response -> {
              if (response.decodeJson(Outcome.class) instanceof Outcome.Final) {
                sendPayments(leader, sender, recipient, sender.signAfter(next, recipient, 3));
              }
            });
  }
}
