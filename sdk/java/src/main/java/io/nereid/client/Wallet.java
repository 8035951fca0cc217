package io.nereid.client;

import io.nereid.client.store.ReceivedCredits;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.Balance;
import io.nereid.client.wallet.DepositResult;
import io.nereid.client.wallet.DeviceOptions;
import io.nereid.client.wallet.EvidenceBackup;
import io.nereid.client.wallet.EvidenceSource;
import io.nereid.client.wallet.ExitResult;
import io.nereid.client.wallet.HoldOptions;
import io.nereid.client.wallet.MandateOptions;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentLookup;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.SplitReceipt;
import io.nereid.protocol.grant.ActiveGrant;
import io.nereid.protocol.grant.DeviceAuthorization;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.runtime.config.ClientConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A wallet with blocking calls. Thread-safe: payments from several threads are pipelined. Amounts
 * are in minor units. {@link AsyncWallet} documents each operation's guarantees.
 *
 * {@snippet :
 * try (Wallet wallet = Wallet.open(Path.of("alice"), () -> passphrase)) {
 *   PaymentResult result = wallet.pay(shop, wallet.getAmounts().parse("12.50"), "order-1042");
 * }
 * }
 */
public final class Wallet implements AutoCloseable {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  static final String STORE_NAME = "store";

  private final WalletDirectory.Lock lock;
  private final Connection connection;
  private final Signer signer;
  private final ReceivedCredits receivedCredits;
  private final AsyncWallet core;
  private volatile Duration timeout = DEFAULT_TIMEOUT;

  private Wallet(
      WalletDirectory files, WalletDirectory.Lock lock, Connection connection, Signer signer) {
    String instanceId = files.readStoreInstanceId();
    String firstId = files.readFirstInstanceId();
    this.receivedCredits = files.getReceivedCredits(signer.address(), connection);
    this.lock = lock;
    this.connection = connection;
    this.signer = signer;
    this.core =
        connection.call(
            () ->
                signer.device() == null
                    ? new AsyncWallet(
                        connection.getNetwork(), lock.disk(), signer.address().zone(), signer.key())
                    : new AsyncWallet(
                        connection.getNetwork(), lock.disk(), signer.device(), signer.key()));
    connection.await(() -> core.recordStoreInstance(instanceId, firstId));
  }

  /** Creates a wallet with a new key, encrypted with {@code passphrase}, and opens it. */
  public static Wallet create(Path directory, ClientConfig config, int zone, char[] passphrase) {
    WalletDirectory.create(directory, config, zone, passphrase);
    return open(directory, () -> passphrase);
  }

  /**
   * Opens and locks the wallet in {@code directory}, without contacting a server.
   *
   * @param passphrase called only if the key is encrypted
   * @throws WalletDirectory.LockedException if the wallet is open already
   */
  public static Wallet open(Path directory, Supplier<char[]> passphrase) {
    WalletDirectory files = new WalletDirectory(directory);
    return open(
        files,
        Signer.unlock(files.readKeyFile(), passphrase).withDevice(files.findDeviceAuthorization()));
  }

  /** Like {@link #open(Path, Supplier)}, with a key that is unlocked already. */
  public static Wallet open(WalletDirectory files, Signer signer) {
    return open(files, signer, unused -> files.connect());
  }

  /** Opens the wallet on the connection that {@code connector} returns, and closes that with it. */
  public static Wallet open(
      WalletDirectory files, Signer signer, Function<ClientConfig, Connection> connector) {
    ClientConfig config = files.readConfig();
    KeyRegistry.fromGenesis(config.genesis()).requireNetwork(signer.networkId());
    WalletDirectory.Lock lock = files.lock(STORE_NAME);
    Connection connection = null;
    try {
      connection = connector.apply(config);
      return new Wallet(files, lock, connection, signer);
    } catch (RuntimeException e) {
      if (connection != null) {
        connection.close();
      }
      lock.close();
      throw e;
    }
  }

  /** Sets the limit of each later call. */
  public void setTimeout(Duration timeout) {
    this.timeout = timeout;
  }

  public Address getAddress() {
    return core.getAddress();
  }

  public Address getLedgerAccount() {
    return core.getLedgerAccount();
  }

  public Amounts getAmounts() {
    return new Amounts(connection.getNetwork().getGenesis().currency());
  }

