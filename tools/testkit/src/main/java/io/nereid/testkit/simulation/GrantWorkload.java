package io.nereid.testkit.simulation;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.FeedCursor;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.GrantClient;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.rpc.ServiceClient;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.UnconfirmedEvidenceException;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.grant.DeviceAuthorization;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.Limits;
import io.nereid.runtime.disk.Disk;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The devices of one channel. Each has the SDK's wallet, and a thief with a copy of its key who
 * knows the channel's head. The owner adds and revokes them, and a compliance key freezes and
 * limits the channel. The checker's {@code GrantLimits} adds up what the zone signs.
 */
final class GrantWorkload {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long LIFETIME_MILLIS = 3_000;
  private static final int MAX_DEVICES = 6;
  private static final Limits POLICY_LIMITS =
      new Limits(Wallets.DEPOSIT / 12, Wallets.DEPOSIT / 5, 1_500);

  private enum Step {
    ADD_DEVICE,
    /** Two devices' wallets pay one reference, with or without shares. */
    WALLET_PAYMENT,
    /** A pipeline of payments at the limit, which together exceed the period's. */
    BURST,
    ABOVE_LIMIT,
    /** A split in any order. Its sum may exceed a limit, and one member may be missing. */
    SPLIT,
    /** A grant that the device signed, or that the owner signed and never logged. */
    FORGED_GRANT,
    REPLAY_GRANT,
    REVOKE_DEVICE,
    READ_AS_DEVICE,
    CHANGE_POLICY,
    READ_FEED
  }

  private static final class Device {
    final SigningKey key;
    final DeviceAuthorization authorization;
    final AsyncWallet wallet;
    boolean isRevoked;

    Device(SigningKey key, DeviceAuthorization authorization, AsyncWallet wallet) {
      this.key = key;
      this.authorization = authorization;
      this.wallet = wallet;
    }

    Grant.Terms terms() {
      return authorization.grant().terms();
    }
  }

  private final RunContext context;
  private final ReadCredentials owner;
  private final List<Address> recipients;
  private final Host host;
  private final NetworkClient network;
  private final GrantClient grants;
  private final ServiceClient service;
  private final List<Device> devices = new ArrayList<>();
  private final Map<Payment, Hash> paidTransferIds = new HashMap<>();
  private FeedCursor cursor;
  private boolean isReadingFeed;
  private boolean isChangingPolicy;
  private boolean hasPolicyLimits;
  private int referenceCount;

  /** {@code serviceKey} has both roles. */
  GrantWorkload(
      RunContext context, ReadCredentials owner, List<Address> channels, SigningKey serviceKey) {
    this.context = context;
    this.owner = owner;
    this.recipients = channels.stream().filter(it -> !it.equals(owner.channel())).toList();
    this.host = context.getSimulation().addClient("devices-" + owner.channel().zone(), _ -> {});
    this.network = context.createClient(host);
    this.grants = new GrantClient(network);
    this.service = new ServiceClient(network, serviceKey);
    this.cursor = FeedCursor.createInitial(owner.channel().zone());
  }

  void runStep() {
    Step step = devices.isEmpty() ? Step.ADD_DEVICE : context.drawElement(List.of(Step.values()));
    context.coverage().increment("grant.step", step);
    switch (step) {
      case ADD_DEVICE -> addDevice();
      case WALLET_PAYMENT -> payFromWallets();
      case BURST -> submitBurst(context.drawElement(devices));
      case SPLIT -> readHead(view -> submitSplit(view, devices.getLast()));
      case ABOVE_LIMIT -> {
        Device device = context.drawElement(devices);
        submitInvalid(
            device, device.authorization.grant(), device.terms().limits().paymentLimit() + 1);
      }
      case FORGED_GRANT -> {
        Device device = context.drawElement(devices);
        SigningKey signer = context.getRandom().nextBoolean() ? device.key : owner.key();
        submitInvalid(
            device,
            createTerms(device.key, device.terms().number(), device.terms().startsAt())
                .sign(signer),
            1);
      }
      case REPLAY_GRANT -> replayGrant(context.drawElement(devices));
      case REVOKE_DEVICE -> revokeDevice(devices.getFirst());
      case READ_AS_DEVICE -> readAsDevice(context.drawElement(devices));
      case CHANGE_POLICY -> changePolicy();
      case READ_FEED -> readFeed();
    }
  }

