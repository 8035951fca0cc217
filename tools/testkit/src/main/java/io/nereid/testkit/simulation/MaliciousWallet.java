package io.nereid.testkit.simulation;

import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.rpc.ServerGroup;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Leaves;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ExitOrder;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneKey;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An owner who signs whatever might gain it money, and who has a copy of every request and receipt
 * on the network. {@link TrafficObserver} checks what the zones answer.
 */
final class MaliciousWallet {
  /** The reference of every transfer that no zone may sign. */
  static final String INVALID_REFERENCE = "invalid";

  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final long LIFETIME_MILLIS = 3_000;

  private enum Attack {
    DOUBLE_SPEND,
    /** Two chains of two transfers, with each successor sent before its predecessor. */
    PIPELINED_FORK,
    REPLAY,
    FORGED_SIGNATURE,
    OVERDRAFT,
    INFLATED_TOTALS,
    EXPIRED_TRANSFER,
    /** Claims on the ledger that reuse a debit: a second payout, a delivery, an equivocation. */
    FALSE_CLAIM,
    /** Exit evidence with false totals, under the key that a rebuild has replaced. */
    RETIRED_KEY
  }

  /** A state on which the next transfer builds. */
  private record Head(Address channel, long sequence, Hash stateHash, Totals totals, long time) {
    Head extend(Submission next) {
      Transfer terms = next.terms();
      return new Head(
          channel, terms.sequence(), terms.nextStateHash(), next.opening().totals(), time);
    }

    Head withTotals(Totals newTotals) {
      return new Head(channel, sequence, stateHash, newTotals, time);
    }
  }

  private final RunContext context;
  private final ReadCredentials owner;
  private final Map<Address, SigningKey> keys;
  private final TrafficObserver traffic;
  private final NetworkClient network;
  private final EventLoop loop;

  /** The states that this channel has had, for a stale exit. */
  private final List<StateEvidence> oldStates = new ArrayList<>();

  private boolean isExiting;

  MaliciousWallet(
      RunContext context,
      ReadCredentials owner,
      Map<Address, SigningKey> keys,
      TrafficObserver traffic) {
    this.context = context;
    this.owner = owner;
    this.keys = keys;
    this.traffic = traffic;
    this.network =
        context.createClient(
            context.getSimulation().addClient("attacker-" + owner.channel().zone(), _ -> {}));
    this.loop = network.getLoop();
  }

  ReadCredentials getOwner() {
    return owner;
  }

  void runAttack() {
    Attack attack =
        context.getRandom().nextInt(3) == 0
            ? Attack.DOUBLE_SPEND
            : context.drawElement(List.of(Attack.values()));
    context.coverage().increment("attack", attack);
    switch (attack) {
      case DOUBLE_SPEND -> readHead(owner.channel(), this::spendTwice);
      case PIPELINED_FORK -> readHead(owner.channel(), this::forkPipeline);
      case REPLAY -> traffic.drawSubmission().ifPresent(this::submit);
      case FORGED_SIGNATURE -> readHead(drawOtherChannel(), this::forgeTransfer);
      case OVERDRAFT -> readHead(owner.channel(), this::overdrawChannel);
      case INFLATED_TOTALS -> readHead(owner.channel(), this::inflateTotals);
      case EXPIRED_TRANSFER -> readHead(owner.channel(), this::submitExpired);
      case FALSE_CLAIM -> traffic.drawDebit().ifPresent(this::fileFalseClaim);
      case RETIRED_KEY ->
          Futures.observe(loop, network.getLedger().getHead(TIMEOUT), this::forgeEvidence, _ -> {});
    }
  }

  /** Exits with an old state or none, and goes on spending. */
  void fileStaleExit() {
    if (!isExiting) {
      isExiting = true;
      int index = context.getRandom().nextInt(oldStates.size() + 1);
      context.traceEvent("stale exit in zone " + owner.channel().zone());
      context.coverage().increment("attack.stale_exit");
      submitExit(index == oldStates.size() ? null : oldStates.get(index));
    }
  }

  private void submitExit(@Nullable StateEvidence state) {
    Claim exit =
        new ExitOrder(network.getNetworkId(), owner.channel()).sign(owner.key(), state, null);
    Futures.observe(
        loop,
        network.getLedger().submit(exit, TIMEOUT),
        result -> {
          if (!result.equals(ClaimResult.DONE)) {
            loop.schedule(RETRY_DELAY, () -> submitExit(state));
          }
        },
        _ -> loop.schedule(RETRY_DELAY, () -> submitExit(null)));
  }

  private void spendTwice(Head head) {
    for (NodeId replica : NodeId.listReplicas(head.channel.zone())) {
      submit(signValid(head), network.getServer(replica), Duration.ofMillis(50));
    }
    submit(signValid(head));
  }

  private void forkPipeline(Head head) {
    List<Submission> firsts = List.of(signValid(head), signValid(head));
    firsts.forEach(first -> submit(signValid(head.extend(first))));
    firsts.forEach(this::submit);
  }

  private void forgeTransfer(Head victim) {
    submit(sign(victim, owner.channel(), 1, LIFETIME_MILLIS, INVALID_REFERENCE));
  }

  private void overdrawChannel(Head head) {
    long amount = head.totals.computeBalance().toLongExact() + 1;
    submit(sign(head, drawOtherChannel(), amount, LIFETIME_MILLIS, INVALID_REFERENCE));
  }

