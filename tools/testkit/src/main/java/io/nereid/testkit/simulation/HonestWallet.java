package io.nereid.testkit.simulation;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.store.WalletStore;
import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.EvidenceBackup;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.EventLoop;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An owner who uses the SDK's wallet, and repeats each request across timeouts and restarts until
 * it has a verdict. The owner's memory survives the faults of the wallet's host.
 */
final class HonestWallet {

  private static final Duration RETRY_DELAY = Duration.ofMillis(300);
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(400);

  /** Small, so that faults interrupt compactions. */
  private static final int SEGMENT_BYTES = 16 << 10;

  private final RunContext context;
  private final ReadCredentials owner;
  private final Host host;
  private final Set<Payment> openPayments = new LinkedHashSet<>();
  private final Set<Payment> pendingPayments = new HashSet<>();

  /** The open payments whose last call ended as not sent. */
  private final Set<Payment> unsentPayments = new HashSet<>();

  private final Map<Payment, Duration> lastUnsentTimes = new HashMap<>();
  private final Map<Payment, PaymentResult> verdicts = new LinkedHashMap<>();

  private @Nullable AsyncWallet wallet;
  private int requestCount;
  private boolean isExiting;
  private boolean hasLostStore;
  private boolean needsRestore;

  HonestWallet(RunContext context, String name, ReadCredentials owner) {
    this.context = context;
    this.owner = owner;
    this.host = context.getSimulation().addClient(name, this::openWallet);
  }

  Address getAddress() {
    return owner.channel();
  }

  boolean hasHomeZone() {
    return owner.key().getHomeZone() != null;
  }

  Host getHost() {
    return host;
  }

  Set<Payment> getOpenPayments() {
    return Collections.unmodifiableSet(openPayments);
  }

  Map<Payment, PaymentResult> getVerdicts() {
    return Collections.unmodifiableMap(verdicts);
  }

  /** Returns whether the wallet has reported its zone's signature on {@code payment}. */
  boolean isPending(Payment payment) {
    return pendingPayments.contains(payment);
  }

  boolean isNotSent(Payment payment) {
    return unsentPayments.contains(payment);
  }

  /** Returns the simulated time at which a call last ended as not sent, or zero. */
  Duration getLastUnsentTime(Payment payment) {
    return lastUnsentTimes.getOrDefault(payment, Duration.ZERO);
  }

  boolean isExiting() {
    return isExiting;
  }

  void recordDiskLoss() {
    needsRestore = true;
    hasLostStore = true;
  }

  boolean hasLostStore() {
    return hasLostStore;
  }

  Payment startPayment(Address recipient, long amount) {
    Payment payment = new Payment(recipient, amount, createReference());
    openPayments.add(payment);
    runOnLoop(current -> requestPayment(current, payment));
    return payment;
  }

  void startDeposit(long amount) {
    String reference = createReference();
    SigningKey treasuryKey = context.cluster().getTreasuryKey();
    runOnLoop(
        current ->
            Futures.observe(
                host.getLoop(),
                current.deposit(treasuryKey, amount, reference, LONG_TIMEOUT),
                result -> context.coverage().increment("deposit", result.status()),
                failure -> context.requireApiError("deposit", failure)));
  }

  void startExit() {
    if (!isExiting) {
      isExiting = true;
      context.traceEvent(host + " exits");
      runOnLoop(this::requestExit);
    }
  }

  void repeatExit() {
    runOnLoop(this::requestExit);
  }