  /** Returns the channel's history and streams. A stream saves each credit before it returns it. */
  public ChannelViewer getViewer() {
    return new ChannelViewer(connection, signer.toCredentials(), timeout)
        .withCreditStore(receivedCredits::saveCredits);
  }

  /** Pays once per {@code recipient} and {@code reference}. An interrupt aborts the payment. */
  public PaymentResult pay(Address recipient, long amount, String reference) {
    return joinPayment(payAsync(new Payment(recipient, amount, reference)));
  }

  /** The blocking form of {@link AsyncWallet#payWithNewReference}. */
  public PaymentResult payWithNewReference(Payment payment) {
    return joinPayment(startPayment(payment, () -> core.payWithNewReference(payment, timeout)));
  }

  /** Starts a payment. Dependent stages of the result run on the event loop and must not block. */
  public CompletableFuture<PaymentResult> payAsync(Payment payment) {
    return startPayment(payment, () -> core.pay(payment, timeout));
  }

  public PaymentResult pay(Invoice invoice) {
    return joinPayment(
        startPayment(Payment.fromInvoice(invoice), () -> core.payInvoice(invoice, timeout)));
  }

  /** Ends the open calls for a payment with what is known now, as their timeouts would. */
  public void abortPayment(Address recipient, String reference) {
    Payment.Key key = new Payment.Key(recipient, reference);
    connection.getNetwork().getLoop().execute(() -> core.abortPayment(key));
  }

  /** Returns what became of a payment by any copy of the wallet. It never signs or sends one. */
  public PaymentLookup getPayment(Address recipient, String reference) {
    return connection.await(() -> core.getPayment(recipient, reference, timeout));
  }

  /** Returns the stored payments that are unknown or pending. It needs no server. */
  public List<PaymentResult> listUnresolvedPayments() {
    return connection.call(core::listUnresolvedPayments);
  }

  /** Refunds all of a received payment, once. */
  public PaymentResult refund(Receipt received) {
    return refund(received, received.terms().amount(), RefundReference.FULL_REFUND_KEY);
  }

  /** Refunds {@code amount} of a received payment, once per {@code key}. */
  public PaymentResult refund(Receipt received, long amount, String key) {
    return joinPayment(
        startPayment(
            Payment.ofRefund(received, amount, key),
            () -> core.refund(received, amount, key, timeout)));
  }

  /** Deposits from the wallet's own ledger account, once per amount and {@code reference}. */
  public DepositResult deposit(long amount, String reference) {
    return deposit(signer.key(), amount, reference);
  }

  /** Deposits from the ledger account of {@code accountKey}. */
  public DepositResult deposit(SigningKey accountKey, long amount, String reference) {
    return connection.await(() -> core.deposit(accountKey, amount, reference, timeout));
  }

  public PaymentResult withdraw(long amount, String reference) {
    return pay(getLedgerAccount(), amount, reference);
  }

  public Balance getBalance() {
    return connection.await(() -> core.getBalance(timeout));
  }

  /** Returns the part of the balance that holds reserve. No signature covers it. */
  public long getHeldAmount() {
    return connection.await(() -> core.getReader().getHeldAmount(timeout));
  }

  public Balance getStoredBalance() {
    importReceivedCredits();
    return connection.call(core::getStoredBalance);
  }

  public long getLedgerBalance() {
    return connection
        .await(() -> connection.getNetwork().getLedger().getAccount(getAddress().key(), timeout))
        .balance();
  }

  public Balance synchronize() {
    return connection.await(() -> core.synchronize(timeout));
  }

  /** Signs an invoice that expires after {@code lifetime}, also if the local clock is wrong. */
  public Invoice createInvoice(
      long amount, String reference, String description, Duration lifetime) {
    return createInvoice(amount, reference, description, connection.readTime().plus(lifetime));
  }

  public Invoice createInvoice(
      long amount, String reference, String description, Instant expiresAt) {
    return signer.signInvoice(amount, reference, description, expiresAt);
  }

  /** Signs an invoice whose payment also pays {@code shares} of {@code amount}, all or none. */
  public Invoice createInvoice(
      long amount,
      String reference,
      String description,
      Duration lifetime,
      List<Split.Part> shares) {
    return signer.signInvoice(
        amount, reference, description, connection.readTime().plus(lifetime), shares);
  }

  public Delegation createDelegation(PublicKey delegate, Instant expiresAt) {
    return signer.signDelegation(delegate, expiresAt);
  }

