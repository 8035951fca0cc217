package io.nereid.testkit.chaos.exit;

import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.rpc.FeedCursor;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.rpc.ServiceClient;
import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.DeviceOptions;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.cluster.ClusterOptions;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.grant.DeviceAuthorization;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantStatus;
import io.nereid.protocol.grant.Limits;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.chaos.fault.Fault;
import io.nereid.testkit.chaos.fault.NetworkFaults;
import io.nereid.testkit.chaos.fault.ProcessFaults;
import io.nereid.testkit.chaos.fault.Round;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * In each round a phone, a thief's copy of it, and a payee with a mandate and a hold pay through
 * one fault. The channel is then frozen, and the grants ended. At the end the owner exits a frozen
 * channel that has an open hold, and a reader of the feed has seen every debit once.
 */
final class Grants implements Scenario {
  private static final long DEPOSIT = 1_000_000;
  private static final long AMOUNT = 10;
  private static final Limits LIMITS = new Limits(AMOUNT, 20 * AMOUNT, 1_000);

  private static final int CAPPED_PAYMENTS = 4;
  private static final int MAX_CAPPED_ATTEMPTS = 1_000;
  private static final Limits CAPPED_LIMITS = new Limits(AMOUNT, CAPPED_PAYMENTS * AMOUNT, 0);

  /** More than a round can capture, so that some of it is always held. */
  private static final long HOLD_TOTAL = DEPOSIT / 2;

  private static final Duration TIMEOUT = Waits.RECOVERY_TIMEOUT;
  private static final List<Fault> FAULTS =
      List.of(ProcessFaults::killLeader, ProcessFaults::loseWatchtower);

  private final ExitOptions options;
  private final SigningKey serviceKey = SigningKey.generate(new SecureRandom());
  private final AtomicInteger deviceRefusalCount = new AtomicInteger();
  private final AtomicInteger periodRefusalCount = new AtomicInteger();

  /** A device's wallet, and one that was opened from a copy of its key. */
  private record Phone(PublicKey key, Hash grantId, Wallet wallet, Wallet copy)
      implements AutoCloseable {
    @Override
    public void close() {
      try (copy) {
        wallet.close();
      }
    }
  }

  Grants(ExitOptions options) {
    this.options = options;
  }

  @Override
  public boolean needsProxy(NodeId source, NodeId destination) {
    return true;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    return NetworkFaults.addWatchtowers(options.configureLedger(cluster, 200, 150));
  }

  @Override
  public void run(ChaosRun run) {
    run.waitUntilHealthy();
    ServiceClient service =
        run.getClients()
            .call(
                network ->
                    CompletableFuture.completedFuture(new ServiceClient(network, serviceKey)));
    Address shop = run.getClients().addChannel(1, SigningKey.generate(run.getRandom()));
    try (Wallet owner = Wallets.openNewWallet(run, 0);
        PayeeServers payee = new PayeeServers(run, shop)) {
      Wallets.requireFinal(
          "the deposit",
          owner.deposit(run.getCluster().getTreasuryKey(), DEPOSIT, "funds").status());
      // Nodes that adopt a new topology connect without the proxies, so the partition comes first.
      try (Phone phone = addPhone(run, owner, LIMITS)) {
        payThroughFault(
            run,
            owner,
            payee,
            phone,
            shop,
            new Round(run, 0, 0, true, run.getRandom()),
            NetworkFaults::partitionNodes);
        checkRevocation(run, owner, phone, shop);
      }
      issueServiceKeys(run);
      for (int round = 0; round < FAULTS.size() || !run.isDurationElapsed(); round++) {
        try (Phone phone = addPhone(run, owner, LIMITS)) {
          payThroughFault(
              run,
              owner,
              payee,
              phone,
              shop,
              new Round(run, 0, round / FAULTS.size(), true, run.getRandom()),
              FAULTS.get(round % FAULTS.size()));
          checkFreeze(run, service, phone, shop);
          checkRevocation(run, owner, phone, shop);
        }
      }
      run.recordMeasurement("period_refusals", periodRefusalCount.get());
      run.requireTiming(
          periodRefusalCount.get() > 0, "GrantLimit", "no racing phone reached its period's limit");
      long debitTotal = checkFeed(run, service, owner.getAddress());
      exitWithDeviceEvidence(run, service, owner, payee, DEPOSIT - debitTotal);
    }
  }

  private void issueServiceKeys(ChaosRun run) {
    run.getCluster()
        .getDeployment()
        .changePermissions(
            new Permissions(
                true,
                Stream.of(Permissions.Role.values())
                    .map(
                        role ->
                            new Permissions.ServiceKey(
                                role.name(), role, serviceKey.getPublicKey()))
                    .toList()));
  }

