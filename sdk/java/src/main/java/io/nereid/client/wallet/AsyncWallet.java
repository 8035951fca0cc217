package io.nereid.client.wallet;

import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.store.WalletStore;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.disk.Disk;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The wallet of one channel. Owned by the event loop: call it there, and its futures complete
 * there. Amounts are in minor units. An invalid argument throws at once and changes nothing. No
 * future outlasts its timeout; a payment reports that as a status, other calls as {@code
 * UNAVAILABLE}.
 */
public final class AsyncWallet implements AutoCloseable {
  /** A transfer that the wallet has signed. {@code isFinal} means that it holds the receipt. */
  public record StoredTransfer(SignedTransfer transfer, boolean isFinal) {}

  /**
   * A payment that {@link #validatePayment} has accepted, so that paying it checks nothing again.
   */
  public static final class ValidPayment {
    private final Payment payment;

    private ValidPayment(Payment payment) {
      this.payment = payment;
    }
  }

  private final NetworkClient network;
  private final ReadCredentials owner;
  private final WalletStore store;
  private final ChannelRefresher refresher;
  private final PaymentQueue payments;
  private final LedgerOperations ledgerOperations;

  /**
   * Opens or creates the store in {@code directory}, which nothing else may have open, and starts
   * to resolve the transfers that were in flight. It needs no server.
   */
  public AsyncWallet(NetworkClient network, Disk directory, int zone, SigningKey key) {
    this.network = network;
    this.owner = ReadCredentials.ofOwner(network.requireZone(zone), key);
    this.store =
        new WalletStore(network.getLoop(), directory, network.getNetworkId(), owner.channel());
    ZoneClock clock = new ZoneClock(network.getLoop());
    this.refresher = new ChannelRefresher(network, owner, store, clock);
    this.payments = new PaymentQueue(network, store, clock, refresher, owner);
    this.ledgerOperations = new LedgerOperations(network, owner, store, refresher);
  }

  public Address getAddress() {
    return owner.channel();
  }

  /**
   * Returns the ledger account of the wallet's key, which receives withdrawals and exit payouts.
   */
  public Address getLedgerAccount() {
    return Address.ofLedgerAccount(owner.channel().key());
  }

  public NetworkClient getNetwork() {
    return network;
  }

  /** Returns the reader of the channel's history at its zone. */
  public ChannelReader getReader() {
    return refresher.getZoneReader();
  }

  /**
   * Pays once per recipient and reference, however often it is called. Concurrent payments are
   * signed in the order of the calls. A payment to a ledger account is a withdrawal, which is final
   * once the ledger has paid it.
   */
  public CompletableFuture<PaymentResult> pay(Payment payment, Duration timeout) {
    return pay(validatePayment(payment), timeout);
  }

  /** Throws if this wallet could never make {@code payment}. Any thread may call it. */
  public ValidPayment validatePayment(Payment payment) {
    RefundReference.requireUnreserved(payment.reference());
    requireValidRecipient(payment.recipient());
    return new ValidPayment(payment);
  }

  /** Like {@link #pay(Payment, Duration)}, for a payment that this wallet has validated. */
  public CompletableFuture<PaymentResult> pay(ValidPayment valid, Duration timeout) {
    Payment payment = valid.payment;
    Deadline deadline = createDeadline(timeout);
    CompletableFuture<PaymentResult> result =
        payments.add(payment, PaymentCall.Limits.NONE, timeout);
    return payment.recipient().isLedgerAccount()
        ? result.thenCompose(signed -> ledgerOperations.waitForWithdrawal(signed, deadline))
        : result;
  }

  /** Verifies {@code invoice} and pays it once. An expired invoice still reports its payment. */
  public CompletableFuture<PaymentResult> payInvoice(Invoice invoice, Duration timeout) {
    invoice.verify(network.getNetworkId());
    return enqueue(
        Payment.fromInvoice(invoice),
        new PaymentCall.Limits(invoice.terms().expiresAt(), Long.MAX_VALUE),
        timeout);
  }

  /**
   * Returns {@code amount} of a received payment to its sender, once per {@code key}. A refund that
   * would take the payment's refunds above its amount is abandoned.
   */
  public CompletableFuture<PaymentResult> refund(
      Receipt received, long amount, String key, Duration timeout) {
    Transfer original = received.terms();
    if (!original.recipient().equals(getAddress())) {
      throw new IllegalArgumentException(
          "the payment's recipient is " + original.recipient() + ", expected " + getAddress());
    }
    Payment refund =
        new Payment(
            original.sender(),
            amount,
            new RefundReference(received.debit().transfer().id(), key).toString());
    Deadline deadline = createDeadline(timeout);
    return network
        .verifyReceipt(received, timeout)
        .thenCompose(
            _ ->
                enqueue(
                    refund,
                    new PaymentCall.Limits(Long.MAX_VALUE, original.amount()),
                    deadline.getRemaining()));
  }

