package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.replication.SnapshotPolicy;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedNetwork;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.leader.LinkUpdate;
import io.nereid.zone.leader.ZoneOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Payments to a zone that has reached its channel limit. */
class ChannelLimitTest {
  private static final int MAX_CHANNELS = 8;
  private static final String FINAL = "final";
  private static final String REFUSED = RefusalReason.CHANNEL_LIMIT.name();

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = simulation.getNetwork();
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(2),
          new ZoneOptions(SnapshotPolicy.DEFAULT, 1_000_000, MAX_CHANNELS),
          StoreOptions.DEFAULT);
  private final Account remotePayer = new Account(cluster, 0, 10_000);
  private final Account localPayer = new Account(cluster, 1, 10_000);
  private final Account merchant = new Account(cluster, 1, 10_000);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesOnlyThePaymentsThatWouldOpenAChannel(boolean isSameZone) {
    Account payer = isSameZone ? localPayer : remotePayer;
    openChannels(MAX_CHANNELS - 1);
    Account lastOpened = createRecipient();
    assertThat(pay(payer, lastOpened)).isEqualTo(FINAL);
    assertThat(countQueries()).as("queries below the limit").isZero();
    Submission dust = payer.sign(createRecipient(), 1);

    Duration startTime = simulation.getElapsedTime();
    assertThat(describeOutcome(payer.submit(dust))).isEqualTo(REFUSED);

    assertThat(simulation.getElapsedTime().minus(startTime)).isLessThan(Duration.ofMillis(100));
    assertThat(describeOutcome(payer.submit(dust))).as("a resubmission").isEqualTo(REFUSED);
    assertThat(payer.readView().stateHash()).isEqualTo(dust.terms().priorStateHash());
    assertThat(pay(payer, lastOpened)).isEqualTo(FINAL);
    assertThat(pay(payer, merchant)).isEqualTo(FINAL);
    assertThat(pay(merchant, new Account(cluster, 0, 0))).as("to another zone").isEqualTo(FINAL);
    assertThat(countChannels()).isEqualTo(MAX_CHANNELS);
  }

  @Test
  void paysAChannelThatADepositOpenedAboveTheLimit() {
    openChannels(MAX_CHANNELS);
    Account recipient = createRecipient();
    assertThat(pay(remotePayer, recipient)).isEqualTo(REFUSED);

    cluster.deposit(recipient.address, 5);

    assertThat(pay(remotePayer, recipient)).isEqualTo(FINAL);
  }

  /** The delay exceeds the time for which a transfer otherwise waits for its predecessor. */
  @Test
  void keepsAPipelineInOrderWhileAnswersAreLost() {
    openChannels(MAX_CHANNELS);
    Account neighbor = new Account(cluster, 0, 0);
    List<Submission> pipeline = new ArrayList<>(List.of(remotePayer.sign(merchant, 1)));
    for (Account recipient : List.of(neighbor, localPayer, merchant, neighbor, createRecipient())) {
      pipeline.add(remotePayer.signAfter(pipeline.getLast(), recipient, 1));
    }
    NodeId leader = cluster.waitForLeader(0);
    dropAnswers();
    List<CompletableFuture<HttpResponse>> responses = new ArrayList<>();
    for (Submission submission : pipeline) {
      responses.add(remotePayer.send(leader, submission));
      simulation.runFor(Duration.ofMillis(200));
    }
    assertThat(responses).noneMatch(CompletableFuture::isDone);
    Account otherPayer = new Account(cluster, 0, 100);
    assertThat(pay(otherPayer, remotePayer)).as("another sender's payment").isEqualTo(FINAL);

    network.heal();

    assertThat(
            IntStream.range(0, pipeline.size())
                .mapToObj(
                    i ->
                        remotePayer.decodeOutcome(pipeline.get(i), cluster.await(responses.get(i))))
                .map(ChannelLimitTest::describeOutcome))
        .containsExactly(FINAL, FINAL, FINAL, FINAL, FINAL, REFUSED);
  }

  @Test
  void newLeaderOpensNoChannelBeforeItHasHeardFromThePeer() {
    openChannels(MAX_CHANNELS);
    Submission dust = remotePayer.sign(createRecipient(), 1);
    network.partition(cluster.listReplicas(0), cluster.listReplicas(1));
    simulation.getHost(cluster.waitForLeader(0)).crash();

    assertThat(describeOutcome(remotePayer.submit(dust))).isEqualTo(RefusalReason.LINK_DOWN.name());

    network.heal();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(pay(remotePayer, createRecipient())).isEqualTo(REFUSED);
    assertThat(countChannels()).isEqualTo(MAX_CHANNELS);
  }

  @Test
  void nextLeaderOfTheFullZoneAnswersTheOpenQueries() {
    openChannels(MAX_CHANNELS);
    Submission payment = remotePayer.sign(merchant, 1);
    simulation.getHost(cluster.waitForLeader(1)).crash();

    assertThat(describeOutcome(remotePayer.submit(payment))).isEqualTo(FINAL);
    assertThat(pay(remotePayer, createRecipient())).isEqualTo(REFUSED);
  }

  /** A zone never refuses a signed transfer, so each of these opens a channel after the heal. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void signsNoMoreTransfersToASilentZoneThanItsAllowance(int gapMillis) {
    int allowance = MAX_CHANNELS / 4;
    openChannels(MAX_CHANNELS - 1);
    List<Submission> pipeline = new ArrayList<>(List.of(remotePayer.sign(createRecipient(), 1)));
    while (pipeline.size() < 3 * allowance) {
      pipeline.add(remotePayer.signAfter(pipeline.getLast(), createRecipient(), 1));
    }
    NodeId leader = cluster.waitForLeader(0);
    network.partition(cluster.listReplicas(0), cluster.listReplicas(1));
    for (Submission submission : pipeline) {
      var _ = remotePayer.send(leader, submission);
      simulation.runFor(Duration.ofMillis(gapMillis));
    }
    simulation.runFor(Duration.ofMillis(1_500));
    network.heal();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(pipeline.subList(0, allowance + 1))
        .map(submission -> describeOutcome(remotePayer.submit(submission)))
        .containsExactly(FINAL, FINAL, REFUSED);
    assertThat(countChannels()).isEqualTo(MAX_CHANNELS - 1 + allowance);
  }

  /** Opens channels in zone 1 until it has {@code channelCount}, and lets zone 0 hear of it. */
  private void openChannels(int channelCount) {
    while (countChannels() < channelCount) {
      assertThat(pay(localPayer, createRecipient())).isEqualTo(FINAL);
    }
    simulation.runFor(Duration.ofMillis(500));
  }

  private void dropAnswers() {
    network.dropMessages(
        message ->
            message
                .decode(LinkUpdate.TOPIC)
                .filter(it -> it.listLinks().stream().anyMatch(link -> !link.answers().isEmpty()))
                .isPresent());
  }

  private Account createRecipient() {
    return new Account(cluster, 1, 0);
  }

  private long countChannels() {
    return cluster.findStatus(cluster.waitForLeader(1)).orElseThrow().channelCount();
  }

  private long countQueries() {
    Host leader = simulation.getHost(cluster.waitForLeader(0));
    return leader.getMetrics().getValue("nereid_zone_recipient_queries_total");
  }

  private static String pay(Account sender, Account recipient) {
    return describeOutcome(sender.submit(sender.sign(recipient, 1)));
  }

  private static String describeOutcome(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Final _ -> FINAL;
      case Outcome.Refused refused -> refused.reason().name();
      default -> outcome.toString();
    };
  }
}
