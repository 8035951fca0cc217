package io.nereid.testkit.simulation;

import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The owners of all channels, and the random workload that they run. */
final class Wallets {
  /** What each channel starts with. Payments are up to a tenth of it. */
  static final long DEPOSIT = 100_000;

  private static final int MAX_OPEN_PAYMENTS = 6;

  private final RunContext context;
  private final List<HonestWallet> honestWallets = new ArrayList<>();
  private final List<MaliciousWallet> maliciousWallets = new ArrayList<>();
  private final List<GrantWorkload> grantWorkloads = new ArrayList<>();
  private final List<DrawWorkload> drawWorkloads = new ArrayList<>();
  private final Map<Address, SigningKey> keys = new LinkedHashMap<>();
  private final Set<Integer> exitingZones = new HashSet<>();

  /** By suspended zone, a wallet for the attacker's key, who keeps no evidence otherwise. */
  private final Map<Integer, HonestWallet> restoredWallets = new HashMap<>();

  Wallets(RunContext context, TrafficObserver traffic) {
    this.context = context;
    for (int zone = 0; zone < context.getZoneCount(); zone++) {
      for (int index = 0; index < context.scenario().walletsPerZone(); index++) {
        // Every other wallet has a key of an earlier release, without a home zone.
        boolean hasHomeZone = (context.getSimulation().getSeed() + honestWallets.size()) % 2 == 0;
        honestWallets.add(
            new HonestWallet(context, "wallet-" + zone + "-" + index, addOwner(zone, hasHomeZone)));
      }
      maliciousWallets.add(new MaliciousWallet(context, addOwner(zone, false), keys, traffic));
    }
    SigningKey serviceKey = SigningKey.generate(context.getRandom());
    context
        .cluster()
        .setPermissions(
            new Permissions(
                true,
                Stream.of(Permissions.Role.values())
                    .map(
                        role ->
                            new Permissions.ServiceKey(
                                role.name(), role, serviceKey.getPublicKey()))
                    .toList()));
    for (MaliciousWallet wallet : maliciousWallets) {
      grantWorkloads.add(new GrantWorkload(context, wallet.getOwner(), listChannels(), serviceKey));
      drawWorkloads.add(new DrawWorkload(context, wallet.getOwner(), listChannels()));
    }
  }

  List<Address> listChannels() {
    return List.copyOf(keys.keySet());
  }

  SigningKey getKey(Address channel) {
    return Objects.requireNonNull(keys.get(channel));
  }

  List<HonestWallet> listHonestWallets() {
    return Collections.unmodifiableList(honestWallets);
  }

  List<Host> listHosts() {
    return honestWallets.stream().map(HonestWallet::getHost).toList();
  }

  boolean isWalletHost(Host host) {
    return listHosts().contains(host);
  }

  void recordDiskLoss(Host host) {
    honestWallets.get(listHosts().indexOf(host)).recordDiskLoss();
  }

  void addDevices() {
    grantWorkloads.forEach(GrantWorkload::addDevice);
  }

  /** Pays, withdraws, deposits, exits and attacks for as long as {@code condition} holds. */
  void startWorkload(BooleanSupplier condition, Duration exitPeriod) {
    int gapMillis = context.scenario().paymentGapMillis();
    context.repeatWhile(condition, gapMillis, this::runHonestStep);
    context.repeatWhile(condition, 2 * gapMillis, this::runAttack);
    context.repeatWhile(condition, 2 * gapMillis, this::runGrantStep);
    context.repeatWhile(condition, 3 * gapMillis, this::runDrawStep);
    if (context.scenario().hasExits()) {
      int zone = context.getRandom().nextInt(context.getZoneCount());
      scheduleExit(zone, exitPeriod, () -> fileStaleExit(zone));
      if (context.getRandom().nextBoolean()) {
        HonestWallet wallet = context.drawElement(honestWallets);
        scheduleExit(wallet.getAddress().zone(), exitPeriod, wallet::startExit);
      }
    }
  }

  /** The fallback overpays an exit whose later debits nobody proves, which no rule can prevent. */
  private void scheduleExit(int zone, Duration maxDelay, Runnable exit) {
    Scenario.Incident incident = context.scenario().incidents().get(zone);
    if (incident != Scenario.Incident.ALL_WATCHTOWERS_LOST
        && incident != Scenario.Incident.ALL_DISKS_LOST) {
      context.schedule(context.drawDuration(maxDelay), exit);
    }
  }

