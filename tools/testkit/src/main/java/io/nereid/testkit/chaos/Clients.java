package io.nereid.testkit.chaos;

import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.LedgerHttpClient;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.submit.SubmitterOptions;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.Cancellable;
import io.nereid.testkit.bench.BenchTarget;
import io.nereid.testkit.check.HistoryChecker;
import io.nereid.testkit.check.probe.ConflictProbe;
import io.nereid.testkit.check.probe.FinalReads;
import io.nereid.testkit.check.probe.LedgerProbe;
import io.nereid.testkit.check.probe.ProbeContext;
import io.nereid.testkit.check.probe.ReadProbe;
import io.nereid.testkit.check.probe.StreamProbe;
import io.nereid.testkit.load.AccountKeys;
import io.nereid.testkit.load.LoadEngine;
import io.nereid.testkit.load.LoadRuntime;
import io.nereid.testkit.load.Shard;
import io.nereid.testkit.load.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The load and the probes of a chaos run, which all feed one checker. Calls block. */
public final class Clients implements AutoCloseable {
  /** Exceeds the 30 s of P4, so that the checker judges a slow transfer, not this timeout. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(45);

  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration READ_PERIOD = Duration.ofMillis(5);
  private static final long PROBE_BALANCE = 1_000_000_000;

  private final SigningKey treasuryKey;
  private final int zoneCount;
  private final HistoryChecker checker;
  private final PaymentMonitor payments;
  private final ControlledWorkload workload;
  private final LoadRuntime runtime;
  private final LoadEngine engine;
  private final Map<Address, Supplier<SigningKey>> keys = new ConcurrentHashMap<>();
  private final NetworkClient network;
  private final ProbeContext context;
  private final ReadProbe reads;
  private final StreamProbe streams;
  private final LedgerProbe ledger;
  private final ConflictProbe conflicts;
  private final FinalReads finalReads;
  private final List<Cancellable> probes = new ArrayList<>();
  private CompletableFuture<?> load = CompletableFuture.completedFuture(null);

  Clients(
      BenchTarget target,
      Workload source,
      SubmitterOptions submitter,
      long seed,
      HistoryChecker checker) {
    this.treasuryKey = target.treasuryKey();
    this.zoneCount = target.getZoneCount();
    this.checker = checker;
    this.payments = new PaymentMonitor(checker, zoneCount);
    this.workload = new ControlledWorkload(source);
    // Retries without backoff need more than one loop to saturate a cluster.
    int loopCount = submitter.backoff() ? 1 : zoneCount;
    this.runtime = new LoadRuntime(target.config(), loopCount, submitter, payments);
    this.engine =
        new LoadEngine(runtime.getSubmitters(), workload, Shard.ALL, treasuryKey, seed, payments);
    this.network = runtime.startClient("probes");
    this.context = new ProbeContext(network, checker, this::getKey);
    this.reads = new ReadProbe(context);
    this.streams = new StreamProbe(context);
    this.ledger = new LedgerProbe(context);
    this.conflicts = new ConflictProbe(context);
    this.finalReads = new FinalReads(context);
  }

  /** Runs {@code step} on the probes' event loop, and waits for its result. */
  public <T> T call(Function<NetworkClient, CompletableFuture<T>> step) {
    return runtime.await(callAsync(step));
  }

  /** Like {@link #call}, without waiting. */
  public <T> CompletableFuture<T> callAsync(Function<NetworkClient, CompletableFuture<T>> step) {
    return CompletableFuture.completedFuture(network).thenComposeAsync(step, network.getLoop());
  }

  /** Returns a new channel that the final reads can read. */
  public Address addChannel(int zone, SigningKey key) {
    Address channel = new Address(zone, key.getPublicKey());
    keys.put(channel, () -> key);
    return channel;
  }

  /** Returns a new channel with a deposit on the ledger, which its zone may not have seen yet. */
  public Address addFundedChannel(int zone, SigningKey key) {
    Address channel = addChannel(zone, key);
    call(_ -> submitDeposit(channel));
    return channel;
  }

  public ProbeContext getProbeContext() {
    return context;
  }

  public SigningKey getKey(Address channel) {
    return Objects.requireNonNull(keys.get(channel), () -> "no key for " + channel).get();
  }

  public long getStreamedCount() {
    return call(_ -> CompletableFuture.completedFuture(streams.getElementCount()));
  }

  public LoadEngine getEngine() {
    return engine;
  }

  public LoadRuntime getRuntime() {
    return runtime;
  }

  /** Multiplies the workload's rate by {@code factor} from now on. */
  public void setSpeed(double factor) {
    workload.setSpeed(factor);
  }

  /** From now on, the load declines a payment whose submitter is backlogged. */
  public void enableBackpressure() {
    workload.enableBackpressure();
  }

