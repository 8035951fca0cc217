package io.nereid.testkit.simulation;

import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.DrawClient;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.GrantClient;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.Payee;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.grant.Draw;
import io.nereid.protocol.grant.DrawRequest;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantStatus;
import io.nereid.protocol.grant.Limits;
import io.nereid.protocol.grant.PreparedDraw;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The mandates and holds of one channel. Their grantee runs two servers with the SDK, and also
 * sends what no SDK would. The checker's {@code GrantLimits} and {@code DrawnOnce} see each debit.
 */
final class DrawWorkload {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Steps choose among this many of the newest grants, of which some have ended. */
  private static final int RECENT_GRANT_COUNT = 4;

  private enum Step {
    ISSUE_GRANT,
    /** Both servers draw one reference, which may be an earlier one. */
    CONCURRENT_DRAWS,
    /** A server loses power during a draw, and repeats it. */
    CRASHED_DRAW,
    /** Terms are prepared twice for a reference, and one copy is kept for {@link #LATE_DRAW}. */
    DOUBLE_PREPARE,
    LATE_DRAW,
    /** A draw with the channel's true totals, which skips the search. */
    UNPREPARED_DRAW,
    /** A hold of nearly the whole balance, which the owner then tries to spend and to end. */
    HELD_BALANCE,
    END_GRANT
  }

  private final RunContext context;
  private final ReadCredentials owner;
  private final List<Address> recipients;
  private final SigningKey granteeKey;
  private final SigningKey deviceKey;
  private final NetworkClient network;
  private final GrantClient orders;
  private final List<Server> servers;
  private final List<GrantChain> grants = new ArrayList<>();
  private final Deque<Draw> keptDraws = new ArrayDeque<>();
  private @Nullable Grant device;
  private int referenceCount;

  /** A process with the grantee's key and a store. */
  private final class Server {
    final Host host;
    @Nullable AsyncWallet wallet;

    Server(String name) {
      host =
          context
              .getSimulation()
              .addClient(
                  name,
                  started ->
                      wallet =
                          new AsyncWallet(
                              context.createClient(started),
                              started.getDisk().openDirectory("store"),
                              0,
                              granteeKey));
    }

    void drawPayment(
        GrantChain grant, long amount, String reference, Consumer<PaymentResult> callback) {
      Payee payee =
          Objects.requireNonNull(wallet).getPayee().withRecipient(grant.requireRecipient());
      Futures.observe(
          host.getLoop(),
          grant.terms().kind() == Grant.Kind.HOLD
              ? payee.capture(grant, amount, reference, TIMEOUT)
              : payee.charge(grant, amount, reference, TIMEOUT),
          result -> {
            context
                .coverage()
                .increment(
                    "draw.result", result.reason() == null ? result.status() : result.reason());
            context.coverage().add("draw.duplicates", result.duplicate() ? 1 : 0);
            require(
                grant.terms().kind() != Grant.Kind.HOLD
                    || result.reason() != AbandonReason.INSUFFICIENT_FUNDS,
                "HeldFunds",
                "a capture lacked funds: " + result);
            if (result.reason() == AbandonReason.GRANT_ENDED) {
              // Each reference belongs to one grant, so no server can draw it later.
              context
                  .checker()
                  .recordAbandonedDraw(owner.channel(), grant.requireRecipient(), reference);
              checkEndedStatus(grant);
            }
            callback.accept(result);
          },
          failure -> context.requireApiError("a draw", failure));
    }
  }

  DrawWorkload(RunContext context, ReadCredentials owner, List<Address> channels) {
    this.context = context;
    this.owner = owner;
    this.recipients = channels.stream().filter(it -> !it.equals(owner.channel())).toList();
    this.granteeKey = SigningKey.generate(context.getRandom());
    this.deviceKey = SigningKey.generate(context.getRandom());
    int zone = owner.channel().zone();
    this.network =
        context.createClient(context.getSimulation().addClient("draws-" + zone, _ -> {}));
    this.orders = new GrantClient(network);
    this.servers = List.of(new Server("payee-" + zone + "-0"), new Server("payee-" + zone + "-1"));
  }

  void runStep() {
    Step step = grants.isEmpty() ? Step.ISSUE_GRANT : context.drawElement(List.of(Step.values()));
    context.coverage().increment("draw.step", step);
    switch (step) {
      case ISSUE_GRANT -> issueGrant();
      case CONCURRENT_DRAWS -> drawConcurrently(chooseGrant());
      case CRASHED_DRAW -> drawThroughCrash(chooseGrant());
      case DOUBLE_PREPARE -> prepareTwice(chooseGrant());
      case LATE_DRAW -> Optional.ofNullable(keptDraws.pollLast()).ifPresent(this::submitDraw);
      case UNPREPARED_DRAW -> submitUnprepared(chooseGrant());
      case HELD_BALANCE -> holdBalance();
      case END_GRANT -> endGrant(chooseGrant());
    }
  }