  void addDevice() {
    if (devices.stream().filter(device -> !device.isRevoked).count() >= MAX_DEVICES) {
      return;
    }
    SigningKey key = SigningKey.generate(context.getRandom());
    observe(
        network
            .createReader(owner)
            .listGrants(TIMEOUT)
            .thenCompose(
                list ->
                    grants.logGrant(
                        new GrantChain(
                            createTerms(key, list.nextNumber(), list.zoneTime()).sign(owner.key()),
                            null),
                        TIMEOUT)),
        evidence -> {
          DeviceAuthorization authorization =
              DeviceAuthorization.create(evidence.grants().grant(), owner.key());
          Disk directory = host.getDisk().openDirectory("device-" + devices.size());
          devices.add(
              new Device(
                  key, authorization, new AsyncWallet(network, directory, authorization, key)));
          context.coverage().increment("grant.logged");
        });
  }

  /** Periods and lifetimes are short, so that a run sees many of them end. */
  private Grant.Terms createTerms(SigningKey key, long number, long time) {
    RandomGenerator random = context.getRandom();
    long paymentLimit = random.nextLong(1, Wallets.DEPOSIT / 50);
    return new Grant.Terms(
        network.getNetworkId(),
        owner.channel(),
        number,
        Grant.Kind.DEVICE,
        key.getPublicKey(),
        null,
        null,
        time + 10_000,
        time,
        time + random.nextLong(1_000, 20_000),
        new Limits(
            paymentLimit,
            random.nextLong(paymentLimit, 3 * paymentLimit),
            random.nextInt(3) * 1_000L),
        Long.toString(random.nextLong()));
  }

  private void payFromWallets() {
    Device first = devices.getLast();
    Address payee = context.drawElement(recipients);
    long amount = context.getRandom().nextLong(first.terms().limits().paymentLimit()) + 1;
    List<Split.Part> shares =
        Stream.generate(() -> context.drawElement(recipients))
            .limit(amount > 3 ? context.getRandom().nextInt(4) : 0)
            .filter(recipient -> !recipient.equals(payee))
            .map(recipient -> new Split.Part(recipient, amount / 4))
            .toList();
    Payment payment =
        new Payment(payee, amount, "device/" + ++referenceCount, shares.isEmpty() ? null : shares);
    for (Device device : List.of(first, context.drawElement(devices))) {
      observe(device.wallet.pay(payment, TIMEOUT), this::checkPaidOnce);
    }
  }

  private void checkPaidOnce(PaymentResult result) {
    context
        .coverage()
        .increment("grant.payment", result.reason() == null ? result.status() : result.reason());
    DebitEvidence debit = result.debit();
    if (debit != null) {
      Hash id = debit.transfer().id();
      require(
          id.equals(paidTransferIds.computeIfAbsent(result.payment(), _ -> id)),
          "PaidOnce",
          "two devices paid " + result.payment());
    }
    result
        .toSplitReceipt()
        .ifPresent(proof -> checkFinalParts(proof.split(), proof.receipt().terms().sequence()));
  }

  /** A wallet has reported the split as final, so the zone must show no part as pending. */
  private void checkFinalParts(Split split, long firstSequence) {
    observe(
        network
            .createReader(owner)
            .readPage(Chain.STATES, firstSequence, split.parts().size(), TIMEOUT),
        page -> {
          for (StateRecord record : page.records()) {
            require(
                split.hasMember(record.terms())
                    && (record.status() != StateRecord.Status.PENDING || page.isFinalityUnknown()),
                "FinalSplit",
                "the final " + split + " has the part " + record);
          }
          context.coverage().increment("grant.final_splits");
        });
  }

