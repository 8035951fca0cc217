package io.nereid.testkit.simulation;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.simulator.Simulation;
import io.nereid.testkit.check.probe.LedgerProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Checks, once all faults have ended, that the network makes progress and has lost no money. */
final class HealedPhase {
  private static final Duration PROGRESS_BOUND = Duration.ofSeconds(30);
  private static final Duration DELIVERY_BOUND = Duration.ofSeconds(8);
  private static final Duration POLL_PERIOD = Duration.ofMillis(400);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Counted from the heal. The challenge window that follows ends within PROGRESS_BOUND. */
  private static final Duration DECOMMISSION_DELAY = Duration.ofSeconds(10);

  /** A close request, a seal, the fallback and the exit that pays it follow each other. */
  private static final int SETTLEMENT_WINDOWS = 6;

  /** What is not done yet, and by when after the heal it must be. */
  private record Problem(String description, Duration deadline) {}

  /** Changes with every transfer, deposit, exit, payout and seal. */
  record Activity(int signedDebitCount, List<List<?>> ledgerTotals) {}

  private final RunContext context;
  private final Wallets wallets;
  private final NetworkClient network;
  private final LedgerProbe ledger;
  private final TrafficObserver traffic;
  private final List<ZoneIncident> incidents;
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Duration healTime;
  private final Map<Integer, Duration> deliveryDeadlines = new HashMap<>();

  /** By wallet, the payment that shows that it can still pay. */
  private final Map<HonestWallet, Payment> trialPayments = new HashMap<>();

  /** The wallets that had reported no signed payment at the heal. */
  private final List<HonestWallet> walletsWithoutPayment;

  /** When each of them first reported one, counted from the heal. */
  private final Map<HonestWallet, Duration> firstPaymentTimes = new HashMap<>();

  HealedPhase(
      RunContext context,
      Wallets wallets,
      NetworkClient network,
      LedgerProbe ledger,
      TrafficObserver traffic,
      List<ZoneIncident> incidents) {
    this.context = context;
    this.wallets = wallets;
    this.network = network;
    this.ledger = ledger;
    this.traffic = traffic;
    this.incidents = incidents;
    this.cluster = context.cluster();
    this.simulation = context.getSimulation();
    this.healTime = simulation.getElapsedTime();
    this.walletsWithoutPayment =
        wallets.listHonestWallets().stream().filter(wallet -> !hasPaid(wallet)).toList();
  }

  private static boolean hasPaid(HonestWallet wallet) {
    return wallet.getOpenPayments().stream().anyMatch(wallet::isPending)
        || wallet.getVerdicts().values().stream().anyMatch(result -> result.debit() != null);
  }

  /**
   * P4: within 30 s, every wallet has made a new payment, and every payment has a verdict. Only one
   * that is pending to a destroyed or sealed zone may take longer: until soon after the ledger has
   * frozen that zone's books. Beside a zone whose history is lost, {@code not_sent} is an answer
   * too, until {@link #getUnsentDeadline}.
   */
  void checkProgress() {
    pollUntilNoProblem(
        "P4",
        "Progress",
        head -> {
          decommissionAbandonedZones(head);
          return findStall();
        });
  }

  /** A new store of a key without a home zone signs nothing until a destroyed zone is sealed. */
  private void decommissionAbandonedZones(LedgerHead head) {
    if (getTimeSinceHeal().compareTo(DECOMMISSION_DELAY) < 0) {
      return;
    }
    for (int zone = 0; zone < context.getZoneCount(); zone++) {
      Scenario.Incident incident = context.scenario().incidents().get(zone);
      ZoneAccount account = head.getZone(zone);
      if ((incident == Scenario.Incident.DESTRUCTION
              || incident == Scenario.Incident.LONE_WATCHTOWER)
          && isPaidOutWithoutSeal(account)) {
        context.traceEvent(
            "the operator retires the key of zone " + zone + ", whose slice is " + account.slice());
        incidents.get(zone).decommissionZone(account.getGeneration());
      }
    }
  }

