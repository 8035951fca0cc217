package io.nereid.harness;

import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import io.nereid.simulator.SentMessage;
import io.nereid.zone.leader.ZoneOptions;
import io.nereid.zone.state.ExecutionRules;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A zone under the first release's rules, whose leaders verify their state by a replay. */
class FirstRulesTest extends ZoneFixture {
  @Override
  ZoneOptions getZoneOptions() {
    return new ZoneOptions(ZoneOptions.DEFAULT.snapshots(), 1_000_000, 1_000, ExecutionRules.V1);
  }

  @Test
  void replayCompletesIfTheWatchtowersReturnFromBackupsMeanwhile() {
    ledger.runForBlocks(8);
    List<DiskImage> backups = watchtowers.stream().map(it -> it.getDrive().copyImage()).toList();
    // The ledger's books would expose the restore.
    network.dropMessages(FirstRulesTest::isClaim);
    pay(alice, bob, 700);
    ledger.runForBlocks(4);
    network.dropMessages(
        message ->
            isClaim(message)
                || message
                    .decode(QueryTopics.REQUESTS)
                    .filter(it -> it.query() instanceof QueryTopics.Blocks)
                    .isPresent());
    replicas.forEach(Host::restart);
    simulation.runFor(Duration.ofSeconds(2));

    watchtowers.forEach(Host::losePower);
    for (int index = 0; index < watchtowers.size(); index++) {
      watchtowers.get(index).getDrive().restoreImage(backups.get(index));
    }
    watchtowers.forEach(Host::start);
    network.heal();
    simulation.runFor(Duration.ofSeconds(5));

    pay(alice, bob, 1);
  }

  private static boolean isClaim(SentMessage message) {
    return message.decode(LedgerTopics.REQUESTS).orElse(null) instanceof LedgerTopics.SubmitClaims;
  }
}