  private void submitBurst(Device device) {
    String reference = device.isRevoked ? MaliciousWallet.INVALID_REFERENCE : "";
    readHead(
        view ->
            signPipeline(
                    view,
                    device,
                    device.authorization.grant(),
                    device.terms().limits().paymentLimit(),
                    reference,
                    4)
                .forEach(this::submit));
  }

  private void submitSplit(ChannelView head, Device device) {
    RandomGenerator random = context.getRandom();
    int count = random.nextInt(2, 5);
    long amount = Math.max(1, device.terms().limits().paymentLimit() / random.nextInt(2, 8));
    boolean isOwner = random.nextBoolean();
    boolean isPartial = random.nextInt(4) == 0;
    boolean isInvalid =
        isPartial
            || (!isOwner
                && (device.isRevoked || amount * count > device.terms().limits().paymentLimit()));
    Split split =
        new Split(
            isInvalid ? MaliciousWallet.INVALID_REFERENCE : "",
            Stream.generate(() -> new Split.Part(context.drawElement(recipients), amount))
                .limit(count)
                .toList());
    GrantChain chain = isOwner ? null : device.authorization.toChain();
    Transfer first =
        new Transfer(
            network.getNetworkId(),
            owner.channel(),
            recipients.getFirst(),
            amount,
            head.sequence() + 1,
            head.stateHash(),
            Hash.ZERO,
            head.zoneTime() + LIFETIME_MILLIS,
            "",
            isOwner ? null : device.terms().computeId(),
            null);
    List<Submission> members =
        new ArrayList<>(
            split.signMembers(
                first,
                head.totals(),
                random,
                terms -> SignedTransfer.sign(terms, isOwner ? owner.key() : device.key, chain)));
    Collections.shuffle(members, random);
    members.subList(isPartial ? 1 : 0, count).forEach(this::submit);
  }

  private void submitInvalid(Device device, Grant grant, long amount) {
    readHead(
        view ->
            signPipeline(view, device, grant, amount, MaliciousWallet.INVALID_REFERENCE, 1)
                .forEach(this::submit));
  }

  private void replayGrant(Device device) {
    boolean wasRevoked = device.isRevoked;
    observe(
        grants.logGrant(device.authorization.toChain(), TIMEOUT),
        _ -> require(!wasRevoked, "GrantReplay", "the zone logged the revoked " + device.terms()));
  }

  private void revokeDevice(Device device) {
    observe(
        grants
            .revokeDevice(owner, device.key.getPublicKey(), TIMEOUT)
            .thenCompose(_ -> network.createReader(owner).getView(TIMEOUT)),
        view -> {
          context.checker().recordGrantEnd(device.terms().computeId(), view);
          context.coverage().increment("grant.revoked");
          device.isRevoked = true;
          // The next revocation takes another device, and the next wallet payment this one.
          Collections.rotate(devices, -1);
          submitBurst(device);
        });
  }

  private void readAsDevice(Device device) {
    boolean wasRevoked = device.isRevoked;
    ReadCredentials credentials =
        ReadCredentials.ofDelegate(device.authorization.delegation(), device.key);
    ChannelReader reader =
        context.getRandom().nextBoolean()
            ? network.createReader(credentials)
            : network.createWatchtowerReader(credentials);
    observe(
        reader.getEvidence(TIMEOUT),
        _ -> require(!wasRevoked, "RevokedRead", "a revoked device read " + owner.channel()));
  }

  /**
   * An order whose call failed may still be logged, so a freeze that is cut short is not checked.
   */
  private void changePolicy() {
    if (isChangingPolicy) {
      return;
    }
    isChangingPolicy = true;
    CompletableFuture<?> change =
        !hasPolicyLimits && context.getRandom().nextInt(4) == 0 ? setLimits() : freezeBriefly();
    observe(change.whenComplete((_, _) -> isChangingPolicy = false), _ -> {});
  }

  private CompletableFuture<?> setLimits() {
    return service
        .setLimits(owner.channel(), POLICY_LIMITS, TIMEOUT)
        .thenCompose(_ -> network.createReader(owner).getView(TIMEOUT))
        .thenAccept(
            view -> {
              hasPolicyLimits = true;
              context.checker().recordPolicyLimits(POLICY_LIMITS, view);
              context.coverage().increment("grant.policy_limits");
            });
  }