  /**
   * P3 and P5: each slice comes to equal its zone's titles, and exits are paid in full. Returns the
   * activity at the start of the last poll.
   */
  Activity checkSettlement() {
    List<Activity> polls = new ArrayList<>();
    pollUntilNoProblem(
        "P3",
        "Settlement",
        head -> {
          polls.add(getActivity(head));
          return findUnsettledZone(head).map(text -> new Problem(text, getSettlementDeadline()));
        });
    return polls.isEmpty() ? getActivity(cluster.await(ledger.readBlocks())) : polls.getLast();
  }

  Activity getActivity(LedgerHead head) {
    return new Activity(
        traffic.getSignedDebitCount(),
        head.summary().zones().stream()
            .<List<?>>map(
                zone ->
                    List.of(
                        zone.depositsTotal(),
                        zone.withdrawalsPaid(),
                        zone.exitPayoutsPaid(),
                        zone.openExitCount(),
                        zone.sealedAt()))
            .toList());
  }

  /** Returns the sum of the ledger's accounts and its pool. It makes one request per account. */
  Int128 readSupply(LedgerHead head) {
    return Stream.concat(
            cluster.getGenesis().accounts().stream().map(Genesis.Account::key),
            wallets.listChannels().stream().map(Address::key))
        .map(key -> Int128.of(readBalance(key)))
        .reduce(head.summary().pool(), Int128::add);
  }

  /** P3: the ledger holds the money of the genesis, no more and no less. */
  void checkSupply(Int128 actual) {
    Int128 expected =
        cluster.getGenesis().accounts().stream()
            .map(account -> Int128.of(account.balance()))
            .reduce(Int128.ZERO, Int128::add);
    if (!actual.equals(expected)) {
      context.reportViolation("P3", "Supply", "the supply is " + actual + ", expected " + expected);
    }
  }

  /** P1 and P4: what a wallet told its owner agrees with the channel's chain. */
  void checkVerdicts(HonestWallet wallet, LedgerHead head) {
    if (context.checker().isHistoryLost(wallet.getAddress().zone())) {
      return;
    }
    Map<String, StateRecord> records = new HashMap<>();
    for (StateRecord record : readStates(wallet.getAddress(), head)) {
      if (records.put(record.terms().reference(), record) != null) {
        context.reportViolation("P4", "PaysOnce", record.terms().reference() + " was paid twice");
      }
    }
    wallet
        .getVerdicts()
        .forEach(
            (payment, result) -> {
              StateRecord record = records.get(payment.reference());
              boolean isConsistent =
                  (result.status() == Status.ABANDONED || result.status() == Status.NOT_SENT)
                      ? record == null
                      : record != null && record.state().debit().equals(result.debit());
              if (!isConsistent) {
                context.reportViolation(
                    "P4",
                    "WalletVerdicts",
                    "%s was reported as %s (%s), but its state is %s"
                        .formatted(payment.reference(), result.status(), result.reason(), record));
              }
            });
  }

  /** Polls until {@code findProblem} finds none, or one that is past its deadline. */
  private void pollUntilNoProblem(
      String promise, String invariant, Function<LedgerHead, Optional<Problem>> findProblem) {
    while (context.checker().listViolations().isEmpty()) {
      simulation.runFor(POLL_PERIOD);
      LedgerHead head = cluster.await(ledger.readBlocks());
      observeSeals(head);
      Problem problem = findProblem.apply(head).orElse(null);
      if (problem == null) {
        return;
      } else if (getTimeSinceHeal().compareTo(problem.deadline) > 0) {
        context.reportViolation(
            promise,
            invariant,
            problem.deadline.toSeconds() + " s after the heal, " + problem.description);
      }
    }
  }

  private void observeSeals(LedgerHead head) {
    for (int zone = 0; zone < context.getZoneCount(); zone++) {
      ZoneAccount account = head.getZone(zone);
      if (account.isSealed()) {
        wallets.exitZone(zone);
        if (head.getDisputes(zone).isFrozen()) {
          deliveryDeadlines.putIfAbsent(
              zone,
              Collections.max(List.of(PROGRESS_BOUND, getTimeSinceHeal().plus(DELIVERY_BOUND))));
        }
      }
    }
  }

