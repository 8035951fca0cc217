package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.Submission;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.SentMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts the packets between a leader and one watchtower. Simultaneous messages share one. */
class ReleasePacketsTest extends ZoneFixture {
  private final Set<Duration> blockTimes = new HashSet<>();
  private final Set<Duration> leaderPacketTimes = new HashSet<>();
  private final Set<Duration> watchtowerPacketTimes = new HashSet<>();
  private NodeId leader;

  @BeforeEach
  void observeMessages() {
    leader = cluster.waitForLeader(0);
    simulation.runFor(Duration.ofSeconds(5));
    network.addMessageObserver(this::recordMessage);
  }

  @Test
  void readsShareThePacketsOfBlocks() {
    List<Submission> payments = alice.signPipeline(Collections.nCopies(1_000, bob), 1);
    HttpRequest read = bob.createRead("", Map.of(), bob.key, null);
    List<CompletableFuture<HttpResponse>> responses = new ArrayList<>();
    clearCounts();

    for (Submission payment : payments) {
      responses.add(alice.send(leader, payment));
      responses.add(cluster.send(leader, read, Duration.ofSeconds(10)));
      simulation.runFor(Duration.ofMillis(1));
    }

    responses.forEach(response -> assertThat(cluster.await(response).status()).isEqualTo(200));
    assertThat(blockTimes).hasSizeGreaterThan(90);
    assertThat(leaderPacketTimes).hasSizeLessThan(blockTimes.size() * 5 / 4);
    assertThat(watchtowerPacketTimes).hasSizeLessThan(blockTimes.size() * 5 / 4);
  }

  @Test
  void idleZoneProbesOnlyOnEveryFifthTickAndAfterItsEpochBlocks() {
    simulation.runFor(Duration.ofSeconds(10));

    // A probe on every tick would make 200 packets besides those of the blocks.
    assertThat(watchtowerPacketTimes.size() - blockTimes.size()).isBetween(40, 50);
  }

  private void clearCounts() {
    List.of(blockTimes, leaderPacketTimes, watchtowerPacketTimes).forEach(Set::clear);
  }

  private void recordMessage(SentMessage message) {
    NodeId watchtower = watchtowers.getFirst().getNodeId();
    Duration time = simulation.getElapsedTime();
    if (message.source().equals(leader) && message.destination().equals(watchtower)) {
      message.decode(ReleaseTopics.BLOCKS).ifPresent(_ -> blockTimes.add(time));
      message.decode(ReleaseTopics.BLOCKS).ifPresent(_ -> leaderPacketTimes.add(time));
      message.decode(ReleaseTopics.NOTICES).ifPresent(_ -> leaderPacketTimes.add(time));
    } else if (message.source().equals(watchtower) && message.destination().equals(leader)) {
      message
          .decode(ReleaseTopics.ACKNOWLEDGEMENTS)
          .ifPresent(_ -> watchtowerPacketTimes.add(time));
    }
  }
}
