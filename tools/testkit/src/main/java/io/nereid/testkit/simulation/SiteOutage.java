package io.nereid.testkit.simulation;

import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.Cancellable;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A site is silent while parts of the other two lose power in turn, also with old or empty disks.
 * P4: payments must resume each time, without the lost site and without the operator.
 */
final class SiteOutage {
  private static final Duration FAULT_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MAX_DOWNTIME = Duration.ofMillis(1_500);
  private static final Duration PROGRESS_BOUND = Duration.ofSeconds(15);
  private static final int MAX_POWER_LOSSES = 3;
  private static final int SEEDS_PER_OUTAGE = 4;

  private final RunContext context;
  private final Supervisor supervisor;
  private final Partitions partitions;
  private final DiskLosses disks;
  private final Wallets wallets;

  SiteOutage(
      RunContext context,
      Supervisor supervisor,
      Partitions partitions,
      DiskLosses disks,
      Wallets wallets) {
    this.context = context;
    this.supervisor = supervisor;
    this.partitions = partitions;
    this.disks = disks;
    this.wallets = wallets;
  }

  /** Under the first rules, some wallets cannot make their first payment. */
  static boolean isSelected(long seed, Scenario scenario) {
    return seed % SEEDS_PER_OUTAGE == 0 && !scenario.hasUpgrade();
  }

  /** Needs a healthy network, and returns once the site is reachable again. */
  void run() {
    context.listServers().forEach(disks::takeBackup);
    requirePayments("before the loss of a site");
    int lostSite = context.getRandom().nextInt(Sites.COUNT);
    List<Host> lostHosts = Sites.listHosts(context, lostSite);
    context.traceEvent("the site of " + lostHosts + " is silent");
    context.coverage().increment("site.outages");
    Cancellable silence = partitions.block(lostHosts, context.getSimulation().listHosts());
    boolean isPaying = true;
    for (int left = context.getRandom().nextInt(MAX_POWER_LOSSES); left >= 0 && isPaying; left--) {
      startPayments();
      context.getSimulation().runFor(FAULT_INTERVAL);
      List<Host> hosts = Sites.drawSecondFailure(context, lostSite);
      losePower(hosts);
      isPaying = requirePayments("after " + hosts + " lost power without " + lostHosts);
    }
    silence.cancel();
    context.traceEvent("the site returns");
  }

  private void losePower(List<Host> hosts) {
    Fault fault = context.drawElement(List.of(Fault.POWER_LOSS, Fault.OLD_DISK, Fault.EMPTY_DISK));
    context.traceEvent(fault + " " + hosts);
    context.coverage().increment("site", fault);
    // The power fails while payments are on their way.
    startPayments();
    context.getSimulation().runFor(context.drawDuration(Duration.ofMillis(60)));
    for (Host host : hosts) {
      boolean losesDisk = fault != Fault.POWER_LOSS && disks.isLossAllowed(host);
      supervisor.tryHold(host);
      host.losePower();
      if (losesDisk) {
        disks.loseDisk(host, fault);
      }
    }
    context.getSimulation().runFor(context.drawDuration(MAX_DOWNTIME));
    hosts.forEach(supervisor::release);
  }

  private Map<HonestWallet, Payment> startPayments() {
    Map<HonestWallet, Payment> payments = new LinkedHashMap<>();
    for (HonestWallet wallet : wallets.listHonestWallets()) {
      List<Address> recipients =
          wallets.listChannels().stream().filter(it -> !it.equals(wallet.getAddress())).toList();
      payments.put(wallet, wallet.startPayment(context.drawElement(recipients), 1));
    }
    return payments;
  }

  /** A payment is refused while its link is down, so each wallet repeats until one is final. */
  private boolean requirePayments(String occasion) {
    Duration deadline = context.getSimulation().getElapsedTime().plus(PROGRESS_BOUND);
    while (context.getSimulation().getElapsedTime().compareTo(deadline) < 0) {
      Map<HonestWallet, Payment> payments = startPayments();
      if (context
              .getSimulation()
              .tryRunUntil(
                  () -> payments.keySet().stream().allMatch(it -> it.getOpenPayments().isEmpty()),
                  deadline.minus(context.getSimulation().getElapsedTime()))
          && payments.entrySet().stream().allMatch(SiteOutage::isFinal)) {
        return true;
      }
    }
    context.reportViolation("P4", "SiteProgress", "a wallet made no payment in 15 s " + occasion);
    return false;
  }

  private static boolean isFinal(Map.Entry<HonestWallet, Payment> payment) {
    PaymentResult result = payment.getKey().getVerdicts().get(payment.getValue());
    return result != null && result.status() == PaymentResult.Status.FINAL;
  }
}