  private Duration getTimeSinceHeal() {
    return simulation.getElapsedTime().minus(healTime);
  }

  private Duration getSettlementDeadline() {
    return PROGRESS_BOUND.plus(
        context.scenario().getChallengeWindow().multipliedBy(SETTLEMENT_WINDOWS));
  }

  /** Returns the problem with the earliest deadline. */
  private Optional<Problem> findStall() {
    List<Problem> problems = new ArrayList<>();
    for (HonestWallet wallet : wallets.listHonestWallets()) {
      if (wallets.isExiting(wallet.getAddress().zone())) {
        continue;
      }
      if (hasPaid(wallet)) {
        firstPaymentTimes.putIfAbsent(wallet, getTimeSinceHeal());
      }
      Duration unsentDeadline = getUnsentDeadline(wallet);
      for (Payment payment : wallet.getOpenPayments()) {
        int zone = payment.recipient().zone();
        Duration deadline =
            wallet.isPending(payment) && wallets.isExiting(zone)
                ? deliveryDeadlines.getOrDefault(zone, getSettlementDeadline())
                : wallet.isNotSent(payment)
                    ? unsentDeadline
                    : getSignedDeadline(wallet, payment, unsentDeadline);
        problems.add(new Problem(payment + " has no verdict", deadline));
      }
      if (!tryPayment(wallet)) {
        problems.add(new Problem(wallet.getHost() + " cannot pay", unsentDeadline));
      }
    }
    return problems.stream().min(Comparator.comparing(Problem::deadline));
  }

  /**
   * A key without a home zone may have paid in a zone whose history is lost. Without its store,
   * before its first payment or after its exit, it must sign nothing until the fallback shows that
   * nobody can tell (docs/payments.md).
   */
  private Duration getUnsentDeadline(HonestWallet wallet) {
    if (wallet.hasHomeZone()) {
      return PROGRESS_BOUND;
    }
    Duration deadline = PROGRESS_BOUND;
    for (int zone = 0; zone < context.getZoneCount(); zone++) {
      if (context.checker().isHistoryLost(zone)) {
        deadline =
            Collections.max(
                List.of(deadline, deliveryDeadlines.getOrDefault(zone, getSettlementDeadline())));
      }
    }
    if (wallet.hasLostStore() || wallet.isExiting()) {
      return deadline;
    } else if (!walletsWithoutPayment.contains(wallet)) {
      return PROGRESS_BOUND;
    }
    Duration afterFirstPayment =
        firstPaymentTimes.getOrDefault(wallet, deadline).plus(DELIVERY_BOUND);
    return Collections.max(
        List.of(PROGRESS_BOUND, Collections.min(List.of(afterFirstPayment, deadline))));
  }

  /** A payment that was rightly not sent until late needs a moment for its verdict. */
  private Duration getSignedDeadline(
      HonestWallet wallet, Payment payment, Duration unsentDeadline) {
    Duration afterWait = wallet.getLastUnsentTime(payment).minus(healTime).plus(DELIVERY_BOUND);
    return Collections.max(
        List.of(PROGRESS_BOUND, Collections.min(List.of(afterWait, unsentDeadline))));
  }

  /** Returns whether the wallet has paid another zone, or has been refused for a lasting reason. */
  private boolean tryPayment(HonestWallet wallet) {
    Payment trial = trialPayments.get(wallet);
    PaymentResult result = trial == null ? null : wallet.getVerdicts().get(trial);
    if (result != null
        && (result.status() == Status.FINAL
            || result.reason() == AbandonReason.INSUFFICIENT_FUNDS
            || (result.reason() == AbandonReason.CHANNEL_EXITING && wallet.isExiting()))) {
      return true;
    }
    if (trial == null || result != null) {
      Address sender = wallet.getAddress();
      Address recipient =
          wallets.listChannels().stream()
              .filter(channel -> !channel.equals(sender) && !wallets.isExiting(channel.zone()))
              .min(Comparator.comparing(channel -> channel.zone() == sender.zone()))
              .orElseThrow();
      trialPayments.put(wallet, wallet.startPayment(recipient, 1));
    }
    return false;
  }

