package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What watchtowers do and answer while they lack blocks, or the news of their release. */
class WatchtowerRecoveryTest extends ZoneFixture {
  @Test
  void challengesAnAcknowledgedExitWithoutANoticeOfRelease() {
    Claim.Exit staleExit = ledger.signExit(alice);
    network.partition(watchtowers, watchtowers);
    network.dropMessages(
        message ->
            message.decode(ReleaseTopics.NOTICES).orElse(null) instanceof ReleaseTopics.Released
                && message.source().isReplicaOf(0));
    pay(alice, bob, 4_000);
    cluster.submitClaim(staleExit);
    long exitHeight = ledger.readHead().getHeight() + 1;
    ledger.waitUntil(
        "the acknowledgement", () -> ledger.readZone(0).booksLedgerHeight() >= exitHeight);

    replicas.forEach(Host::losePower);
    watchtowers.getFirst().losePower();
    watchtowers.getLast().restart();
    network.heal();

    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(6_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesNoPartialHistoryWhileItBackfills(boolean sealed) {
    pay(alice, bob, 300);
    Claim.Exit exit = ledger.signExit(bob);
    replicas.forEach(Host::losePower);
    if (sealed) {
      cluster.submitClaim(exit);
      ledger.waitUntil("the seal", () -> ledger.readZone(0).isSealed());
    }
    Host watchtower = watchtowers.getFirst();
    wipeDisk(watchtower);
    watchtower.start();

    HttpRequest read = alice.createRead("/states", Map.of(), alice.key, null);
    HttpResponse firstAnswer =
        cluster.pollUntil(
            "an answer",
            Duration.ofSeconds(10),
            () ->
                Optional.of(cluster.fetch(watchtower.getNodeId(), read))
                    .filter(response -> response.status() == 200));
    assertThat(firstAnswer.decodeJson(StatePage.class).headSequence()).isEqualTo(1);
  }

  @Test
  void zoneServesNoHistoryFromAWatchtowerThatLacksIt() {
    pay(alice, bob, 300);
    Host watchtower = watchtowers.getFirst();
    wipeDisk(watchtower);
    network.partition(List.of(watchtower), watchtowers.subList(1, 3));
    watchtower.start();

    assertThat(alice.read("/states", Map.of()).decodeJson(StatePage.class).states()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void newLeaderRecoversRestartedWatchtowersBesideALostOne(
      int restartCount, boolean leaderReturns) {
    pay(alice, bob, 300);
    Host leader = waitForLeader(0);
    leader.losePower();
    wipeDisk(watchtowers.getFirst());
    watchtowers.subList(1, 1 + restartCount).forEach(Host::restart);
    if (leaderReturns) {
      leader.start();
    }

    simulation.runFor(Duration.ofSeconds(2));

    assertThat(watchtowers.subList(1, 3))
        .allSatisfy(
            host ->
                assertThat(host.getMetrics().getValue("nereid_watchtower_active", "zone", "0"))
                    .isOne());
    pay(alice, bob, 1);
    assertThat(conflictingHeaders).isEmpty();
  }
}