  /** Stores the channel's states and all its credits. It never completes if the host stops. */
  CompletableFuture<Void> storeEvidence(Duration timeout) {
    CompletableFuture<Void> stored = new CompletableFuture<>();
    runOnLoop(
        current ->
            Futures.observe(
                host.getLoop(),
                current
                    .synchronize(timeout)
                    .thenCompose(
                        _ ->
                            current
                                .getReader()
                                .readPage(Chain.CREDITS, 1, ChannelReader.MAX_PAGE_SIZE, timeout))
                    .thenCompose(
                        page ->
                            current.importEvidence(
                                EvidenceBackup.create(
                                    current.getNetwork().getNetworkId(),
                                    getAddress(),
                                    null,
                                    page.records()),
                                timeout)),
                stored::complete,
                failure -> {
                  context.requireApiError("synchronize", failure);
                  stored.completeExceptionally(failure);
                }));
    return stored;
  }

  private void openWallet(Host started) {
    wallet = null;
    if (!hasLostStore && !hasHomeZone()) {
      WalletStore.markKeyGenerated(started.getDisk(), owner.channel());
    }
    AsyncWallet opened =
        new AsyncWallet(
            context.createClient(started),
            started.getDisk(),
            owner.channel().zone(),
            owner.key(),
            SEGMENT_BYTES);
    wallet = opened;
    if (needsRestore) {
      Futures.observe(
          started.getLoop(),
          opened.restoreFromNetwork(LONG_TIMEOUT),
          _ -> needsRestore = false,
          failure -> context.requireApiError("restore", failure));
    }
    openPayments.forEach(payment -> requestPayment(opened, payment));
    if (isExiting) {
      requestExit(opened);
    }
  }

  private void requestPayment(AsyncWallet current, Payment payment) {
    EventLoop loop = current.getNetwork().getLoop();
    Duration timeout = loop.getRandom().nextInt(8) == 0 ? SHORT_TIMEOUT : LONG_TIMEOUT;
    Futures.observe(
        loop,
        current.pay(payment, timeout),
        result -> {
          if (result.status() == Status.NOT_SENT) {
            unsentPayments.add(payment);
            lastUnsentTimes.put(payment, context.getSimulation().getElapsedTime());
          } else {
            unsentPayments.remove(payment);
          }
          if (result.status() == Status.PENDING) {
            pendingPayments.add(payment);
          }
          // With a reason, the channel has exited and can never pay it.
          if (Set.of(Status.UNKNOWN, Status.PENDING, Status.NOT_SENT).contains(result.status())
              && result.reason() == null) {
            loop.schedule(RETRY_DELAY, () -> requestPayment(current, payment));
          } else {
            recordVerdict(result);
          }
        },
        failure -> {
          context.requireApiError("pay", failure);
          loop.schedule(RETRY_DELAY, () -> requestPayment(current, payment));
        });
  }

  private void recordVerdict(PaymentResult result) {
    Payment payment = result.payment();
    openPayments.remove(payment);
    verdicts.put(payment, result);
    AbandonReason reason = result.reason();
    context.traceEvent(
        payment.reference() + " is " + result.status() + (reason == null ? "" : ": " + reason));
    if (reason == null || result.status() == Status.NOT_SENT) {
      context.coverage().increment("payment", result.status());
    } else {
      context.coverage().increment("payment.abandoned", reason);
    }
  }

  /**
   * The ledger rejects an exit without a balance or a state, and one that has evidence of a retired
   * key.
   */
  private void requestExit(AsyncWallet current) {
    EventLoop loop = current.getNetwork().getLoop();
    Runnable retry = () -> loop.schedule(RETRY_DELAY.multipliedBy(3), () -> requestExit(current));
    Futures.observe(
        loop,
        current.exit(LONG_TIMEOUT),
        result -> {
          if (result.exit().phase() == ExitView.Phase.QUEUED) {
            retry.run();
          }
        },
        failure -> {
          context.requireApiError("exit", failure);
          retry.run();
        });
  }

  private void runOnLoop(Consumer<AsyncWallet> call) {
    AsyncWallet current = wallet;
    if (current != null && host.isRunning()) {
      host.getLoop().execute(() -> call.accept(current));
    }
  }

  private String createReference() {
    return host + "/" + ++requestCount;
  }
}