  private void inflateTotals(Head head) {
    Head inflated = head.withTotals(head.totals.addCredit(Wallets.DEPOSIT * 1_000));
    submit(sign(inflated, drawOtherChannel(), 1, LIFETIME_MILLIS, INVALID_REFERENCE));
  }

  /**
   * The checker compares the expiry with the block's time, which the zone's clock may be behind.
   */
  private void submitExpired(Head head) {
    submit(sign(head, drawOtherChannel(), 1, context.getRandom().nextInt(-20, 20), ""));
  }

  private void fileFalseClaim(DebitEvidence debit) {
    DebitEvidence other = traffic.drawDebit().orElse(debit);
    SignedHeader header = debit.inclusion().block();
    List<Claim> claims =
        List.of(
            new Claim.Withdrawal(debit),
            new Claim.Payments(List.of(debit, other), List.of()),
            new Claim.Challenge(debit.terms().sender(), null, null, debit),
            new Claim.StateEquivocation(debit, other),
            new Claim.HeaderEquivocation(header, traffic.findVoidHeader(header).orElse(header)));
    Futures.observe(loop, network.getLedger().submitAll(claims, TIMEOUT), _ -> {}, _ -> {});
  }

  /** Raises this channel's credit total, and another one's debit total. */
  private void forgeEvidence(LedgerHead head) {
    Address victim = drawOtherChannel();
    Int128 amount = Int128.of(Wallets.DEPOSIT);
    List<Claim> claims = new ArrayList<>();
    forgeCredit(head, victim, new Totals(amount, Int128.of(1), Int128.ZERO)).ifPresent(claims::add);
    // With a lost watchtower the fallback can begin, where nothing disproves a credit.
    if (!context.scenario().losesWatchtower()) {
      Int128 creditTotal = Int128.of(100 * Wallets.DEPOSIT);
      forgeCredit(head, owner.channel(), new Totals(Int128.ZERO, creditTotal, Int128.ZERO))
          .ifPresent(
              claim -> {
                fileStaleExit();
                claims.add(claim);
              });
    }
    context.coverage().add("attack.forged_evidence", claims.size());
    Futures.observe(loop, network.getLedger().submitAll(claims, TIMEOUT), _ -> {}, _ -> {});
  }

  /** Signs a block at the first cut of the channel's zone, if there is one. */
  private Optional<Claim> forgeCredit(LedgerHead head, Address channel, Totals totals) {
    List<ZoneKey> zoneKeys = head.getZone(channel.zone()).keys();
    if (zoneKeys.size() < 2 || zoneKeys.get(1).cutHeight() == 0) {
      return Optional.empty();
    }
    CreditState state =
        new CreditState(
            channel, Hash.ZERO, 1, new CreditOpening(1, Hash.ZERO, 0, totals, Hash.ZERO));
    Hash leaf = Leaves.hashCredit(state.sourceId(), state.computeHash());
    SignedHeader block =
        new BlockHeader(
                network.getNetworkId(),
                channel.zone(),
                0,
                zoneKeys.get(1).cutHeight(),
                Hash.ZERO,
                0,
                0,
                0,
                1,
                leaf,
                Hash.ZERO)
            .sign(context.cluster().getZoneKey(channel.zone(), 0));
    return Optional.of(
        new Claim.Challenge(
            channel, null, new CreditEvidence(state, new Inclusion(block, 0, List.of())), null));
  }

  private Submission signValid(Head head) {
    long amount = context.getRandom().nextLong(1, Wallets.DEPOSIT / 10);
    return sign(head, drawOtherChannel(), amount, LIFETIME_MILLIS, "");
  }

  private Submission sign(
      Head head, Address recipient, long amount, long lifetimeMillis, String reference) {
    StateOpening opening =
        new StateOpening(head.totals.addDebit(amount), Hash.generate(context.getRandom()));
    Transfer terms =
        Transfer.create(
            network.getNetworkId(),
            head.channel,
            recipient,
            amount,
            head.sequence + 1,
            head.stateHash,
            head.time + lifetimeMillis,
            reference,
            opening);
    return new Submission(SignedTransfer.sign(terms, owner.key()), opening);
  }

  private void submit(Submission submission) {
    submit(submission, network.getZone(submission.terms().sender().zone()).getServers(), TIMEOUT);
  }

  private void submit(Submission submission, ServerGroup servers, Duration timeout) {
    Futures.observe(
        loop,
        servers.postJson("/v1/transfers", submission, Outcome.class, timeout),
        outcome -> {
          if (outcome instanceof Outcome.Final(Receipt receipt)
              && receipt.terms().sender().equals(owner.channel())) {
            oldStates.add(new StateEvidence(receipt.debit(), submission.opening()));
          }
        },
        failure -> context.requireApiError("a submission", failure));
  }

  /** Reads another channel with its owner's key, since an attacker may know a victim's head. */
  private void readHead(Address channel, Consumer<Head> callback) {
    SigningKey key = Objects.requireNonNull(keys.get(channel));
    Futures.observe(
        loop,
        network.createReader(ReadCredentials.ofOwner(channel.zone(), key)).getView(TIMEOUT),
        view ->
            callback.accept(
                new Head(
                    channel, view.sequence(), view.stateHash(), view.totals(), view.zoneTime())),
        failure -> context.requireApiError("a read", failure));
  }

  private Address drawOtherChannel() {
    return context.drawElement(
        keys.keySet().stream().filter(channel -> !channel.equals(owner.channel())).toList());
  }
}