  private Optional<String> findUnsettledZone(LedgerHead head) {
    for (int zone = 0; zone < context.getZoneCount(); zone++) {
      ZoneAccount account = head.getZone(zone);
      if (wallets.isExiting(zone) && isPaidOutWithoutSeal(account)) {
        incidents.get(zone).decommissionZone(account.getGeneration());
      }
      if (account.openExitCount() > 0
          || account.payoutsWaiting().signum() > 0
          || (!account.isSealed()
              && (account.unacknowledgedSince() > 0 || wallets.isExiting(zone)))) {
        return Optional.of("zone " + zone + " has open claims: " + account);
      }
    }
    // Zones in the fallback share their slices, so only their sum is defined.
    Int128 sharedSlice = Int128.ZERO;
    for (int zone = 0; zone < context.getZoneCount(); zone++) {
      if (head.getDisputes(zone).isInFallback()) {
        sharedSlice = sharedSlice.add(head.getZone(zone).slice());
        continue;
      }
      Optional<String> difference = compareSlice(zone, head.getZone(zone));
      if (difference.isPresent()) {
        return difference;
      }
    }
    return sharedSlice.signum() == 0
        ? Optional.empty()
        : Optional.of("the slices in the fallback add up to " + sharedSlice);
  }

  /** Returns whether a zone's owners have all their money, having exited before it was lost. */
  private static boolean isPaidOutWithoutSeal(ZoneAccount account) {
    return !account.isSealed()
        && account.unacknowledgedSince() == 0
        && account.openExitCount() == 0
        && account.slice().signum() == 0;
  }

  private Optional<String> compareSlice(int zone, ZoneAccount account) {
    Int128 titles = Int128.ZERO;
    for (Address channel : wallets.listChannels()) {
      if (channel.zone() != zone || account.isSealed()) {
        continue;
      }
      ChannelReader reader = createZoneReader(channel);
      ChannelView view =
          cluster
              .await(Futures.emptyOn(ErrorCode.UNAVAILABLE, reader.getView(TIMEOUT)))
              .orElse(null);
      if (view == null || (view.exiting() && view.balance().signum() != 0)) {
        return Optional.of("the zone's view of " + channel + " is " + view);
      }
      titles = titles.add(view.balance());
    }
    return titles.equals(account.slice())
        ? Optional.empty()
        : Optional.of("zone " + zone + " has the titles " + titles + " and " + account);
  }

  private long readBalance(PublicKey key) {
    return cluster.await(network.getLedger().getAccount(key, TIMEOUT)).balance();
  }

  /** Reads from the zone unless it is sealed, since one of its watchtowers may lag. */
  private List<StateRecord> readStates(Address channel, LedgerHead head) {
    int zone = channel.zone();
    ChannelReader reader =
        head.getZone(zone).isSealed()
            ? network.createStaleReader(getCredentials(channel), network.getWatchtowers(zone))
            : createZoneReader(channel);
    List<StateRecord> records = new ArrayList<>();
    Chain.Page<StateRecord> page;
    do {
      page =
          cluster.await(
              reader.readPage(
                  Chain.STATES, records.size() + 1L, ChannelReader.MAX_PAGE_SIZE, TIMEOUT));
      records.addAll(page.records());
    } while (records.size() < page.headSequence());
    return records;
  }

  private ChannelReader createZoneReader(Address channel) {
    return network.createReader(
        getCredentials(channel), network.getZone(channel.zone()).getServers());
  }

  private ReadCredentials getCredentials(Address channel) {
    return ReadCredentials.ofOwner(channel.zone(), wallets.getKey(channel));
  }
}