  /** Logs a mandate or a hold, of the owner or of a device, or else that device. */
  private void issueGrant() {
    RandomGenerator random = context.getRandom();
    long amount = random.nextLong(1, Wallets.DEPOSIT / 100);
    Limits limits = new Limits(amount, 2 * amount, random.nextInt(3) * 1_000L);
    Grant signer = random.nextBoolean() ? device : null;
    if (device == null && !grants.isEmpty()) {
      Limits deviceLimits = new Limits(Wallets.DEPOSIT / 100, Wallets.DEPOSIT / 100, 2_000);
      logGrant(Grant.Kind.DEVICE, deviceLimits, null, it -> device = it.grant());
    } else if (random.nextBoolean()) {
      logGrant(Grant.Kind.MANDATE, limits, signer, this::addGrant);
    } else {
      logGrant(Grant.Kind.HOLD, new Limits(amount, amount, 0), signer, this::addGrant);
    }
  }

  private void addGrant(GrantChain grant) {
    grants.add(grant);
    drawConcurrently(grant);
  }

  private void logGrant(
      Grant.Kind kind, Limits limits, @Nullable Grant signer, Consumer<GrantChain> callback) {
    boolean isDevice = kind == Grant.Kind.DEVICE;
    boolean isLarge = limits.periodLimit() > Wallets.DEPOSIT / 50;
    long lifetime = isLarge ? 500 : context.getRandom().nextLong(1_000, 20_000);
    Function<GrantList, Grant.Terms> createTerms =
        list ->
            new Grant.Terms(
                network.getNetworkId(),
                owner.channel(),
                list.nextNumber(),
                kind,
                (isDevice ? deviceKey : granteeKey).getPublicKey(),
                isDevice ? null : context.drawElement(recipients),
                signer == null ? null : signer.terms().computeId(),
                list.zoneTime() + 10_000,
                list.zoneTime(),
                list.zoneTime() + lifetime,
                limits,
                "");
    SigningKey key = signer == null ? owner.key() : deviceKey;
    observe(
        network
            .createReader(owner)
            .listGrants(TIMEOUT)
            .thenApply(list -> new GrantChain(createTerms.apply(list).sign(key), signer))
            .thenCompose(chain -> orders.logGrant(chain, TIMEOUT)),
        evidence -> {
          context.coverage().increment("draw.logged", kind);
          callback.accept(evidence.grants());
        });
  }

  private GrantChain chooseGrant() {
    return context.drawElement(
        grants.subList(Math.max(0, grants.size() - RECENT_GRANT_COUNT), grants.size()));
  }

  /** The third draw of a period, or of a hold, exceeds its limit. */
  private static long computeAmount(GrantChain grant) {
    Limits limits = grant.terms().limits();
    return Math.min(limits.paymentLimit(), limits.periodLimit() * 2 / 5 + 1);
  }

  private void drawConcurrently(GrantChain grant) {
    String reference = grant.terms().number() + "/" + context.getRandom().nextInt(4);
    servers.forEach(it -> it.drawPayment(grant, computeAmount(grant), reference, _ -> {}));
  }

  private void drawThroughCrash(GrantChain grant) {
    Server server = context.drawElement(servers);
    String reference = "crash/" + ++referenceCount;
    server.drawPayment(grant, computeAmount(grant), reference, _ -> {});
    context.schedule(
        context.drawDuration(Duration.ofMillis(20)),
        () -> {
          server.host.crash();
          server.host.restart();
          server.drawPayment(
              grant,
              computeAmount(grant),
              reference,
              result -> {
                if (result.status() == PaymentResult.Status.ABANDONED) {
                  context
                      .checker()
                      .recordAbandonedDraw(owner.channel(), grant.requireRecipient(), reference);
                }
              });
        });
  }

  private void prepareTwice(GrantChain grant) {
    String reference = "twice/" + ++referenceCount;
    prepareDraw(grant, reference, keptDraws::add);
    prepareDraw(
        grant,
        reference,
        draw ->
            observe(
                post("/v1/draws", draw, Outcome.class),
                _ -> prepareDraw(grant, reference, this::submitDraw)));
  }

  private void prepareDraw(GrantChain grant, String reference, Consumer<Draw> callback) {
    DrawRequest request = DrawRequest.sign(grant, 1, reference, Hash.ZERO, granteeKey);
    observe(
        post("/v1/draws/prepare", request, PreparedDraw.class),
        answer -> {
          if (answer instanceof PreparedDraw.Unpaid unpaid) {
            callback.accept(
                new Draw(
                    SignedTransfer.sign(unpaid.terms(), granteeKey, grant),
                    unpaid.encryptedOpening()));
          }
        });
  }

  private void submitDraw(Draw draw) {
    observe(post("/v1/draws", draw, Outcome.class), this::requireNoWinner);
  }

