package io.nereid.testkit.load;

import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.protocol.api.ApiException;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.InlineLoop;
import io.nereid.runtime.netty.NettyHttpClient;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/**
 * The first use of a new wallet, through the whole SDK: it reads its balance, pays and disconnects.
 * Its store is in memory. Owned by its loop.
 */
final class FirstVisit {
  private final VisitContext context;
  private final Payment payment;
  private final long sendTime;
  private final String reference;
  private final CompletableFuture<AsyncWallet> wallet = new CompletableFuture<>();
  private final NettyHttpClient http;
  private boolean isClosed;

  /** May be called on any thread. {@code sendTime} is the scheduled send's {@code nanoTime}. */
  FirstVisit(VisitContext context, Payment payment, long sendTime, String reference) {
    this.context = context;
    this.payment = payment;
    this.sendTime = sendTime;
    this.reference = reference;
    this.http = context.clientFactory().get();
  }

  void start() {
    context.scheduleStart(sendTime, this::openWallet);
  }

  /** Pays at the scheduled send. Reports nothing if the payment stays unknown or pending. */
  void pay() {
    context
        .loop()
        .runAt(sendTime, () -> Futures.observe(context.loop(), wallet, this::send, _ -> {}));
  }

  /** Disconnects. A second call does nothing. */
  void finish() {
    if (!isClosed) {
      isClosed = true;
      http.close();
      context.listener().onClose();
    }
  }

  private void openWallet() {
    if (isClosed) {
      return;
    }
    EventLoop loop = new WalletLoop();
    NetworkClient network =
        new NetworkClient(
            loop,
            new VisitTracer(loop, http, context.observer()),
            context.config().genesis(),
            context.config().topology());
    AsyncWallet opened =
        new AsyncWallet(
            network,
            new MemoryDisk(),
            context.keys().getZone(payment.sender()),
            context.keys().getSigningKey(payment.sender()));
    Futures.observe(
        loop, opened.getBalance(LoadEngine.PAYMENT_TIMEOUT), _ -> {}, this::reportIfInvalid);
    wallet.complete(opened);
  }

  private void send(AsyncWallet opened) {
    var order =
        new io.nereid.client.wallet.Payment(
            context.keys().getAddress(payment.recipient()), payment.amount(), reference);
    Futures.observe(
        context.loop(),
        opened.pay(order, LoadEngine.PAYMENT_TIMEOUT),
        result -> {
          AbandonReason reason = result.reason();
          if (result.toReceipt().isPresent()) {
            context
                .listener()
                .onWalletReceipt(payment, result.toReceipt().get(), context.loop().nanoTime());
          } else if (reason != null) {
            context.listener().onWalletAbandonment(payment, reason.name().toLowerCase(Locale.ROOT));
          }
          finish();
        },
        failure -> {
          reportIfInvalid(failure);
          finish();
        });
  }

  private void reportIfInvalid(Throwable failure) {
    if (!(failure instanceof ApiException)) {
      context.listener().onViolation("account " + payment.sender() + ": " + failure);
    }
  }

  /** The wallet's own loop, whose timers end with the visit and whose disk never blocks. */
  private final class WalletLoop extends InlineLoop {
    WalletLoop() {
      super(context.loop());
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
      return super.schedule(
          delay,
          () -> {
            if (!isClosed) {
              task.run();
            }
          });
    }

    @Override
    public void runBlocking(Runnable work, Runnable callback) {
      execute(work);
      execute(callback);
    }
  }
}
