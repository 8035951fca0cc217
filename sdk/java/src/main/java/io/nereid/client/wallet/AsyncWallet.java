package io.nereid.client.wallet;

import io.nereid.client.MisdecodedText;
import io.nereid.client.OwnerKeyRequiredException;
import io.nereid.client.References;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.GrantClient;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.rpc.SealMonitor;
import io.nereid.client.store.KeyValueLog;
import io.nereid.client.store.OrphanedTransfers;
import io.nereid.client.store.WalletStore;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.grant.ActiveGrant;
import io.nereid.protocol.grant.DeviceAuthorization;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.runtime.disk.Disk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The wallet of one channel. Owned by the event loop: call it there, and its futures complete
 * there. Amounts are in minor units. An invalid argument throws at once and changes nothing. A
 * payment reports its timeout as a status (docs/payments.md). Other calls report it as {@code
 * UNAVAILABLE}, but not while an answer is still arriving.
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

  private final WalletContext context;
  private final NetworkClient network;
  private final ReadCredentials owner;
  private final WalletStore store;
  private final ChannelRefresher refresher;
  private final PaymentQueue payments;
  private final LedgerOperations ledgerOperations;
  private final SplitTracker splits;
  private final PaymentFinder finder;
  private final CreditFetcher creditFetcher;
  private final Payee payee;
  private CompletableFuture<?> lastGrantCall = CompletableFuture.completedFuture(null);

  /**
   * Opens or creates the store in {@code directory}, which nothing else may have open. It sends
   * nothing.
   */
  public AsyncWallet(NetworkClient network, Disk directory, int zone, SigningKey key) {
    this(network, directory, zone, key, KeyValueLog.DEFAULT_SEGMENT_BYTES);
  }

  /** Also sets the size of the store's files. Compaction starts at twice {@code segmentBytes}. */
  public AsyncWallet(
      NetworkClient network, Disk directory, int zone, SigningKey key, int segmentBytes) {
    this(network, directory, ReadCredentials.ofOwner(zone, key), null, segmentBytes);
  }

  /**
   * Opens the wallet of a device, with its own {@code key}. It pays, refunds, withdraws, reads and
   * exports evidence, and nothing else.
   */
  public AsyncWallet(
      NetworkClient network, Disk directory, DeviceAuthorization authorization, SigningKey key) {
    this(
        network,
        directory,
        verifyDevice(network, authorization, key),
        authorization.toChain(),
        KeyValueLog.DEFAULT_SEGMENT_BYTES);
  }

  private AsyncWallet(
      NetworkClient network,
      Disk directory,
      ReadCredentials owner,
      @Nullable GrantChain grants,
      int segmentBytes) {
    network.requireZone(owner.channel().zone());
    this.network = network;
    this.owner = owner;
    this.context = WalletContext.open(network, directory, segmentBytes, owner, grants);
    this.store = context.store();
    this.refresher = context.refresher();
    this.payments = new PaymentQueue(context);
    this.payee = new Payee(context);
    this.ledgerOperations = new LedgerOperations(context);
    this.splits = new SplitTracker(context, payments.getPipeline());
    this.finder = new PaymentFinder(context, payments, ledgerOperations, splits);
    this.creditFetcher = new CreditFetcher(network, store, refresher.getZoneReader());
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
   * once the ledger has paid it. One with shares pays all of its recipients or none.
   */
  public CompletableFuture<PaymentResult> pay(Payment payment, Duration timeout) {
    return pay(validatePayment(payment), timeout);
  }

  /** Throws if this wallet could never make {@code payment}. Any thread may call it. */
  public ValidPayment validatePayment(Payment payment) {
    RefundReference.requireUnreserved(References.requireValid(payment.reference()));
    payment.listRecipients().forEach(this::requireValidRecipient);
    return new ValidPayment(payment);
  }

  /** Like {@link #pay(Payment, Duration)}, for a payment that this wallet has validated. */
  public CompletableFuture<PaymentResult> pay(ValidPayment valid, Duration timeout) {
    return pay(valid, TransferOptions.DEFAULT, timeout);
  }

  /** Like {@link #pay(ValidPayment, Duration)}, with {@code options}. */
  public CompletableFuture<PaymentResult> pay(
      ValidPayment valid, TransferOptions options, Duration timeout) {
    Payment payment = valid.payment;
    return enqueue(
        payment,
        new PaymentCall.Terms(payment.toKey().reference(), Long.MAX_VALUE, options, null),
        null,
        timeout);
  }

  /**
   * Like {@link #pay(Payment, Duration)}, for the first use of a reference that this process has
   * just generated. No lost store has signed it, so a refusal is certain also after a restore.
   */
  public CompletableFuture<PaymentResult> payWithNewReference(Payment payment, Duration timeout) {
    String reference = validatePayment(payment).payment.toKey().reference();
    return enqueue(
        payment,
        new PaymentCall.Terms(reference, Long.MAX_VALUE, TransferOptions.DEFAULT, null, true),
        null,
        timeout);
  }

  /** Verifies {@code invoice} and pays it once. An expired invoice still reports its payment. */
  public CompletableFuture<PaymentResult> payInvoice(Invoice invoice, Duration timeout) {
    invoice.verify(network.getNetworkId());
    Invoice.Terms terms = invoice.terms();
    Payment payment = Payment.fromInvoice(invoice);
    payment.listRecipients().forEach(this::requireValidRecipient);
    return enqueue(
        payment,
        new PaymentCall.Terms(terms.reference(), terms.expiresAt(), TransferOptions.DEFAULT, null),
        null,
        timeout);
  }

  /**
   * Returns {@code amount} of a received payment to its sender, once per {@code key}. A refund that
   * would take the payment's refunds above its amount is abandoned.
   */
  public CompletableFuture<PaymentResult> refund(
      Receipt received, long amount, String key, Duration timeout) {
    return refund(received, amount, key, TransferOptions.DEFAULT, timeout);
  }

  /** Like {@link #refund(Receipt, long, String, Duration)}, with {@code options}. */
  public CompletableFuture<PaymentResult> refund(
      Receipt received, long amount, String key, TransferOptions options, Duration timeout) {
    Transfer original = received.terms();
    if (!original.recipient().equals(getAddress())) {
      throw new IllegalArgumentException(
          "the payment's recipient is " + original.recipient() + ", expected " + getAddress());
    }
    Payment refund = Payment.ofRefund(received, amount, key);
    requireValidRecipient(refund.recipient());
    return enqueue(
        refund,
        new PaymentCall.Terms(refund.reference(), Long.MAX_VALUE, options, received),
        network.verifyReceipt(received, timeout),
        timeout);
  }

  /** Ends the open calls for {@code key} now, as their timeouts would. */
  public void abortPayment(Payment.Key key) {
    payments.listOpenCalls(key).forEach(payments::endCall);
  }

  /** Returns what became of a payment by any copy of the wallet. It never signs or sends one. */
  public CompletableFuture<PaymentLookup> getPayment(
      Address recipient, String reference, Duration timeout) {
    Transfer.requireValidReference(reference);
    return finder.getPayment(recipient, reference, createDeadline(timeout));
  }

  /** Returns the stored payments that are unknown or pending. It needs no server. */
  public List<PaymentResult> listUnresolvedPayments() {
    return finder.listUnresolvedPayments();
  }

  public CompletableFuture<PaymentResult> withdraw(
      long amount, String reference, Duration timeout) {
    return pay(new Payment(getLedgerAccount(), amount, reference), timeout);
  }

  /** Moves {@code amount} from the ledger account of {@code accountKey} to this channel. */
  public CompletableFuture<DepositResult> deposit(
      SigningKey accountKey, long amount, String reference, Duration timeout) {
    requireOwner("a deposit");
    return new Deposits(context).deposit(accountKey, amount, reference, createDeadline(timeout));
  }

  /**
   * Lets the key {@code device} pay within limits and read, and returns what it needs for that. A
   * repeat with the same options returns the first grant.
   */
  public CompletableFuture<DeviceAuthorization> addDevice(
      PublicKey device, DeviceOptions options, Duration timeout) {
    requireDeviceKey(device);
    return issueGrant(options.toDraft(device), timeout)
        .thenApply(evidence -> DeviceAuthorization.create(evidence.grants().grant(), owner.key()));
  }

  /**
   * Lets a payee charge this channel within limits, and returns the proof to give it. While the
   * mandate lasts, a repeat with the same options returns it again. A device's mandates spend its
   * limits, and end with it.
   */
  public CompletableFuture<GrantEvidence> createMandate(MandateOptions options, Duration timeout) {
    return issuePayeeGrant(options.toDraft(), timeout);
  }

  /**
   * Reserves a total for a payee, like {@link #createMandate}. It fails with {@code ORDER_REJECTED}
   * if the balance that is not held, or the rest of a device's limit, is too low.
   */
  public CompletableFuture<GrantEvidence> placeHold(HoldOptions options, Duration timeout) {
    long limit = context.signer().getPaymentLimit();
    if (options.total() > limit) {
      throw new ApiException(
          ErrorCode.ORDER_REJECTED,
          "grant_limit: total " + options.total() + " exceeds the device's payment_limit " + limit);
    }
    return issuePayeeGrant(options.toDraft(), timeout);
  }

  /**
   * Returns the zone's verified proof that a mandate of this channel can never pay again. Only its
   * payee ends a hold.
   */
  public CompletableFuture<Inclusion> endMandate(Grant.Terms mandate, Duration timeout) {
    if (mandate.kind() != Grant.Kind.MANDATE || !mandate.channel().equals(getAddress())) {
      throw new IllegalArgumentException(
          "the grant is a %s of %s, expected a MANDATE of %s"
              .formatted(mandate.kind(), mandate.channel(), getAddress()));
    }
    return new GrantClient(network).revokeGrant(mandate, owner.key(), timeout);
  }

  /** Returns the calls that draw on other channels' mandates and holds. */
  public Payee getPayee() {
    return payee;
  }

  /** See {@link GrantClient#revokeDevice}. */
  public CompletableFuture<List<ActiveGrant>> revokeDevice(PublicKey device, Duration timeout) {
    requireDeviceKey(device);
    return new GrantClient(network).revokeDevice(owner, device, timeout);
  }

  /** Returns the balance that the zone's latest signed states prove, and stores that evidence. */
  public CompletableFuture<Balance> getBalance(Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    return refresher.refreshFromZone(deadline).thenCompose(view -> reportBalance(view, deadline));
  }

  /** Returns the balance that the stored evidence proves, which may be out of date. */
  public Balance getStoredBalance() {
    Balance balance = createBalance(null);
    return store.isExiting() ? balance.withExit(0) : balance;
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

  /** Completes the index behind the next two methods, in a store that an earlier release wrote. */
  public CompletableFuture<?> migratePayoutKeys() {
    return store.migratePayoutKeys();
  }

  /**
   * Returns the paid references of which that of the unpaid {@code payment} may be a rewritten
   * form. {@link #synchronize} makes the answer complete.
   */
  public List<String> listNearDuplicates(Payment payment) {
    String reference = payment.toKey().reference();
    return payments.getChecks().findMisdecodedPayment(payment) == null
        ? store.getIndex().listNearDuplicates(payment.recipient(), reference)
        : List.of(MisdecodedText.decodeAsAscii(reference));
  }

  /**
   * Returns the paid references that append {@code /NUMBER} to that of {@code batch}. {@link
   * #synchronize} makes the answer complete.
   */
  public List<String> listNumberedReferences(Payment.Key batch) {
    return store.getIndex().listNumberedReferences(batch.recipient(), batch.reference());
  }

  /**
   * Indexes the whole history, so that no later payment depends on a search by the zone, and
   * updates the unresolved payments. {@code timeout} covers each step.
   */
  public CompletableFuture<Balance> synchronize(Duration timeout) {
    HistoryIndexer history = context.zoneHistory();
    return refresher
        .refreshAllChannels(createDeadline(timeout))
        .thenCompose(
            view ->
                payments
                    .waitUntilIdle(timeout)
                    .thenCompose(unused -> history.indexGap(timeout))
                    .thenCompose(unused -> history.indexPendingStates(timeout))
                    .thenCompose(unused -> reportBalance(view, createDeadline(timeout))));
  }

  /**
   * Takes the id of this copy of the store's files. A new copy lacks the transfers that its
   * original has signed since, so it waits for them as after a restore.
   *
   * @param firstId the id at the creation of the files, unless an earlier release created them
   */
  public CompletableFuture<Void> recordStoreInstance(String instanceId, @Nullable String firstId) {
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    return store.getOrphans().recordInstance(instanceId, firstId)
        ? store.commitAfter(done, unused -> {})
        : done;
  }

  /** Like {@link #refreshEvidence}, and finds the channel's exit and the key's other channels. */
  public CompletableFuture<EvidenceSource> restoreFromNetwork(Duration timeout) {
    CompletableFuture<?> restore =
        store.commitAfter(
            CompletableFuture.completedFuture(store.getOrphans()),
            OrphanedTransfers::expectLostTransfers);
    CompletableFuture<?> channels =
        context.otherChannels().discoverChannels(createDeadline(timeout));
    CompletableFuture<?> exit = Futures.emptyOn(ErrorCode.UNAVAILABLE, getExitStatus(timeout));
    return restore
        .thenCompose(unused -> refreshEvidence(timeout))
        .thenCombine(CompletableFuture.allOf(channels, exit), (source, unused) -> source);
  }

  /**
   * Stores the latest evidence of the zone or, if it is silent, of the watchtowers, with the
   * earlier credits that an exit from a lost zone needs.
   */
  public CompletableFuture<EvidenceSource> refreshEvidence(Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    int zone = getAddress().zone();
    // The head tells which credits an export can leave out.
    CompletableFuture<?> head =
        network.getSeals().checkSeal(zone, deadline.clamp(SealMonitor.CHECK_INTERVAL));
    return refresher
        .refreshFromAnySource(deadline)
        .thenCombine(head, (source, unused) -> source)
        .thenCompose(
            source ->
                CompletableFuture.allOf(
                        fetchCredits(source, deadline),
                        ledgerOperations.checkUnpaidWithdrawals(deadline))
                    .thenApply(unused -> source));
  }

  private CompletableFuture<Void> fetchCredits(EvidenceSource source, Deadline deadline) {
    return switch (source) {
      case ZONE -> creditFetcher.fetchMissingCredits(deadline);
      case WATCHTOWERS ->
          new CreditFetcher(
                  network,
                  store,
                  network.createStaleReader(owner, network.getWatchtowers(getAddress().zone())))
              .fetchMissingCredits(deadline);
      case WALLET -> CompletableFuture.completedFuture(null);
    };
  }

  public EvidenceBackup exportEvidence() {
    List<StateRecord> debits = new ArrayList<>(store.listPendingStates());
    debits.addAll(store.getWithdrawals().listAll());
    return EvidenceBackup.create(
            network.getNetworkId(),
            getAddress(),
            store.getEvidence().state(),
            store.getCredits().listForExit(creditFetcher.getBooksHeight()))
        .withDebits(debits);
  }

  /** Verifies {@code backup}, and keeps each part that the store lacks. */
  public CompletableFuture<Void> importEvidence(EvidenceBackup backup, Duration timeout) {
    if (!backup.networkId().equals(network.getNetworkId())
        || !backup.address().equals(getAddress())) {
      throw new IllegalArgumentException(
          "the evidence is for %s on network %s, expected %s on %s"
              .formatted(
                  backup.address(), backup.networkId(), getAddress(), network.getNetworkId()));
    }
    Deadline deadline = createDeadline(timeout);
    List<StateRecord> states = backup.listAllStates();
    List<CreditRecord> credits = listNewCredits(backup.listAllCredits());
    return store.commitAfter(
        CompletableFuture.allOf(
            getReader().verifyRecords(Chain.STATES, states, deadline),
            getReader().verifyRecords(Chain.CREDITS, credits, deadline)),
        unused -> {
          states.forEach(store::putState);
          credits.forEach(store.getCredits()::add);
        });
  }

  /** Keeps those of {@code credits} that are valid now, and returns the number of the others. */
  public CompletableFuture<Integer> importValidCredits(
      List<CreditRecord> credits, Duration timeout) {
    List<CreditRecord> candidates = listNewCredits(credits);
    return store
        .commitAfter(
            network
                .getVerifier()
                .selectValid(
                    getAddress().zone(),
                    candidates,
                    (keys, credit) -> Chain.CREDITS.verify(keys, getAddress(), credit),
                    createDeadline(timeout)),
            valid -> valid.forEach(store.getCredits()::add))
        .thenApply(valid -> candidates.size() - valid.size());
  }

  private List<CreditRecord> listNewCredits(List<CreditRecord> credits) {
    return credits.stream().filter(credit -> !store.getCredits().contains(credit)).toList();
  }

  /**
   * Closes the channel for good, with the latest evidence that any source has. It returns when the
   * ledger has included the exit or, at the timeout, with the phase {@code QUEUED}.
   */
  public CompletableFuture<ExitResult> exit(Duration timeout) {
    requireOwner("an exit");
    return ledgerOperations.exit(createDeadline(timeout));
  }

  /**
   * Shrinks the store now, and returns its size in bytes. An open wallet also does so gradually.
   */
  public CompletableFuture<Long> compactStore() {
    return store.compactLog();
  }

  public CompletableFuture<Optional<ExitView>> getExitStatus(Duration timeout) {
    return ledgerOperations.findExit(timeout);
  }

  /** Closes the files. The event loop must have stopped. */
  @Override
  public void close() {
    store.close();
  }

  private static ReadCredentials verifyDevice(
      NetworkClient network, DeviceAuthorization authorization, SigningKey key) {
    authorization.verify(network.getNetworkId(), key.getPublicKey());
    return ReadCredentials.ofDelegate(authorization.delegation(), key);
  }

  private void requireOwner(String operation) {
    if (context.signer().isDevice()) {
      throw new OwnerKeyRequiredException(operation, getAddress());
    }
  }

  private void requireDeviceKey(PublicKey device) {
    requireOwner("a change of the devices");
    if (device.equals(getAddress().key()) || !device.isValid()) {
      throw new IllegalArgumentException(
          "device is " + device + ", expected a valid key other than the owner's");
    }
  }

  private CompletableFuture<GrantEvidence> issuePayeeGrant(GrantDraft draft, Duration timeout) {
    requireValidRecipient(Objects.requireNonNull(draft.recipient()));
    return issueGrant(draft, timeout);
  }

  private CompletableFuture<GrantEvidence> issueGrant(GrantDraft draft, Duration timeout) {
    CompletableFuture<GrantEvidence> result =
        new GrantIssuer(context, draft, createDeadline(timeout)).issueGrant(lastGrantCall);
    lastGrantCall = CompletableFuture.allOf(lastGrantCall, result).exceptionally(unused -> null);
    return result.copy();
  }

  private void requireValidRecipient(Address recipient) {
    Payment.requireValidRecipient(recipient, getAddress());
  }

  private CompletableFuture<PaymentResult> enqueue(
      Payment payment,
      PaymentCall.Terms terms,
      @Nullable CompletableFuture<?> precondition,
      Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    // The payment's zone, which a repeat would ask for the receipt, may be sealed.
    var unused =
        CompletableFuture.allOf(
            finder.refreshIfOfOtherChannel(payment.toKey(), timeout),
            finder.refreshIfZoneIsSealed(payment.toKey(), timeout));
    CompletableFuture<?> checks = precondition;
    for (Address recipient : payment.listRecipients()) {
      checks = addZoneCheck(recipient, checks, timeout);
    }
    CompletableFuture<PaymentResult> first =
        payments
            .add(payment, terms, checks, timeout)
            .thenCompose(
                result ->
                    payment.recipient().isLedgerAccount()
                        ? ledgerOperations.waitForWithdrawal(result, deadline)
                        : explainLinkDown(result, deadline));
    return payment.shares() == null
        ? first
        : first.thenCompose(result -> splits.waitForMembers(result, deadline));
  }

  /** A recipient's zone may have been added since the topology was read. */
  private @Nullable CompletableFuture<?> addZoneCheck(
      Address recipient, @Nullable CompletableFuture<?> precondition, Duration timeout) {
    if (recipient.isLedgerAccount() || recipient.zone() < network.getTopology().getZoneCount()) {
      return precondition;
    }
    CompletableFuture<?> check =
        network
            .getTopologyFollower()
            .discoverZone(recipient.zone(), timeout)
            .thenRun(() -> Payment.requireKnownZone(recipient, network.getTopology()));
    return precondition == null ? check : CompletableFuture.allOf(precondition, check);
  }

  private CompletableFuture<PaymentResult> explainLinkDown(
      PaymentResult result, Deadline deadline) {
    if (result.reason() != AbandonReason.LINK_DOWN) {
      return CompletableFuture.completedFuture(result);
    }
    Duration timeout = deadline.clamp(SealMonitor.CHECK_INTERVAL);
    return result.payment().listRecipients().stream()
        .map(recipient -> network.getSeals().checkSeal(recipient.zone(), timeout))
        .reduce((first, second) -> first.thenCombine(second, Boolean::logicalOr))
        .orElseThrow()
        .thenApply(
            isSealed ->
                isSealed
                    ? PaymentResult.ofAbandonment(
                            result.payment(), AbandonReason.RECIPIENT_ZONE_SEALED, null)
                        .withTransferId(result.transferId())
                    : result);
  }

  /** Store, then show: first completes what an exit with that balance would file. */
  private CompletableFuture<Balance> reportBalance(ChannelView view, Deadline deadline) {
    Balance balance = createBalance(view);
    return CompletableFuture.allOf(
            creditFetcher.fetchMissingCredits(deadline),
            ledgerOperations.checkUnpaidWithdrawals(deadline))
        .thenCompose(unused -> balance.excludeExitPayout(network.getLedger()));
  }

  private Balance createBalance(@Nullable ChannelView view) {
    return Balance.fromEvidence(
        getAddress(),
        store.getEvidence(),
        view,
        payments.getPipeline().getUnconfirmedCount() + store.getOrphans().listAll().size());
  }

  private Deadline createDeadline(Duration timeout) {
    return Deadline.after(network.getLoop(), timeout);
  }
}