  private CompletableFuture<?> freezeBriefly() {
    ChannelReader reader = network.createReader(owner);
    return service
        .setFrozen(owner.channel(), true, TIMEOUT)
        .thenCompose(_ -> reader.getView(TIMEOUT))
        .thenCompose(
            first -> {
              submitBurst(devices.getLast());
              return Futures.delay(network.getLoop(), Duration.ofMillis(100))
                  .thenCompose(_ -> reader.getView(TIMEOUT))
                  .thenAccept(
                      last ->
                          require(
                              last.sequence() == first.sequence(),
                              "Freeze",
                              "the frozen " + first + " became " + last));
            })
        .thenRun(() -> context.coverage().increment("grant.freezes"))
        .exceptionally(
            failure -> {
              context.requireApiError("a freeze", Futures.unwrap(failure));
              return null;
            })
        .thenCompose(_ -> service.setFrozen(owner.channel(), false, TIMEOUT.multipliedBy(2)));
  }

  /** The client checks the chain against its cursor, so a gap or a void block fails the call. */
  private void readFeed() {
    if (isReadingFeed) {
      return;
    }
    isReadingFeed = true;
    CompletableFuture<List<ProvenBlock>> read =
        service
            .readBlocks(cursor, TIMEOUT)
            .exceptionallyCompose(
                failure ->
                    Futures.unwrap(failure) instanceof UnconfirmedEvidenceException
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(failure));
    observe(
        read.whenComplete((_, _) -> isReadingFeed = false),
        blocks -> {
          blocks.forEach(block -> cursor = cursor.advanceTo(block.getHeader()));
          context.coverage().add("grant.feed_blocks", blocks.size());
        });
  }

  private List<Submission> signPipeline(
      ChannelView head, Device device, Grant grant, long amount, String reference, int count) {
    List<Submission> pipeline = new ArrayList<>();
    Hash priorHash = head.stateHash();
    Totals totals = head.totals();
    for (int index = 1; index <= count; index++) {
      totals = totals.addDebit(amount);
      StateOpening opening = new StateOpening(totals, Hash.generate(context.getRandom()));
      Transfer terms =
          new Transfer(
                  network.getNetworkId(),
                  owner.channel(),
                  context.drawElement(recipients),
                  amount,
                  head.sequence() + index,
                  priorHash,
                  Hash.ZERO,
                  head.zoneTime() + LIFETIME_MILLIS,
                  reference,
                  grant.terms().computeId(),
                  null)
              .withOpening(opening);
      pipeline.add(
          new Submission(
              SignedTransfer.sign(terms, device.key, new GrantChain(grant, null)), opening));
      priorHash = terms.nextStateHash();
    }
    return pipeline;
  }

  private void submit(Submission submission) {
    observe(
        network
            .getZone(owner.channel().zone())
            .getServers()
            .postJson("/v1/transfers", submission, Outcome.class, TIMEOUT),
        outcome -> {
          require(
              !(outcome instanceof Outcome.Conflict) || submission.terms().grantId() == null,
              "HiddenWinner",
              "a device was shown " + outcome);
          if (outcome instanceof Outcome.Final && submission.terms().split() != null) {
            context.coverage().increment("grant.split_members");
          } else if (outcome instanceof Outcome.Refused refused) {
            context.coverage().increment("grant.refused", refused.reason());
          }
        });
  }

  private void readHead(Consumer<ChannelView> callback) {
    observe(network.createReader(owner).getView(TIMEOUT), callback);
  }

  private <T> void observe(CompletableFuture<T> call, Consumer<T> callback) {
    Futures.observe(
        network.getLoop(),
        call,
        callback,
        failure -> context.requireApiError("a call about grants", failure));
  }

  private void require(boolean condition, String invariant, String description) {
    if (!condition) {
      context.reportViolation("Grants", invariant, description);
    }
  }
}