  void fileStaleExit(int zone) {
    maliciousWallets.get(zone).fileStaleExit();
  }

  /** Makes every owner in {@code zone} exit. */
  void exitZone(int zone) {
    if (exitingZones.add(zone)) {
      listWallets(zone).forEach(HonestWallet::startExit);
      if (!isSuspended(zone)) {
        fileStaleExit(zone);
      }
    }
  }

  /** Repeats the exits from a zone without servers after its seal, as docs/wallet.md asks. */
  void repeatExits(int zone) {
    listWallets(zone).forEach(HonestWallet::repeatExit);
  }

  /** Ends the payments and attacks from {@code zone}. */
  void suspendZone(int zone) {
    restoredWallets.put(
        zone, new HonestWallet(context, "restored-" + zone, maliciousWallets.get(zone).getOwner()));
  }

  /** Makes every owner in the suspended {@code zone} store all the evidence of their channel. */
  CompletableFuture<Void> storeEvidence(int zone, Duration timeout) {
    return Futures.joinAll(listWallets(zone).map(wallet -> wallet.storeEvidence(timeout)).toList());
  }

  /** Returns whether {@code host} has a wallet whose files may be the only copy of its evidence. */
  boolean holdsLastEvidence(Host host) {
    return isSuspended(honestWallets.get(listHosts().indexOf(host)).getAddress().zone());
  }

  private boolean isSuspended(int zone) {
    return restoredWallets.containsKey(zone);
  }

  private Stream<HonestWallet> listWallets(int zone) {
    return Stream.concat(honestWallets.stream(), restoredWallets.values().stream())
        .filter(wallet -> wallet.getAddress().zone() == zone);
  }

  private void runAttack() {
    int zone = context.getRandom().nextInt(maliciousWallets.size());
    if (!isSuspended(zone)) {
      maliciousWallets.get(zone).runAttack();
    }
  }

  private void runGrantStep() {
    int zone = context.getRandom().nextInt(grantWorkloads.size());
    if (!isSuspended(zone)) {
      grantWorkloads.get(zone).runStep();
    }
  }

  private void runDrawStep() {
    int zone = context.getRandom().nextInt(drawWorkloads.size());
    if (!isSuspended(zone)) {
      drawWorkloads.get(zone).runStep();
    }
  }

  /** Returns whether the owners in {@code zone} have given it up. */
  boolean isExiting(int zone) {
    return exitingZones.contains(zone);
  }

  private void runHonestStep() {
    RandomGenerator random = context.getRandom();
    HonestWallet wallet = context.drawElement(honestWallets);
    if (wallet.getOpenPayments().size() >= MAX_OPEN_PAYMENTS
        || isSuspended(wallet.getAddress().zone())) {
      return;
    }
    Address sender = wallet.getAddress();
    switch (random.nextInt(20)) {
      case 0 -> wallet.startPayment(Address.ofLedgerAccount(sender.key()), drawAmount());
      case 1 -> wallet.startDeposit(drawAmount());
      case 2 -> wallet.startPayment(drawRecipient(sender), DEPOSIT);
      case 3, 4, 5 -> {
        for (int count = random.nextInt(2, 5); count > 0; count--) {
          wallet.startPayment(drawRecipient(sender), drawAmount());
        }
      }
      default -> wallet.startPayment(drawRecipient(sender), drawAmount());
    }
  }

  private long drawAmount() {
    return context.getRandom().nextLong(1, DEPOSIT / 10);
  }

  private Address drawRecipient(Address sender) {
    return context.drawElement(keys.keySet().stream().filter(it -> !it.equals(sender)).toList());
  }

  private ReadCredentials addOwner(int zone, boolean hasHomeZone) {
    RandomGenerator random = context.getRandom();
    ReadCredentials owner =
        ReadCredentials.ofOwner(
            zone, hasHomeZone ? SigningKey.generate(random, zone) : SigningKey.generate(random));
    keys.put(owner.channel(), owner.key());
    return owner;
  }
}