  private void submitUnprepared(GrantChain grant) {
    observe(
        readView(),
        view -> {
          Submission submission =
              signTransfer(
                  view, grant, grant.requireRecipient(), 1, MaliciousWallet.INVALID_REFERENCE);
          observe(post("/v1/transfers", submission, Outcome.class), this::requireNoWinner);
        });
  }

  private void holdBalance() {
    observe(
        readView(),
        view -> {
          long total = view.balance().toLongSaturated() - Wallets.DEPOSIT / 25;
          if (total > Wallets.DEPOSIT / 50) {
            logGrant(Grant.Kind.HOLD, new Limits(total, total, 0), null, this::attackHold);
          }
        });
  }

  private void attackHold(GrantChain hold) {
    observe(
        orders.revokeGrant(hold.terms(), owner.key(), TIMEOUT),
        proof ->
            observe(
                readView(),
                view ->
                    require(
                        proof.header().time() > hold.terms().expiresAt() || view.exiting(),
                        "HeldFunds",
                        "the owner ended " + hold.terms())));
    observe(
        readView(),
        view -> {
          Submission overdraft =
              signTransfer(view, null, hold.requireRecipient(), Wallets.DEPOSIT / 20, "");
          observe(
              post("/v1/transfers", overdraft, Outcome.class),
              outcome -> {
                if (outcome instanceof Outcome.Refused refused) {
                  context.coverage().increment("draw.overdraft", refused.reason());
                }
                checkHeldFunds(hold);
              });
        });
  }

  /** A hold's remainder only falls, so the later list shows at most what the view had to cover. */
  private void checkHeldFunds(GrantChain hold) {
    observe(
        readView(),
        view ->
            observe(
                network.createReader(owner).listGrants(TIMEOUT),
                list ->
                    list.grants().stream()
                        .filter(it -> it.terms().equals(hold.terms()))
                        .forEach(
                            it ->
                                require(
                                    !Int128.of(it.computeRemainder()).isGreaterThan(view.balance()),
                                    "HeldFunds",
                                    view + " does not cover " + it))));
  }

  private void endGrant(GrantChain grant) {
    boolean isPayer =
        grant.terms().kind() == Grant.Kind.MANDATE && context.getRandom().nextBoolean();
    observe(
        orders
            .revokeGrant(grant.terms(), isPayer ? owner.key() : granteeKey, TIMEOUT)
            .thenCompose(_ -> readView()),
        view -> {
          context.checker().recordGrantEnd(grant.terms().computeId(), view);
          context.coverage().increment("draw.ended", grant.terms().kind());
          drawConcurrently(grant);
        });
  }

  private void checkEndedStatus(GrantChain grant) {
    observe(
        new DrawClient(network)
            .readStatus(grant, granteeKey, Deadline.after(network.getLoop(), TIMEOUT)),
        status -> {
          context.coverage().increment("draw.status", status.state());
          require(
              status.state() != GrantStatus.State.ACTIVE
                  && status.state() != GrantStatus.State.NOT_LOGGED,
              "FinalGrantEnd",
              "the status is " + status + " after the signed end of " + grant.terms());
        });
  }

  /** Signs as the grantee of {@code grant}, or else as the owner. */
  private Submission signTransfer(
      ChannelView head,
      @Nullable GrantChain grant,
      Address recipient,
      long amount,
      String reference) {
    StateOpening opening =
        new StateOpening(head.totals().addDebit(amount), Hash.generate(context.getRandom()));
    Transfer terms =
        new Transfer(
                network.getNetworkId(),
                owner.channel(),
                recipient,
                amount,
                head.sequence() + 1,
                head.stateHash(),
                Hash.ZERO,
                head.zoneTime() + 3_000,
                reference,
                grant == null ? null : grant.terms().computeId(),
                null)
            .withOpening(opening);
    return new Submission(
        SignedTransfer.sign(terms, grant == null ? owner.key() : granteeKey, grant), opening);
  }

  private void requireNoWinner(Outcome outcome) {
    require(!(outcome instanceof Outcome.Conflict), "HiddenWinner", "a payee was shown " + outcome);
  }

  private CompletableFuture<ChannelView> readView() {
    return network.createReader(owner).getView(TIMEOUT);
  }

  private <T> CompletableFuture<T> post(String path, Object body, Class<T> type) {
    return network.getZone(owner.channel().zone()).getServers().postJson(path, body, type, TIMEOUT);
  }

  private <T> void observe(CompletableFuture<T> call, Consumer<T> callback) {
    Futures.observe(
        network.getLoop(),
        call,
        callback,
        failure -> context.requireApiError("a call about draws", failure));
  }

  private void require(boolean condition, String invariant, String description) {
    if (!condition) {
      context.reportViolation("Grants", invariant, description);
    }
  }
}