  /**
   * Ends the reads and streams of {@code delegate} for good, and its payments if it is a device.
   */
  public void revokeDelegate(PublicKey delegate) {
    connection.await(
        () -> connection.getNetwork().revokeReadAccess(signer.signRevocation(delegate), timeout));
  }

  /** The blocking form of {@link AsyncWallet#addDevice}. */
  public DeviceAuthorization addDevice(PublicKey device, DeviceOptions options) {
    return connection.await(() -> core.addDevice(device, options, timeout));
  }

  /** Ends the payments and reads of {@code device} for good, and returns the grants that it had. */
  public List<ActiveGrant> revokeDevice(PublicKey device) {
    return connection.await(() -> core.revokeDevice(device, timeout));
  }

  /** The blocking form of {@link AsyncWallet#createMandate}. */
  public GrantEvidence createMandate(MandateOptions options) {
    return connection.await(() -> core.createMandate(options, timeout));
  }

  /** The blocking form of {@link AsyncWallet#placeHold}. */
  public GrantEvidence placeHold(HoldOptions options) {
    return connection.await(() -> core.placeHold(options, timeout));
  }

  /** The blocking form of {@link AsyncWallet#endMandate}. */
  public void endMandate(Grant.Terms mandate) {
    connection.await(() -> core.endMandate(mandate, timeout));
  }

  /** Returns the calls that draw on other channels' mandates and holds. */
  public BlockingPayee getPayee() {
    return new BlockingPayee(connection, core.getPayee(), () -> timeout);
  }

  /** Returns the channel's grants and policy, with what each has spent. */
  public GrantList listGrants() {
    return connection.await(() -> core.getReader().listGrants(timeout));
  }

  /** Returns normally if the three signatures of {@code receipt} are valid. */
  public void verifyReceipt(Receipt receipt) {
    connection.await(() -> connection.getNetwork().verifyReceipt(receipt, timeout));
  }

  /** Returns normally if {@code proof} shows the debit of every part of its split. */
  public void verifySplitReceipt(SplitReceipt proof) {
    proof.requireConsistent();
    verifyReceipt(proof.receipt());
  }

  public EvidenceSource refreshEvidence() {
    return connection.await(() -> core.refreshEvidence(timeout));
  }

  public EvidenceBackup exportEvidence() {
    importReceivedCredits();
    return connection.call(core::exportEvidence);
  }

  public void importEvidence(EvidenceBackup backup) {
    connection.await(() -> core.importEvidence(backup, timeout));
  }

  /** An invalid file in {@code received/} is skipped with a warning, and stops no exit. */
  public ExitResult exit() {
    Logger log = LoggerFactory.getLogger(Wallet.class);
    List<CreditRecord> credits =
        receivedCredits
            .listBackups((file, failure) -> log.warn("Skipped {}: {}", file, failure.getMessage()))
            .stream()
            .flatMap(backup -> backup.listAllCredits().stream())
            .toList();
    int invalidCount = connection.await(() -> core.importValidCredits(credits, timeout));
    if (invalidCount > 0) {
      log.warn("Skipped {} received credits that the zone's keys do not confirm", invalidCount);
    }
    return connection.await(() -> core.exit(timeout));
  }

  public Optional<ExitView> getExitStatus() {
    return connection.await(() -> core.getExitStatus(timeout));
  }

  /** Runs {@code operation} with the asynchronous wallet on its event loop, and waits for it. */
  public <T> T await(Function<AsyncWallet, CompletableFuture<T>> operation) {
    return connection.await(() -> operation.apply(core));
  }

  private CompletableFuture<PaymentResult> startPayment(
      Payment payment, Supplier<CompletableFuture<PaymentResult>> operation) {
    CompletableFuture<PaymentResult> result = connection.submit(operation);
    var unused =
        result.whenComplete(
            (ignored, unusedResult) -> {
              if (result.isCancelled()) {
                abortPayment(payment.recipient(), payment.reference());
              }
            });
    return result;
  }

  private PaymentResult joinPayment(CompletableFuture<PaymentResult> result) {
    try {
      return connection.join(result);
    } finally {
      result.cancel(false);
    }
  }

  private void importReceivedCredits() {
    receivedCredits.listBackups().forEach(this::importEvidence);
  }

  /** Releases the lock. Transfers in flight stay listed as unresolved, and are not sent again. */
  @Override
  public void close() {
    try (lock;
        core) {
      connection.close();
    }
  }
}
