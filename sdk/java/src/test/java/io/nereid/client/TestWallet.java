package io.nereid.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.store.WalletStore;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.DeviceOptions;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentLookup;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.grant.DeviceAuthorization;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A wallet process on a simulated cluster, with the blocking calls that tests need. */
public final class TestWallet implements Connection {
  public static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Small, so that the tests run on compacted stores. */
  private static final int SEGMENT_BYTES = 16 << 10;

  private final SimulatedCluster cluster;
  private final int zone;
  private final SigningKey key;
  private final DeviceAuthorization device;
  private final Host host;
  private final List<HttpRequest> requests = new ArrayList<>();
  private UnaryOperator<HttpRequest> rewriter = UnaryOperator.identity();
  private NetworkClient network;
  private AsyncWallet wallet;
  private long receivedBytes;

  public static SimulatedCluster startCluster(long seed) {
    SimulatedCluster cluster =
        new SimulatedCluster(
            new Simulation(seed), SimulatedCluster.Options.ofZones(2).withChallengeWindow(40));
    cluster.waitForLeader(0);
    cluster.waitForLeader(1);
    return cluster;
  }

  public TestWallet(SimulatedCluster cluster, int zone) {
    this(cluster, zone, SigningKey.generate(cluster.getSimulation().getRandom()));
  }

  private TestWallet(SimulatedCluster cluster, int zone, SigningKey key) {
    this(cluster, zone, key, null);
  }

  private TestWallet(
      SimulatedCluster cluster, int zone, SigningKey key, DeviceAuthorization device) {
    this.device = device;
    this.cluster = cluster;
    this.zone = zone;
    this.key = key;
    Simulation simulation = cluster.getSimulation();
    this.host =
        simulation.addClient(
            "wallet-" + simulation.listHosts().size(),
            started -> {
              network =
                  new NetworkClient(
                      started.getLoop(),
                      (url, request, timeout, listener) ->
                          started
                              .getHttpClient()
                              .send(url, rewriter.apply(request), timeout, listener),
                      cluster.getGenesis(),
                      cluster.getTopology());
              Disk store = started.getDisk().openDirectory("store");
              wallet =
                  device == null
                      ? new AsyncWallet(network, store, zone, key, SEGMENT_BYTES)
                      : new AsyncWallet(network, store, device, key);
            });
    simulation
        .getNetwork()
        .addResponseObserver(
            response -> {
              if (response.client() == host) {
                receivedBytes += response.body().size();
                requests.add(response.request());
              }
            });
  }

  /** Returns a wallet whose key has the home {@code zone}, as after {@code Wallet.create}. */
  public static TestWallet withHomeKey(SimulatedCluster cluster, int zone) {
    return new TestWallet(
        cluster, zone, SigningKey.generate(cluster.getSimulation().getRandom(), zone));
  }

  /** Returns a wallet as an earlier release created it: its store knows that its key is new. */
  public static TestWallet withGeneratedKey(SimulatedCluster cluster, int zone) {
    TestWallet wallet = new TestWallet(cluster, zone);
    WalletStore.markKeyGenerated(wallet.host.getDisk().openDirectory("store"), wallet.getAddress());
    wallet.host.restart();
    return wallet;
  }

  /** Returns a wallet that has this one's key and nothing else. */
  public TestWallet restoreFromKey() {
    return new TestWallet(cluster, zone, key, device);
  }

  /** Returns the wallet of a new device of this one's channel. */
  public TestWallet addDevice(DeviceOptions options) {
    SigningKey deviceKey = SigningKey.generate(cluster.getSimulation().getRandom(), zone + 1);
    return new TestWallet(
        cluster,
        zone,
        deviceKey,
        join(wallet.addDevice(deviceKey.getPublicKey(), options, TIMEOUT)));
  }

  public TestWallet restoreInZone(int otherZone) {
    return new TestWallet(cluster, otherZone, key);
  }

  /** Changes each later request on its way, as a compromised gateway could. */
  public TestWallet rewriteRequests(UnaryOperator<HttpRequest> newRewriter) {
    rewriter = newRewriter;
    return this;
  }

  /** Returns the size of all the response bodies that the wallet has received. */
  public long getReceivedBytes() {
    return receivedBytes;
  }

  /** Runs {@code action}, and returns the path of each request that a server answered meanwhile. */
  public List<String> recordRequests(Runnable action) {
    requests.clear();
    action.run();
    return requests.stream().map(HttpRequest::path).toList();
  }

  public PaymentLookup getPayment(TestWallet recipient, String reference) {
    return join(wallet.getPayment(recipient.getAddress(), reference, TIMEOUT));
  }

  public ExitView waitForExitPhase(ExitView.Phase phase) {
    return cluster.pollUntil(
        "exit phase " + phase,
        Duration.ofMinutes(5),
        () -> {
          cluster.getSimulation().runFor(Duration.ofMillis(500));
          return join(wallet.getExitStatus(TIMEOUT)).filter(exit -> exit.phase() == phase);
        });
  }

  public TestWallet fund(long amount) {
    String reference = Payment.generateReference(cluster.getSimulation().getRandom());
    assertThat(join(wallet.deposit(cluster.getTreasuryKey(), amount, reference, TIMEOUT)).status())
        .isEqualTo(PaymentResult.Status.FINAL);
    return this;
  }

  public Host getHost() {
    return host;
  }

  public AsyncWallet getCore() {
    return wallet;
  }

  public Address getAddress() {
    return wallet.getAddress();
  }

  public Signer getSigner() {
    return new Signer(network.getNetworkId(), getAddress(), key, device);
  }

  public ChannelViewer getViewer() {
    return new ChannelViewer(this, getSigner().toCredentials(), TIMEOUT);
  }

  public CompletableFuture<PaymentResult> startPayment(
      TestWallet recipient, long amount, String reference) {
    return wallet.pay(new Payment(recipient.getAddress(), amount, reference), TIMEOUT);
  }

  public PaymentResult pay(TestWallet recipient, long amount, String reference) {
    return join(startPayment(recipient, amount, reference));
  }

  /** Starts {@code count} payments of 1, whose references are {@code prefix} and their index. */
  public List<CompletableFuture<PaymentResult>> startPayments(
      TestWallet recipient, String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> startPayment(recipient, 1, prefix + i)).toList();
  }

  public List<PaymentResult> joinAll(List<CompletableFuture<PaymentResult>> results) {
    return results.stream().map(this::join).toList();
  }

  public long getBalance() {
    return join(wallet.getBalance(TIMEOUT)).balance();
  }

  public long getLedgerBalance() {
    return join(network.getLedger().getAccount(key.getPublicKey(), TIMEOUT)).balance();
  }

  @Override
  public NetworkClient getNetwork() {
    return network;
  }

  @Override
  public HttpClient getExternalHttpClient() {
    return host.getHttpClient();
  }

  @Override
  public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> operation) {
    return operation.get();
  }

  @Override
  public <T> T join(CompletableFuture<T> result) {
    cluster.getSimulation().runUntil(result::isDone, Duration.ofMinutes(2));
    if (result.isCompletedExceptionally()) {
      throw (RuntimeException) result.exceptionNow();
    }
    return result.join();
  }

  @Override
  public void close() {
    host.crash();
  }
}
