package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.zone.leader.LinkUpdate;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A read at any node reflects every final transfer, fails, or says what it does not know. */
class CurrentReadsTest extends ZoneFixture {
  private static final String FINALITY_HEADER = "nereid-finality";

  private final NodeId watchtower = watchtowers.getFirst().getNodeId();

  @Test
  void everyWatchtowerReflectsAReceiptAtOnce() {
    for (int sequence = 1; sequence <= 12; sequence++) {
      Submission payment = alice.sign(sequence % 2 == 0 ? bob : carol, 1);
      cluster.await(alice.send(cluster.waitForLeader(0), payment));

      StateRecord state =
          alice
              .readAt(watchtowers.get(sequence % 3).getNodeId(), "/evidence", Map.of())
              .decodeJson(ChannelEvidence.class)
              .state();

      assertThat(state.terms()).isEqualTo(payment.terms());
      assertThat(state.status()).isEqualTo(StateRecord.Status.FINAL);
    }
  }

  @Test
  void isolatedWatchtowerServesOnlyAReaderWhoAcceptsStaleData() {
    simulation.runFor(Duration.ofSeconds(1));
    network.partition(
        watchtowers.subList(0, 1),
        Stream.concat(replicas.stream(), watchtowers.stream().skip(1)).toList());
    pay(alice, bob, 5);

    for (String suffix : List.of("/states", "/credits", "/evidence")) {
      assertThat(alice.readAt(watchtower, suffix, Map.of()).status()).isEqualTo(503);
      HttpResponse stale = alice.readAt(watchtower, suffix, Map.of("consistency", "stale"));
      assertThat(stale.status()).isEqualTo(200);
      assertThat(stale.headers()).containsEntry("nereid-consistency", "stale");
    }
    assertThat(alice.readAt(watchtower, "/states", Map.of("consistency", "weak")).status())
        .isEqualTo(400);
  }

  @Test
  void watchtowerThatLostItsDiskConfirmsNoLaggingPeer() {
    simulation.runFor(Duration.ofSeconds(1));
    List<Host> others = watchtowers.subList(1, 3);
    network.partition(
        watchtowers.subList(0, 1), Stream.concat(replicas.stream(), others.stream()).toList());
    pay(alice, bob, 5);
    replicas.forEach(Host::crash);
    others.forEach(ZoneFixture::wipeDisk);
    network.heal();
    others.getFirst().start();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(alice.readAt(watchtower, "/states", Map.of()).status()).isEqualTo(503);
  }

  @Test
  void watchtowerReturnsTheReceiptOfAZoneThatDiedBeforeItsConfirmation() {
    pay(alice, carol, 5);
    replicas.forEach(ZoneFixture::wipeDisk);

    HttpResponse response = alice.readAt(watchtower, "/states", Map.of());

    StateRecord state = response.decodeJson(StatePage.class).states().getFirst();
    assertThat(state.status()).isEqualTo(StateRecord.Status.FINAL);
    new EvidenceVerifier(ledger.readHead().toRegistry()).verifyStateRecord(state);
    assertThat(alice.readAt(watchtower, "/states", Map.of("consistency", "stale")).headers())
        .containsEntry(FINALITY_HEADER, "unknown");
  }

  @Test
  void leaderAsksTheRecipientsZoneWhenTheLinkDeliversNoCredit() {
    pay(alice, carol, 1);
    network.dropMessages(
        message ->
            message
                    .decode(LinkUpdate.TOPIC)
                    .filter(
                        update ->
                            update.listLinks().stream().anyMatch(link -> link.credits() != null))
                    .isPresent()
                || message
                    .decode(QueryTopics.REQUESTS)
                    .filter(it -> it.query() instanceof QueryTopics.CreditSegments)
                    .isPresent());
    Submission payment = alice.sign(carol, 5);
    assertThat(alice.submit(payment)).isInstanceOf(Outcome.Pending.class);
    assertThat(carol.readBalance()).isEqualTo(6);

    assertThat(alice.submit(payment)).isInstanceOf(Outcome.Final.class);
    assertThat(alice.read("/evidence", Map.of()).decodeJson(ChannelEvidence.class).state().status())
        .isEqualTo(StateRecord.Status.FINAL);
  }

  @Test
  void pendingIsLabelledUnlessTheRecipientsZoneConfirmsIt() {
    pay(alice, carol, 1);
    cluster.listReplicas(1).forEach(Host::pause);
    Submission payment = alice.sign(carol, 5);
    assertThat(alice.submit(payment)).isInstanceOf(Outcome.Pending.class);
    assertThat(listAnswers(payment))
        .allSatisfy(
            response -> {
              assertThat(new String(response.body().array(), StandardCharsets.UTF_8))
                  .contains("\"pending\"");
              assertThat(response.headers()).doesNotContainKey(FINALITY_HEADER);
            });

    cluster.listWatchtowers(1).forEach(Host::pause);

    assertThat(listAnswers(payment))
        .allSatisfy(
            response -> {
              assertThat(response.status()).isEqualTo(200);
              assertThat(response.headers()).containsEntry(FINALITY_HEADER, "unknown");
            });
  }

  @Test
  void leaderRejectsAShortPageAndAsksTheNextWatchtower() {
    pay(alice, bob, 1);
    pay(alice, bob, 2);
    List<StateRecord> states = alice.read("/states", Map.of()).decodeJson(StatePage.class).states();

    for (StatePage shortPage :
        List.of(
            new StatePage(List.of(), 0),
            new StatePage(states.subList(0, 1), 1),
            new StatePage(states.subList(0, 1), 2),
            new StatePage(states.subList(1, 2), 2))) {
      AtomicBoolean isReplaced = replaceNextPage(shortPage);
      assertThat(alice.read("/states", Map.of()).decodeJson(StatePage.class))
          .isEqualTo(new StatePage(states, 2));
      assertThat(isReplaced).isTrue();
    }
    replaceNextPage(new StatePage(List.of(), 0));
    assertThat(alice.read("/evidence", Map.of()).decodeJson(ChannelEvidence.class).state())
        .isEqualTo(states.getLast());
  }

  /** Answers the next query of states in place of its watchtower, as an outdated index would. */
  private AtomicBoolean replaceNextPage(StatePage page) {
    AtomicBoolean isReplaced = new AtomicBoolean();
    network.dropMessages(
        message -> {
          QueryTopics.Request request = message.decode(QueryTopics.REQUESTS).orElse(null);
          if (request == null
              || !(request.query() instanceof QueryTopics.States)
              || isReplaced.getAndSet(true)) {
            return false;
          }
          Bytes body = new Bytes(QueryTopics.STATE_PAGE.encode(page));
          simulation
              .getHost(message.destination())
              .getEnvironment()
              .network()
              .send(
                  message.source(),
                  QueryTopics.RESPONSES,
                  new QueryTopics.Response(request.requestId(), body));
          return true;
        });
    return isReplaced;
  }

  private List<HttpResponse> listAnswers(Submission payment) {
    return List.of(
        alice.read("/states", Map.of()),
        alice.read("/evidence", Map.of()),
        alice.read("/transfers/" + payment.transfer().id(), Map.of("sequence", "2")),
        cluster.await(alice.send(cluster.waitForLeader(0), payment)),
        alice.readAt(watchtower, "/evidence", Map.of()));
  }
}