  /**
   * The phone and its copy pay in turn. Their period never ends, so they reach its limit on a
   * machine of any speed.
   */
  private void payUntilRefused(ChaosRun run, Phone phone, Address shop) {
    int finalCount = 0;
    for (int index = 0; finalCount <= CAPPED_PAYMENTS; index++) {
      if (index == MAX_CAPPED_ATTEMPTS) {
        run.require(false, "GrantLimit", "none of a phone's " + index + " payments met its limit");
        return;
      }
      Wallet wallet = index % 2 == 0 ? phone.wallet : phone.copy;
      Payment payment = new Payment(shop, AMOUNT, phone.grantId + "/" + index, null);
      PaymentResult result = payUntilDecided(wallet, payment);
      if (result.reason() == AbandonReason.GRANT_LIMIT) {
        run.recordMeasurement("device_refusals", deviceRefusalCount.incrementAndGet());
        break;
      }
      finalCount += result.status() == PaymentResult.Status.FINAL ? 1 : 0;
    }
    run.require(
        finalCount == CAPPED_PAYMENTS,
        "GrantLimit",
        "a phone made " + finalCount + " payments, expected its limit of " + CAPPED_PAYMENTS);
  }

  private static PaymentResult payUntilDecided(Wallet wallet, Payment payment) {
    AtomicReference<PaymentResult> result = new AtomicReference<>();
    Waits.waitUntil(
        "a verdict on " + payment.reference(),
        () -> {
          PaymentResult latest = wallet.payAsync(payment).join();
          result.set(latest);
          return latest.status() == PaymentResult.Status.FINAL || latest.reason() != null;
        });
    return Objects.requireNonNull(result.get());
  }

  private static Phone addPhone(ChaosRun run, Wallet owner, Limits limits) {
    SigningKey key = SigningKey.generate(run.getRandom());
    DeviceAuthorization authorization =
        owner.addDevice(
            key.getPublicKey(), new DeviceOptions(limits, Duration.ofHours(1), "phone"));
    // A wallet's directory is named after its key's own address, so the zones differ.
    List<Wallet> wallets = new ArrayList<>();
    for (int zone = 0; zone < 2; zone++) {
      Path directory = Wallets.createWallet(run, zone, key);
      new WalletDirectory(directory).installDevice(authorization);
      wallets.add(Wallets.openWallet(directory));
    }
    return new Phone(
        key.getPublicKey(),
        authorization.grant().terms().computeId(),
        wallets.getFirst(),
        wallets.getLast());
  }

  /**
   * Each grant has several signers of the same references, who are faster than its limit allows.
   * The phone's mandate shares its limit, and every other payment is a split.
   */
  private void payThroughFault(
      ChaosRun run,
      Wallet owner,
      PayeeServers payee,
      Phone phone,
      Address shop,
      Round round,
      Fault fault) {
    GrantChain mandate = payee.createMandate(phone.wallet, LIMITS, "music");
    GrantChain hold = payee.placeHold(owner, HOLD_TOTAL, "ride");
    List<IntPredicate> payers = new ArrayList<>();
    Address platform = run.getClients().addChannel(0, SigningKey.generate(run.getRandom()));
    List<Split.Part> fee = List.of(new Split.Part(platform, 1));
    for (Wallet wallet : List.of(phone.wallet, phone.copy)) {
      payers.add(
          index -> {
            String reference = phone.grantId + "/" + index;
            Payment payment = new Payment(shop, AMOUNT, reference, index % 2 == 0 ? null : fee);
            AbandonReason reason = wallet.payAsync(payment).join().reason();
            if (reason == AbandonReason.GRANT_LIMIT) {
              periodRefusalCount.incrementAndGet();
            }
            return reason == null;
          });
    }
    payers.addAll(payee.listDrawers(mandate, AMOUNT));
    payers.addAll(payee.listDrawers(hold, AMOUNT));
    AtomicBoolean isHealed = new AtomicBoolean();
    try (Phone cappedPhone = addPhone(run, owner, CAPPED_LIMITS);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<Void>> tasks = new ArrayList<>();
      tasks.add(CompletableFuture.runAsync(() -> payUntilRefused(run, cappedPhone, shop), threads));
      for (IntPredicate payer : payers) {
        tasks.add(CompletableFuture.runAsync(() -> payUntilHealed(payer, isHealed), threads));
      }
      try {
        fault.inject(round);
        run.waitUntilHealthy();
      } finally {
        isHealed.set(true);
      }
      tasks.forEach(CompletableFuture::join);
      owner.revokeDevice(cappedPhone.key);
    }
    endPayeeGrants(run, owner, payee, mandate, hold);
  }

  private static void payUntilHealed(IntPredicate payer, AtomicBoolean isHealed) {
    for (int index = 0; !isHealed.get(); index++) {
      if (!payer.test(index)) {
        Waits.sleep(Duration.ofMillis(100));
      }
    }
  }

