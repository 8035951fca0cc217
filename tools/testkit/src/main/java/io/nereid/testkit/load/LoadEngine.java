package io.nereid.testkit.load;

import io.nereid.client.submit.Submitter;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.EventLoop;
import io.nereid.testkit.load.LoadObserver.Phase;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Funds a workload's accounts, offers its payments in an open loop, and checks the accounts
 * afterwards. It runs on real sockets and under simulation alike. Owned by the first submitter's
 * event loop: call it there, one step at a time, and its futures complete there.
 */
public final class LoadEngine {
  /** A payment that is not signed this long after its scheduled send is abandoned. */
  public static final Duration PAYMENT_TIMEOUT = Duration.ofSeconds(30);

  private final LoadContext context;
  private final Workload workload;
  private final Shard shard;
  private final SigningKey treasuryKey;
  private @Nullable OpenLoopRun loadRun;

  /**
   * @param submitters the first one's loop is the engine's. Any others, on their own loops, divide
   *     the zones' transfers among them.
   * @param treasuryKey the ledger account that pays the deposits
   * @param seed selects the accounts' keys, together with {@code treasuryKey}
   */
  public LoadEngine(
      List<Submitter> submitters,
      Workload workload,
      Shard shard,
      SigningKey treasuryKey,
      long seed,
      LoadObserver observer) {
    int zoneCount = submitters.getFirst().getNetwork().getGenesis().zones().size();
    AccountKeys keys = new AccountKeys(treasuryKey, seed, zoneCount, workload, shard);
    this.context = new LoadContext(submitters, keys, new AccountTable(keys.getSize()), observer);
    this.workload = workload;
    this.shard = shard;
    this.treasuryKey = treasuryKey;
  }

  public AccountKeys getKeys() {
    return context.keys();
  }

  public AccountTable getAccounts() {
    return context.accounts();
  }

  /** The first step. */
  public CompletableFuture<Void> deriveKeys() {
    EventLoop loop = context.getLoop();
    int size = context.keys().getSize();
    return ChunkedJob.run(
        loop,
        size,
        (from, to) -> {
          CompletableFuture<Void> derived = new CompletableFuture<>();
          loop.compute(
              () -> {
                context.keys().derivePublicKeys(from, to);
                return true;
              },
              _ -> derived.complete(null));
          return derived;
        },
        count -> context.observer().onProgress(Phase.DERIVING_KEYS, count, size));
  }

  /** Gives the shard's accounts their initial balances, whatever an earlier run left in them. */
  public CompletableFuture<Void> fundAccounts() {
    return fundAccounts(false);
  }

  /** With {@code keepsBalances}, changes only the accounts below half of their initial balance. */
  public CompletableFuture<Void> fundAccounts(boolean keepsBalances) {
    int count = shard.countAccounts(workload.getAccountCount());
    return new AccountReader(context)
        .readAccounts(
            count,
            shard::getAccount,
            this::storeInitialView,
            completed -> context.observer().onProgress(Phase.READING_ACCOUNTS, completed, count))
        .thenCompose(_ -> new Funding(context, workload, shard, keepsBalances).run(treasuryKey));
  }

  /**
   * Offers the shard's payments, and returns what their verified outcomes imply.
   *
   * @param startTime the loop's {@code nanoTime} at offset 0; the warm-up precedes it
   * @param drainTimeout how long after the last send a payment's outcome becomes unknown
   */
  public CompletableFuture<ExpectedAccounts> offerLoad(long startTime, Duration drainTimeout) {
    return offerLoad(SigningPipeline::new, startTime, drainTimeout);
  }

  /** Like {@link #offerLoad}, with an {@link OrderReference} in each payment. */
  public CompletableFuture<ExpectedAccounts> offerOrders(
      ReferenceClock clock, long startTime, Duration drainTimeout) {
    Function<Payment, String> references =
        payment ->
            new OrderReference(payment.index(), clock.toMicros(startTime + payment.offsetNanos()))
                .toString();
    return offerLoad(
        (_, receiver) -> new SigningPipeline(context, receiver, references),
        startTime,
        drainTimeout);
  }

  /** Like {@link #offerLoad}, with each payment as one of {@code visits}. */
  public CompletableFuture<ExpectedAccounts> offerVisits(
      WalletVisits visits, long startTime, Duration drainTimeout) {
    return offerLoad(
        (_, receiver) -> visits.createPath(context, workload, receiver), startTime, drainTimeout);
  }

  private CompletableFuture<ExpectedAccounts> offerLoad(
      SubmissionPath.Factory pathFactory, long startTime, Duration drainTimeout) {
    OpenLoopRun run = new OpenLoopRun(context, pathFactory, workload, shard, startTime);
    loadRun = run;
    return run.start(drainTimeout)
        .thenApply(
            unknown -> ExpectedAccounts.of(getAccounts(), workload.getAccountCount(), unknown));
  }

  /** Ends {@link #offerLoad} before its drain timeout, once its workload has no further payment. */
  public void abortLoad() {
    Objects.requireNonNull(loadRun).finish();
  }

  /**
   * Reads the shard's accounts, and reports each difference from {@code expected}, which covers the
   * payments of all shards, as a violation. Returns the balances, in the order of the accounts.
   */
  public CompletableFuture<long[]> checkAccounts(ExpectedAccounts expected) {
    long[] balances = new long[shard.countAccounts(workload.getAccountCount())];
    LoadObserver observer = context.observer();
    return new AccountReader(context)
        .readAccounts(
            balances.length,
            shard::getAccount,
            (view, account) -> {
              balances[account / shard.count()] = view.balance().toLongExact();
              expected.listDifferences(account, view).forEach(observer::onViolation);
              checkStateHash(account, view);
            },
            completed -> observer.onProgress(Phase.CHECKING_BALANCES, completed, balances.length))
        .thenApply(_ -> balances);
  }

  private void storeInitialView(ChannelView view, int account) {
    LaunchWorkload.Accounts launch = workload.getLaunchAccounts();
    if (launch != null && launch.isNewWallet(account) && view.creditSequence() > 0) {
      throw new IllegalArgumentException(
          "an earlier run has used the new wallets of seed %d; give another --seed"
              .formatted(launch.keySeed()));
    }
    context.accounts().storeView(account, view);
  }

  private void checkStateHash(int account, ChannelView view) {
    Hash expected = getAccounts().getStateHash(account);
    if (!expected.equals(Hash.ZERO)
        && view.sequence() == getAccounts().getSequence(account)
        && !view.stateHash().equals(expected)) {
      context
          .observer()
          .onViolation(
              "account %d: state_hash is %s, expected %s"
                  .formatted(account, view.stateHash(), expected));
    }
  }
}
