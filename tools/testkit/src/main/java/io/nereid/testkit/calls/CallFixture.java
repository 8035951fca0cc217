package io.nereid.testkit.calls;

import io.nereid.client.ChannelViewer;
import io.nereid.client.Connection;
import io.nereid.client.Signer;
import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.submit.Submitter;
import io.nereid.client.submit.SubmitterObserver;
import io.nereid.client.submit.SubmitterOptions;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.cluster.LocalCluster;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.testkit.bench.BenchTarget;
import io.nereid.testkit.load.LoadRuntime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The wallets and chains that the calls read, all built by real payments. */
public final class CallFixture implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** The zone of every wallet. The payers are in all zones. */
  static final int ZONE = 0;

  private static final int PAYER_COUNT = 24;
  private static final int PAYMENTS_PER_ROUND = 256;

  /** A wallet directory, whose channel has received {@code creditCount} payments of 1. */
  public record Account(Path directory, Signer signer, int creditCount) {
    Address getAddress() {
      return signer.address();
    }

    Wallet openWallet() {
      Wallet wallet = Wallet.open(new WalletDirectory(directory), signer);
      wallet.setTimeout(TIMEOUT);
      return wallet;
    }
  }

  private final BenchTarget target;
  final Path directory;
  final Connection connection;
  final List<Payer> payers;
  private final LoadRuntime runtime;

  public CallFixture(BenchTarget target, Path directory) {
    this.target = target;
    this.directory = directory;
    ClientConfig config = target.config();
    Hash networkId = config.genesis().computeNetworkId();
    int zoneCount = config.genesis().zones().size();
    this.payers =
        IntStream.range(0, PAYER_COUNT).mapToObj(i -> new Payer(networkId, i % zoneCount)).toList();
    this.connection = Connection.open(config);
    this.runtime = new LoadRuntime(config, 1, SubmitterOptions.DEFAULT, SubmitterObserver.NONE);
  }

  LocalCluster getCluster() {
    return Objects.requireNonNull(target.cluster(), "the target is not a local cluster");
  }

  /** Funds the payers, and leaves {@link Payer#BALANCE} in each of {@code accounts}. */
  public void fundChannels(List<Account> accounts) {
    List<Address> channels =
        Stream.concat(
                payers.stream().map(Payer::getAddress), accounts.stream().map(Account::getAddress))
            .toList();
    try (Wallet treasury = createAccount("treasury", 0).openWallet()) {
      treasury.deposit(target.treasuryKey(), Payer.BALANCE * channels.size(), "funding");
      channels.forEach(channel -> requireFinal(treasury.pay(channel, Payer.BALANCE, "funding")));
    }
  }

  /** Creates an empty wallet. The caller sends it its {@code creditCount} payments. */
  public Account createAccount(String name, int creditCount) {
    WalletDirectory files =
        WalletDirectory.create(directory.resolve(name), target.config(), ZONE, null);
    return new Account(
        files.path(), Signer.unlock(files.readKeyFile(), () -> new char[0]), creditCount);
  }

  public ChannelViewer createViewer(Account account) {
    return new ChannelViewer(connection, account.signer().toCredentials(), TIMEOUT);
  }

  public static String formatReference(int index) {
    return "order-" + index;
  }

  public static int parseReference(String reference) {
    return Integer.parseInt(reference.substring(reference.indexOf('-') + 1));
  }

  /** Returns the channel {@code index} of a series that nobody spends from. */
  public static Address deriveAddress(int zone, int index) {
    Hash seed = Domain.SALT.hashWith(out -> out.writeLong(index));
    return new Address(zone, new SigningKey(seed).getPublicKey());
  }

  public Connection getConnection() {
    return connection;
  }

  static void requireFinal(PaymentResult result) {
    if (result.status() != PaymentResult.Status.FINAL) {
      throw new VerificationException(
          "the payment is " + result.status() + ", expected FINAL: " + result.message());
    }
  }

  /** Makes the payments 0 to {@code count - 1} in a closed loop. */
  public void payAll(int count, IntFunction<Payment> paymentOfIndex) {
    payWhile(() -> true, count, paymentOfIndex, _ -> {});
  }

  /**
   * Starts a payment from the payer that {@code index} selects. The result completes at its
   * verified receipt.
   */
  public synchronized CompletableFuture<Void> startPayment(int index, Payment payment) {
    Submitter submitter = runtime.getSubmitters().getFirst();
    return CompletableFuture.completedFuture(payers.get(index % payers.size()).signPayment(payment))
        .thenComposeAsync(
            submission -> Payer.submitTransfer(submitter, submission),
            submitter.getNetwork().getLoop());
  }

  /** Like {@link #payAll}, while {@code condition} holds. Reports each round's payment count. */
  void payWhile(
      BooleanSupplier condition,
      int count,
      IntFunction<Payment> paymentOfIndex,
      IntConsumer onRound) {
    AtomicInteger nextIndex = new AtomicInteger();
    Consumer<Payer> runRounds =
        payer -> {
          int from;
          while (condition.getAsBoolean()
              && (from = nextIndex.getAndAdd(PAYMENTS_PER_ROUND)) < count) {
            int to = Math.min(count, from + PAYMENTS_PER_ROUND);
            payer.payAll(runtime, IntStream.range(from, to).mapToObj(paymentOfIndex).toList());
            onRound.accept(to - from);
          }
        };
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      runtime.await(
          CompletableFuture.allOf(
              payers.stream()
                  .map(payer -> CompletableFuture.runAsync(() -> runRounds.accept(payer), threads))
                  .toArray(CompletableFuture<?>[]::new)));
    }
  }

  @Override
  public void close() {
    runtime.close();
    connection.close();
  }
}
