package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The payment path through the HTTP API, with real servers under simulation. */
class PaymentTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(2));
  private final Account alice = new Account(cluster, 0, 10_000);
  private final Account bob = new Account(cluster, 0, 0);
  private final Account carol = new Account(cluster, 1, 0);

  @Test
  void givesBothPartiesTheSameReceiptForSpendableMoney() {
    for (Account recipient : List.of(bob, carol)) {
      Submission payment = alice.sign(recipient, 700);
      Outcome.Final outcome = (Outcome.Final) alice.submit(payment);
      assertThat(
              recipient
                  .read("/credits", Map.of())
                  .decodeJson(CreditPage.class)
                  .credits()
                  .getFirst()
                  .toReceipt())
          .isEqualTo(outcome.receipt());
      assertThat(recipient.submit(recipient.sign(alice, 700))).isInstanceOf(Outcome.Final.class);
      simulation.runFor(Duration.ofSeconds(40));
      assertThat(alice.submit(payment)).as("a replay after expiry").isEqualTo(outcome);
    }
    assertThat(List.of(alice.readBalance(), bob.readBalance(), carol.readBalance()))
        .containsExactly(10_000L, 0L, 0L);
  }

  @Test
  void reportsStagesThatAddUpToTheTimeInTheZone() {
    NodeId leader = cluster.waitForLeader(0);
    for (Account recipient : List.of(bob, carol)) {
      Submission payment = alice.sign(recipient, 1);
      Duration start = simulation.getElapsedTime();
      HttpResponse response = cluster.await(alice.send(leader, payment));
      double elapsedMillis = simulation.getElapsedTime().minus(start).toNanos() / 1e6;
      alice.submit(payment);

      Map<String, Double> stages = new LinkedHashMap<>();
      for (String stage : response.headers().get("server-timing").split(",", -1)) {
        String[] fields = stage.split(";dur=", 2);
        stages.put(fields[0], Double.valueOf(fields[1]));
      }
      assertThat(stages.keySet()).containsExactly("queue", "verify", "commit", "release", "peer");
      assertThat(stages.get("commit")).isPositive();
      assertThat(stages.get("release")).isPositive();
      assertThat(stages.get("peer") > 0).isEqualTo(recipient.equals(carol));
      assertThat(stages.values().stream().mapToDouble(Double::doubleValue).sum())
          .isBetween(elapsedMillis / 2, elapsedMillis);
    }
  }

  @Test
  void signsOneOfTwoTransfersOnOneState() {
    for (int round = 1; round <= 10; round++) {
      List<Submission> rivals = List.of(alice.sign(bob, 1), alice.sign(carol, 1));
      List<CompletableFuture<HttpResponse>> copies = new ArrayList<>();
      NodeId.listReplicas(0)
          .forEach(replica -> rivals.forEach(rival -> copies.add(alice.send(replica, rival))));
      copies.forEach(cluster::await);
      assertThat(rivals.stream().map(alice::submit).<Class<?>>map(Outcome::getClass))
          .containsExactlyInAnyOrder(Outcome.Final.class, Outcome.Conflict.class);
      assertThat(alice.readView().sequence()).isEqualTo(round);
    }
  }

  @Test
  void ordersPipelinedTransfersThatArriveInReverse() {
    List<Submission> chain = new ArrayList<>(List.of(alice.sign(carol, 1)));
    while (chain.size() < 20) {
      chain.add(alice.signAfter(chain.getLast(), chain.size() % 2 == 0 ? carol : bob, 1));
    }
    NodeId leader = cluster.waitForLeader(0);
    List<CompletableFuture<HttpResponse>> responses =
        chain.reversed().stream().map(submission -> alice.send(leader, submission)).toList();
    assertThat(
            responses.stream()
                .map(cluster::await)
                .map(response -> response.decodeJson(Outcome.class)))
        .allMatch(Outcome.Final.class::isInstance);
    assertThat(alice.readBalance()).isEqualTo(9_980);
  }

  @Test
  void refusesDuringAPartitionAndCompletesAfterIt() {
    Submission beforeDetection = alice.sign(carol, 100);
    simulation.getNetwork().partition(cluster.listReplicas(0), cluster.listReplicas(1));
    // Without this, zone 1 would pull the transfer from the watchtowers and complete it.
    simulation.getNetwork().partition(cluster.listWatchtowers(0), cluster.listReplicas(1));
    assertThat(alice.submit(beforeDetection)).isInstanceOf(Outcome.Pending.class);
    simulation.runFor(Duration.ofSeconds(2));
    Submission refused = alice.sign(carol, 200);
    ChannelView before = alice.readView();
    assertThat(((Outcome.Refused) alice.submit(refused)).reason())
        .isEqualTo(RefusalReason.LINK_DOWN);
    assertThat(alice.readView().stateHash()).isEqualTo(before.stateHash());

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(alice.submit(beforeDetection)).isInstanceOf(Outcome.Final.class);
    assertThat(alice.submit(refused)).isInstanceOf(Outcome.Refused.class);
    assertThat(alice.submit(alice.sign(carol, 1))).isInstanceOf(Outcome.Final.class);
    assertThat(List.of(alice.readBalance(), carol.readBalance())).containsExactly(9_899L, 101L);
  }

  @Test
  void paysWithinAZoneThatIsCutOffFromZonesAndLedger() {
    List<Host> others = new ArrayList<>(cluster.listReplicas(1));
    others.add(simulation.getHost(NodeId.LEDGER));
    simulation.getNetwork().partition(cluster.listReplicas(0), others);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(alice.submit(alice.sign(bob, 5))).isInstanceOf(Outcome.Final.class);
  }

  @Test
  void confirmsNothingWithoutTwoWatchtowers() {
    Submission payment = alice.sign(bob, 5);
    cluster.listWatchtowers(0).subList(0, 2).forEach(Host::pause);
    CompletableFuture<HttpResponse> response = alice.send(cluster.waitForLeader(0), payment);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(response).isNotDone();
    cluster.listWatchtowers(0).getFirst().resume();
    assertThat(alice.decodeOutcome(payment, cluster.await(response)))
        .isInstanceOf(Outcome.Final.class);
  }

  @Test
  void keepsFinalPaymentsWhenEveryNodeLosesPower() {
    Submission payment = alice.sign(carol, 300);
    Outcome outcome = alice.submit(payment);
    List<Host> nodes =
        cluster.getTopology().nodes().stream()
            .map(node -> simulation.getHost(node.name()))
            .toList();
    nodes.forEach(Host::losePower);
    nodes.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(alice.submit(payment)).isEqualTo(outcome);
    assertThat(carol.readBalance()).isEqualTo(300);
  }

  @Test
  void signsNothingAfterLosingAllThreeDisks() {
    Submission payment = alice.sign(carol, 300);
    assertThat(alice.submit(payment)).isInstanceOf(Outcome.Final.class);
    for (Host replica : cluster.listReplicas(0)) {
      replica.crash();
      replica.getDrive().wipe();
    }
    cluster.listReplicas(0).forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(
            NodeId.listReplicas(0).stream()
                .map(replica -> cluster.findStatus(replica).orElseThrow()))
        .allMatch(status -> !status.leader() && status.height() == 0);
  }

  @Test
  void stopsALedgerThatLostItsDiskWhileEveryNodeRestarted() {
    simulation.runFor(Duration.ofSeconds(20));
    List<Host> nodes =
        cluster.getTopology().nodes().stream()
            .map(node -> simulation.getHost(node.name()))
            .toList();
    Host ledger = simulation.getHost(NodeId.LEDGER);
    nodes.forEach(Host::crash);
    ledger.getDrive().wipe();
    nodes.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(ledger.isRunning()).isFalse();
  }

  @Test
  void rejectsBadRequestsWithoutEffect() {
    Submission valid = alice.sign(carol, 10);
    Transfer terms = valid.terms();
    Totals totals = alice.readView().totals();
    Transfer foreign =
        Transfer.create(
            Hash.ZERO,
            alice.address,
            carol.address,
            10,
            1,
            terms.priorStateHash(),
            terms.expiresAt(),
            "",
            valid.opening());
    Map<Submission, Object> cases = new LinkedHashMap<>();
    cases.put(
        new Submission(SignedTransfer.sign(terms, bob.key), valid.opening()),
        ErrorCode.BAD_SIGNATURE);
    cases.put(
        new Submission(SignedTransfer.sign(foreign, alice.key), valid.opening()),
        ErrorCode.WRONG_NETWORK);
    cases.put(
        new Submission(valid.transfer(), new StateOpening(totals, Hash.ZERO)), ErrorCode.MALFORMED);
    cases.put(
        alice.sign(
            new Address(2, carol.address.key()),
            10,
            1,
            terms.priorStateHash(),
            totals,
            terms.expiresAt()),
        ErrorCode.INVALID_RECIPIENT);
    cases.put(
        alice.sign(
            new Address(1, new PublicKey(Hash.ZERO)),
            10,
            1,
            terms.priorStateHash(),
            totals,
            terms.expiresAt()),
        ErrorCode.INVALID_RECIPIENT);
    cases.put(
        alice.sign(carol.address, 10, 1, terms.priorStateHash(), totals, alice.getTime() + 60_000),
        ErrorCode.EXPIRY_TOO_FAR);
    cases.put(
        alice.sign(carol.address, 10, 1, Hash.ZERO, totals, terms.expiresAt()),
        ErrorCode.UNKNOWN_PRIOR_STATE);
    cases.put(
        alice.sign(carol.address, 10, 7, terms.priorStateHash(), totals, terms.expiresAt()),
        ErrorCode.UNKNOWN_PRIOR_STATE);
    cases.put(
        alice.sign(carol.address, 10, 1, terms.priorStateHash(), totals, alice.getTime() - 1),
        RefusalReason.EXPIRED);
    cases.put(alice.sign(carol, 10_001), RefusalReason.INSUFFICIENT_FUNDS);
    cases.put(bob.sign(carol, 1), ErrorCode.UNKNOWN_CHANNEL);
    cases.put(carol.sign(bob, 1), ErrorCode.WRONG_ZONE);
    cases.forEach(
        (submission, expected) -> {
          Outcome outcome = alice.submit(submission);
          assertThat(
                  outcome instanceof Outcome.Refused refused
                      ? refused.reason()
                      : ((Outcome.Failed) outcome).error().code())
              .isEqualTo(expected);
        });
    for (String path :
        List.of("/v1/transfers", "/v1/transfers/batch", "/v1/channels/batch", "/v1/revocations")) {
      assertThat(
              cluster
                  .fetch(cluster.waitForLeader(0), SimulatedCluster.createPost(path, "text"))
                  .status())
          .isEqualTo(400);
    }
    assertThat(
            cluster
                .fetch(
                    cluster.waitForLeader(0),
                    SimulatedCluster.createPost("/v1/transfers", "x".repeat(20_000)))
                .status())
        .isEqualTo(413);
    assertThat(alice.readBalance()).isEqualTo(10_000);
    assertThat(alice.submit(valid)).isInstanceOf(Outcome.Final.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/states", "/credits", "/evidence", "/title-proof"})
  void letsOnlyTheOwnerOrADelegateRead(String suffix) {
    Hash networkId = cluster.getGenesis().computeNetworkId();
    Delegation.Terms terms =
        new Delegation.Terms(networkId, alice.address, bob.address.key(), alice.getTime() + 60_000);
    Delegation expired =
        Delegation.sign(
            new Delegation.Terms(networkId, alice.address, bob.address.key(), alice.getTime() - 1),
            alice.key);
    HttpRequest ownRead = alice.createRead(suffix, Map.of(), alice.key, null);
    simulation.runFor(Duration.ofSeconds(1));
    NodeId leader = cluster.waitForLeader(0);
    assertThat(
            Stream.of(
                ownRead,
                alice.createRead(suffix, Map.of(), bob.key, Delegation.sign(terms, alice.key))))
        .allMatch(request -> cluster.fetch(leader, request).status() == 200);
    assertThat(
            Stream.of(
                HttpRequest.ofGet(ownRead.path()),
                new HttpRequest(
                    "GET",
                    ownRead.path(),
                    Map.of(),
                    bob.createRead(suffix, Map.of(), bob.key, null).headers(),
                    Bytes.EMPTY),
                alice.createRead(suffix, Map.of(), bob.key, null),
                alice.createRead(suffix, Map.of(), bob.key, Delegation.sign(terms, bob.key)),
                alice.createRead(suffix, Map.of(), carol.key, Delegation.sign(terms, alice.key)),
                alice.createRead(suffix, Map.of(), bob.key, expired)))
        .allMatch(request -> cluster.fetch(leader, request).status() == 401);
  }
}