  /** First the owner tries to spend one unit of what the hold still reserves. */
  private static void endPayeeGrants(
      ChaosRun run, Wallet owner, PayeeServers payee, GrantChain mandate, GrantChain hold) {
    owner.endMandate(mandate.terms());
    long heldAmount = payee.getPayee().getGrantStatus(hold).remainder();
    long amount = owner.getBalance().balance() - heldAmount + 1;
    PaymentResult overdraft =
        owner.pay(hold.requireRecipient(), amount, "held/" + hold.terms().number());
    run.require(
        overdraft.reason() == AbandonReason.INSUFFICIENT_FUNDS,
        "HeldFunds",
        "a payment of held money ended with " + overdraft);
    payee.getPayee().voidHold(hold);
    ChannelView view = owner.await(core -> core.getReader().getView(TIMEOUT));
    for (GrantChain grant : List.of(mandate, hold)) {
      run.getChecker().recordGrantEnd(grant.terms().computeId(), view);
      payee.requireEnded(grant, GrantStatus.State.ENDED);
    }
  }

  private static void checkFreeze(ChaosRun run, ServiceClient service, Phone phone, Address shop) {
    Address channel = phone.wallet.getAddress();
    run.getClients().call(_ -> service.setFrozen(channel, true, TIMEOUT));
    PaymentResult result = phone.wallet.pay(shop, AMOUNT, phone.grantId + "/frozen");
    run.require(
        result.reason() == AbandonReason.CHANNEL_FROZEN,
        "Freeze",
        "a frozen channel's payment ended with " + result);
    run.getClients().call(_ -> service.setFrozen(channel, false, TIMEOUT));
  }

  private static void checkRevocation(ChaosRun run, Wallet owner, Phone phone, Address shop) {
    owner.revokeDevice(phone.key);
    run.getChecker()
        .recordGrantEnd(phone.grantId, owner.await(core -> core.getReader().getView(TIMEOUT)));
    run.require(
        isDenied(phone.copy::getBalance), "RevokedRead", "a revoked phone read the balance");
    run.require(
        isDenied(
            () -> {
              if (phone.copy.pay(shop, AMOUNT, phone.grantId + "/revoked").status()
                  == PaymentResult.Status.NOT_SENT) {
                throw new ApiException(ErrorCode.UNAUTHORIZED, "the payment was not sent");
              }
            }),
        "RevokedPayment",
        "a revoked phone's payment got a verdict");
  }

  private static boolean isDenied(Runnable call) {
    try {
      call.run();
      return false;
    } catch (ApiException e) {
      return e.getError().code() == ErrorCode.UNAUTHORIZED;
    }
  }

  /** Returns the sum of the channel's debits, which the feed must hold in order and once each. */
  private static long checkFeed(ChaosRun run, ServiceClient service, Address channel) {
    ChannelView view =
        run.getClients()
            .call(
                network ->
                    network
                        .createReader(ReadCredentials.ofOwner(0, run.getClients().getKey(channel)))
                        .getView(TIMEOUT));
    List<Transfer> debits = new ArrayList<>();
    for (FeedCursor cursor = FeedCursor.createInitial(0); cursor.height() < view.blockHeight(); ) {
      FeedCursor start = cursor;
      for (ProvenBlock block : run.getClients().call(_ -> service.readBlocks(start, TIMEOUT))) {
        cursor = cursor.advanceTo(block.getHeader());
        for (Entry entry : block.getBlock().entries()) {
          if (entry instanceof Entry.Debit debit
              && debit.transfer().terms().sender().equals(channel)) {
            debits.add(debit.transfer().terms());
          }
        }
      }
    }
    run.require(
        debits.stream()
            .map(Transfer::sequence)
            .toList()
            .equals(LongStream.rangeClosed(1, view.sequence()).boxed().toList()),
        "Feed",
        "the feed has " + debits.size() + " debits, expected the states 1 to " + view.sequence());
    run.require(
        debits.stream().map(Transfer::reference).distinct().count() == debits.size(),
        "PaidOnce",
        "a reference was paid twice");
    run.recordMeasurement(
        "draws", debits.stream().filter(it -> it.reference().startsWith("draw/")).count());
    run.recordMeasurement(
        "device_payments",
        debits.stream().filter(it -> !it.reference().startsWith("draw/")).count());
    run.recordMeasurement("split_parts", debits.stream().filter(it -> it.split() != null).count());
    return debits.stream().mapToLong(Transfer::amount).sum();
  }

  private static void exitWithDeviceEvidence(
      ChaosRun run, ServiceClient service, Wallet owner, PayeeServers payee, long expected) {
    LedgerTally ledger = new LedgerTally(run);
    GrantChain hold = payee.placeHold(owner, expected, "open");
    GrantChain mandate = payee.createMandate(owner, LIMITS, "open");
    try (Phone phone = addPhone(run, owner, LIMITS)) {
      run.getClients().call(_ -> service.setFrozen(owner.getAddress(), true, TIMEOUT));
      phone.wallet.refreshEvidence();
      owner.importEvidence(phone.wallet.exportEvidence());
    }
    owner.exit();
    ledger.waitUntil("the exit", 0, _ -> ledger.getExits().size() == 1);
    ledger.waitForPayouts();
    Stream.of(hold, mandate).forEach(it -> payee.requireEnded(it, GrantStatus.State.EXITED));
    run.recordMeasurement("exits_paid_exactly", WalletExit.countExact(run, owner, expected));
  }
}