  public CompletableFuture<PaymentResult> withdraw(
      long amount, String reference, Duration timeout) {
    return pay(new Payment(getLedgerAccount(), amount, reference), timeout);
  }

  /** Moves {@code amount} from the ledger account of {@code accountKey} to this channel. */
  public CompletableFuture<DepositResult> deposit(
      SigningKey accountKey, long amount, String reference, Duration timeout) {
    return ledgerOperations.deposit(accountKey, amount, reference, createDeadline(timeout));
  }

  /** Returns the balance that the zone's latest signed states prove, and stores that evidence. */
  public CompletableFuture<Balance> getBalance(Duration timeout) {
    return refresher.refreshFromZone(createDeadline(timeout)).thenApply(this::createBalance);
  }

  /** Returns the balance that the stored evidence proves, which may be out of date. */
  public Balance getStoredBalance() {
    return createBalance(null);
  }

  /**
   * Returns the stored transfer for {@code key}. {@link #synchronize} makes the answer complete.
   */
  public Optional<StoredTransfer> findTransfer(Payment.Key key) {
    return Optional.ofNullable(payments.getPipeline().findTransfer(key))
        .map(
            found ->
                new StoredTransfer(
                    found.submission.transfer(),
                    found.record != null && found.record.status() == StateRecord.Status.FINAL));
  }

  /** Returns the last state that is indexed by reference. It grows during {@link #synchronize}. */
  public long getIndexedSequence() {
    return store.getConfirmedSequence();
  }

  /** Resolves the transfers in flight, and indexes the states that other copies have signed. */
  public CompletableFuture<Balance> synchronize(Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    return refresher
        .refreshFromZone(deadline)
        .thenCompose(
            view -> payments.waitUntilResolved(deadline).thenApply(_ -> createBalance(view)));
  }

  /** Stores the latest evidence of the zone or, if it is silent, of the watchtowers. */
  public CompletableFuture<EvidenceSource> refreshEvidence(Duration timeout) {
    return refresher.refreshFromAnySource(createDeadline(timeout));
  }

  public EvidenceBackup exportEvidence() {
    return new EvidenceBackup(
        EvidenceBackup.VERSION, network.getNetworkId(), getAddress(), store.getEvidence());
  }

  /** Verifies {@code backup}, and keeps each part that is later than the stored evidence. */
  public CompletableFuture<Void> importEvidence(EvidenceBackup backup, Duration timeout) {
    if (!backup.networkId().equals(network.getNetworkId())
        || !backup.address().equals(getAddress())) {
      throw new IllegalArgumentException(
          "the evidence is for %s on network %s, expected %s on %s"
              .formatted(
                  backup.address(), backup.networkId(), getAddress(), network.getNetworkId()));
    }
    return refresher.storeEvidence(getReader().verifyEvidence(backup.evidence(), timeout));
  }

  /**
   * Closes the channel for good, with the latest evidence that any source has. It returns when the
   * ledger has included the exit or, at the timeout, with the phase {@code QUEUED}.
   */
  public CompletableFuture<ExitResult> exit(Duration timeout) {
    return ledgerOperations.exit(createDeadline(timeout));
  }

  public CompletableFuture<Optional<ExitView>> getExitStatus(Duration timeout) {
    return network.getLedger().findExit(getAddress(), timeout);
  }

  /** Closes the files. The event loop must have stopped. */
  @Override
  public void close() {
    store.close();
  }

  /** Checks that a zone could accept a transfer from this wallet to {@code recipient}. */
  private void requireValidRecipient(Address recipient) {
    if (recipient.equals(getAddress())) {
      throw new MalformedException("recipient " + recipient + " is this wallet's own address");
    }
    if (!recipient.isLedgerAccount()) {
      Ranges.require(
          "the recipient's zone", recipient.zone(), 0, network.getGenesis().zones().size() - 1L);
    }
    if (!recipient.key().isValid()) {
      throw new MalformedException("recipient " + recipient + " has an invalid public key");
    }
  }

  private CompletableFuture<PaymentResult> enqueue(
      Payment payment, PaymentCall.Limits limits, Duration timeout) {
    requireValidRecipient(payment.recipient());
    return payments.add(payment, limits, timeout);
  }

  private Balance createBalance(@Nullable ChannelView view) {
    return Balance.fromEvidence(
        getAddress(), store.getEvidence(), view, payments.getPipeline().getUnconfirmedCount());
  }

  private Deadline createDeadline(Duration timeout) {
    return Deadline.after(network.getLoop(), timeout);
  }
}
