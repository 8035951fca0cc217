package io.nereid.testkit.chaos.fault;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.NodeSettings;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.ScenarioFailure;
import java.util.List;

/** One sender opens channels until a zone refuses it. Others must still pay new customers there. */
public final class Dust implements Scenario {
  /** Leaves a reserve that is larger than one sender's share. */
  private static final int FREE_CHANNELS = 200;

  @Override
  public void run(ChaosRun run) {
    int zone = run.getOptions().workload().findBusiestZone();
    int peerZone = (zone + 1) % run.getOptions().zoneCount();
    long minAmount = run.getCluster().getClientConfig().genesis().minimumWithdrawal();
    DirectPayer dustSender = new DirectPayer(run, peerZone);
    List<DirectPayer> others = List.of(new DirectPayer(run, zone), new DirectPayer(run, peerZone));
    run.waitUntilHealthy();
    long accountCount =
        Math.ceilDiv(run.getOptions().workload().getAccountCount(), run.getOptions().zoneCount());
    NodeSettings.setChannelLimit(run, zone, accountCount + FREE_CHANNELS);
    try (var _ = run.beginReplicaFault("dust", "zone " + zone)) {
      run.recordMeasurement("dust_channels", openChannelsUntilRefused(dustSender, zone, 1));
      run.recordMeasurement(
          "reserve_channels", openChannelsUntilRefused(dustSender, zone, minAmount));
      for (DirectPayer payer : others) {
        Outcome outcome = payer.payNewChannel(zone, minAmount);
        run.require(
            outcome instanceof Outcome.Final,
            "Fairness",
            "a payment to a new customer ended with " + outcome);
      }
      run.waitUntilHealthy();
    }
  }

  private static int openChannelsUntilRefused(DirectPayer payer, int zone, long amount) {
    for (int openedCount = 0; openedCount <= 2 * FREE_CHANNELS; openedCount++) {
      if (payer.payNewChannel(zone, amount) instanceof Outcome.Refused refused
          && refused.reason() == RefusalReason.CHANNEL_LIMIT) {
        return openedCount;
      }
    }
    throw new ScenarioFailure(
        "zone "
            + zone
            + " refused none of "
            + 2 * FREE_CHANNELS
            + " payments of "
            + amount
            + " to new addresses");
  }
}