  /** Waits until the workload has ended by itself and every payment has a result. */
  public void waitForLoad() {
    runtime.await(load);
  }

  /** Offers no further payment, and stops every probe that reads or writes a channel. */
  public void stopLoad() {
    workload.stop();
    runOnLoop(() -> probes.forEach(Cancellable::cancel));
  }

  /** Records an audit whose cut holds every payment so far. It must become available. */
  public void readNextAudit() {
    call(_ -> ledger.readNextAudit(TIMEOUT));
  }

  /** Records the ledger's blocks and every channel's head. */
  public void readEverything() {
    call(_ -> finalReads.readEverything());
  }

  @Override
  public void close() {
    runtime.close();
  }

  PaymentMonitor getPayments() {
    return payments;
  }

  /** Funds the accounts, and starts the load and the probes. */
  void start(RandomGenerator random) {
    runtime.run(engine::deriveKeys);
    AccountKeys accounts = engine.getKeys();
    IntStream.range(0, accounts.getSize())
        .forEach(it -> keys.put(accounts.getAddress(it), () -> accounts.getSigningKey(it)));
    List<Address> spenders =
        IntStream.range(0, zoneCount)
            .mapToObj(zone -> addChannel(zone, SigningKey.generate(random)))
            .toList();
    List<CompletableFuture<?>> deposits = new ArrayList<>();
    runOnLoop(
        () -> {
          ledger.start();
          spenders.forEach(spender -> deposits.add(submitDeposit(spender)));
        });
    runtime.run(engine::fundAccounts);
    deposits.forEach(runtime::await);
    load = runtime.start(() -> engine.offerLoad(System.nanoTime(), DRAIN_TIMEOUT));
    runOnLoop(() -> startProbes(spenders));
  }

  /** Waits for every verdict, then reads back what the checker needs. */
  void finish() {
    stopLoad();
    if (call(_ -> ledger.readBlocks()).summary().zones().stream().anyMatch(ZoneAccount::isSealed)) {
      // The load would wait in vain for a sealed zone's answers.
      call(_ -> finalReads.readSealedZones());
      Waits.tryWaitUntil(DRAIN_TIMEOUT, () -> checker.getUnresolvedCount() == 0);
      runtime.await(
          CompletableFuture.runAsync(
              engine::abortLoad, runtime.getSubmitters().getFirst().getNetwork().getLoop()));
    }
    waitForLoad();
    Waits.tryWaitUntil(DRAIN_TIMEOUT, () -> checker.getUnresolvedCount() == 0);
    readNextAudit();
    readEverything();
  }

  Map<String, Long> countObservations() {
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("offered", payments.getOfferedCount());
    payments.getMissCounts().forEach((reason, count) -> counts.put("missed_" + reason, count));
    runOnLoop(
        () -> {
          counts.put("reads", reads.getAnswerCount());
          counts.put("streamed", streams.getElementCount());
          counts.put("conflicts", conflicts.getConflictCount());
          counts.put("audits", ledger.getAuditCount());
        });
    return counts;
  }

  private void startProbes(List<Address> spenders) {
    RandomGenerator random = network.getLoop().getRandom();
    AccountKeys accounts = engine.getKeys();
    probes.add(
        reads.start(
            READ_PERIOD,
            () ->
                switch (random.nextInt(3)) {
                  case 0 -> accounts.getAddress(payments.getLastFinal().sender());
                  case 1 -> accounts.getAddress(payments.getLastFinal().recipient());
                  default -> spenders.get(random.nextInt(zoneCount));
                }));
    for (int zone = 0; zone < zoneCount; zone++) {
      probes.add(
          conflicts.start(
              spenders.get(zone), addChannel((zone + 1) % zoneCount, SigningKey.generate(random))));
      probes.add(streams.start(spenders.get(zone)));
      // The last accounts are merchants of different zones.
      probes.add(
          streams.start(accounts.getAddress(Math.max(0, workload.getAccountCount() - 1 - zone))));
    }
  }

  private CompletableFuture<?> submitDeposit(Address channel) {

    Hash nonce = Hash.generate(network.getLoop().getRandom());
    DepositOrder order =
        new DepositOrder(
            network.getNetworkId(), treasuryKey.getPublicKey(), channel, PROBE_BALANCE, nonce);
    LedgerHttpClient client = network.getLedger();
    return client.submitUntilFound(
        order.sign(treasuryKey),
        timeout -> client.findDeposit(order.computeId(), timeout),
        Deadline.after(network.getLoop(), TIMEOUT));
  }

  /** Runs {@code task} on the probes' event loop. */
  public void runOnLoop(Runnable task) {
    runtime.await(CompletableFuture.runAsync(task, network.getLoop()));
  }
}
