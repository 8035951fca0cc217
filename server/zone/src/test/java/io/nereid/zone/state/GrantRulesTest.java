package io.nereid.zone.state;

import static io.nereid.protocol.block.RefusalReason.GRANT_INACTIVE;
import static io.nereid.protocol.block.RefusalReason.GRANT_LIMIT;
import static io.nereid.protocol.block.RefusalReason.INSUFFICIENT_FUNDS;
import static io.nereid.protocol.block.RefusalReason.POLICY_LIMIT;
import static io.nereid.protocol.grant.Grant.Kind.DEVICE;
import static io.nereid.protocol.grant.Grant.Kind.HOLD;
import static io.nereid.protocol.grant.Grant.Kind.MANDATE;
import static io.nereid.zone.state.Decision.Skipped.GRANT_ABSENT;
import static io.nereid.zone.state.Decision.Skipped.UNKNOWN_PRIOR_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.PolicyView;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantRevocation;
import io.nereid.protocol.grant.Limits;
import io.nereid.protocol.grant.PolicyOrder;
import io.nereid.protocol.ledger.LedgerEvent;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The rules of grants and policies. After each test, a replay and a snapshot give the same state.
 */
class GrantRulesTest {
  private static final String DEBITED = "debited";
  private static final String LOGGED = "logged";
  private static final long PERIOD = 60_000;
  private static final long LIFETIME = 10 * PERIOD;

  private record Grantee(SigningKey key, GrantChain grants) {}

  private final ZoneFixture zone = new ZoneFixture(0);
  private final ZoneFixture.Owner alice = zone.createOwner(1_000);
  private final ZoneFixture.Owner shop = zone.createOwner(0);
  private int maxGrants = 1_000;

  @AfterEach
  void checkReplayAndSnapshot() {
    ZoneStateMachine replayed =
        new ZoneStateMachine(
            ZoneFixture.GENESIS, 0, 0, StateSnapshot.createInitial(ZoneFixture.GENESIS, 0), 2);
    zone.blocks.forEach(block -> replayed.replay(block.getBlock()));
    assertThat(replayed.getState().computeDigest())
        .isEqualTo(zone.machine.getState().computeDigest());
    try (StateSnapshot snapshot = zone.machine.takeSnapshot()) {
      ZoneStateMachine restored =
          new ZoneStateMachine(
              ZoneFixture.GENESIS,
              0,
              0,
              StateSnapshot.fromChunks(snapshot.toChunks().iterator()),
              3);
      assertThat(restored.computeDigest()).isEqualTo(zone.machine.computeDigest());
      assertThat(restored.getState().getGrants(alice.address.key())).isEqualTo(getRow());
      assertThat(restored.getState().grants.getSharedGrantCount())
          .isEqualTo(zone.machine.getState().grants.getSharedGrantCount());
    }
  }

  @Test
  void deviceSpendsEachPeriodsLimitAndNothingCarriesOver() {
    Grantee phone = addGrant(DEVICE, null, new Limits(60, 100, PERIOD));

    assertThat(List.of(pay(phone, 60), pay(phone, 41), pay(phone, 40), pay(phone, 1)))
        .containsExactly(DEBITED, GRANT_LIMIT, DEBITED, GRANT_LIMIT);
    assertThat(pay(null, 200)).isEqualTo(DEBITED);
    zone.time += PERIOD - 1;
    assertThat(pay(phone, 1)).isEqualTo(GRANT_LIMIT);
    zone.time += 1 + 3 * PERIOD;
    assertThat(List.of(pay(phone, 60), pay(phone, 40), pay(phone, 1)))
        .containsExactly(DEBITED, DEBITED, GRANT_LIMIT);
  }

  @Test
  void grantPaysOnlyWhileValidAndIsThenDeleted() {
    zone.time += 10;
    Grantee phone = signGrant(DEVICE, null, new Limits(5, 500, 0), 1);
    zone.time -= 10;
    assertThat(pay(phone, 1)).isEqualTo(GRANT_ABSENT);
    assertThat(logGrant(phone)).isEqualTo(LOGGED);

    assertThat(pay(phone, 1)).isEqualTo(GRANT_INACTIVE);
    zone.time += 10 + LIFETIME;
    assertThat(pay(phone, 1)).isEqualTo(DEBITED);
    zone.time++;
    assertThat(List.of(pay(phone, 1), pay(phone, 1))).containsExactly(GRANT_INACTIVE, GRANT_ABSENT);
    assertThat(getRow().grants()).isEmpty();
  }

  @Test
  void repeatedGrantKeepsItsUsageAndARevokedOneCannotReturn() {
    Grantee phone = addGrant(DEVICE, null, new Limits(10, 10, PERIOD));
    assertThat(pay(phone, 10)).isEqualTo(DEBITED);
    assertThat(logGrant(phone)).isEqualTo(LOGGED);
    assertThat(pay(phone, 1)).isEqualTo(GRANT_LIMIT);

    assertThat(revoke(phone, alice.key)).contains("its key's revocation");
    assertThat(revokeKey(phone)).isEqualTo(LOGGED);
    assertThat(revokeKey(phone)).isEqualTo(LOGGED);
    assertThat(logGrant(phone)).contains("has ended");
    zone.time += PERIOD;
    assertThat(pay(phone, 1)).isEqualTo(GRANT_ABSENT);
  }

  @Test
  void revocationUsesUpOnlyTheNextNumber() {
    Limits limits = new Limits(1, 1, 0);
    Grantee next = signGrant(DEVICE, null, limits, 1);
    Grantee later = signGrant(DEVICE, null, limits, 2);

    assertThat(logGrant(later)).isEqualTo("number is 2, expected 1");
    assertThat(revoke(later, alice.key)).isEqualTo("number is 2, expected 1");
    assertThat(revoke(next, next.key)).contains("cannot end");
    assertThat(revoke(next, alice.key)).isEqualTo(LOGGED);
    assertThat(logGrant(next)).contains("has ended");
    zone.time += PERIOD + 1;
    assertThat(logGrant(later)).startsWith("deadline is");
  }

  @Test
  void deviceCannotUseUpTheOwnersNextNumber() {
    Limits limits = new Limits(1, 1, 0);
    Grantee phone = addGrant(DEVICE, null, limits);
    Grantee replacement = signGrant(DEVICE, null, limits, 2);

    assertThat(revoke(replacement, phone.key)).contains("cannot end");

    assertThat(logGrant(replacement)).isEqualTo(LOGGED);
  }

  @ParameterizedTest
  @CsvSource({
    "DEVICE, false, false, false",
    "MANDATE, true, true, true",
    "HOLD, false, false, true"
  })
  void onlyTheKindsSignersEndAGrant(
      Grant.Kind kind, boolean byOwner, boolean byDevice, boolean byGrantee) {
    Limits limits = new Limits(1, 1, 0);
    Grantee phone = addGrant(DEVICE, null, limits);
    Grantee otherPayee = addGrant(MANDATE, null, limits);
    List<Function<Grantee, SigningKey>> signers =
        List.of(_ -> alice.key, _ -> phone.key, Grantee::key, _ -> otherPayee.key);

    assertThat(
            signers.stream()
                .map(
                    signer -> {
                      Grantee grantee = addGrant(kind, null, limits);
                      return revoke(grantee, signer.apply(grantee)).equals(LOGGED);
                    }))
        .containsExactly(byOwner, byDevice, byGrantee, false);
  }

  @Test
  void devicesMandateSpendsItsLimitAndEndsWithItButItsHoldStays() {
    Grantee phone = addGrant(DEVICE, null, new Limits(100, 100, PERIOD));
    Grantee mandate = addGrant(MANDATE, phone, new Limits(80, 80, PERIOD));
    Grantee hold = addGrant(HOLD, phone, new Limits(30, 30, 0));

    assertThat(List.of(pay(mandate, 71), pay(mandate, 70), pay(phone, 1)))
        .containsExactly(GRANT_LIMIT, DEBITED, GRANT_LIMIT);
    assertThat(logGrant(signGrant(HOLD, phone, new Limits(1, 1, 0), 4))).startsWith("grant_limit");
    revokeKey(phone);

    assertThat(List.of(pay(mandate, 1), pay(hold, 30), pay(hold, 1)))
        .containsExactly(GRANT_ABSENT, DEBITED, GRANT_ABSENT);
    assertThat(logGrant(signGrant(MANDATE, phone, new Limits(1, 1, 0), 4)))
        .contains("is not a device");
  }

  @Test
  void holdReservesItsRemainderUntilItExpires() {
    Grantee hold = addGrant(HOLD, null, new Limits(900, 900, 0));

    assertThat(logGrant(signGrant(HOLD, null, new Limits(101, 101, 0), 2)))
        .startsWith("insufficient_funds");
    assertThat(
            List.of(pay(null, 101), pay(null, 100), pay(hold, 500), pay(hold, 401), pay(null, 1)))
        .containsExactly(INSUFFICIENT_FUNDS, DEBITED, DEBITED, GRANT_LIMIT, INSUFFICIENT_FUNDS);
    zone.time += LIFETIME + 1;
    assertThat(pay(null, 400)).isEqualTo(DEBITED);
  }

  @Test
  void payeeCannotCancelTheOwnersTransfers() {
    Grantee mandate = addGrant(MANDATE, null, new Limits(10, 10, 0));
    Submission owners = alice.sign(shop.address, 1);
    Channel channel = zone.machine.getState().getChannel(alice.address);

    assertThat(
            zone.submit(
                signAs(mandate, alice.sign(shop.address, 1, 1, channel.stateHash(), Totals.ZERO))))
        .isEqualTo(RefusalReason.INVALID_TOTALS);
    assertThat(zone.submit(owners)).isEqualTo(DEBITED);
  }

  @Test
  void boundsTheGrantsOfDevicesChannelsAndZones() {
    Limits limits = new Limits(1, 1, 0);
    maxGrants = 0;
    Grantee phone = addGrant(DEVICE, null, limits);
    Grantee first = addGrant(MANDATE, phone, limits);
    assertThat(logGrant(signGrant(MANDATE, null, limits, 3))).contains("max_grants 0");
    maxGrants = 30;
    IntStream.range(1, GrantRules.MAX_DEVICE_GRANTS).forEach(_ -> addGrant(MANDATE, phone, limits));
    assertThat(logGrant(signGrant(MANDATE, phone, limits, 26))).contains("devices have signed 24");
    IntStream.range(25, GrantRules.MAX_GRANTS).forEach(_ -> addGrant(MANDATE, null, limits));
    Hash digest = zone.machine.getState().computeDigest();

    assertThat(logGrant(signGrant(DEVICE, null, limits, 33))).contains("has 32 grants");

    assertThat(zone.machine.getState().computeDigest()).isEqualTo(digest);
    assertThat(revoke(first, alice.key)).isEqualTo(LOGGED);
    addGrant(DEVICE, null, limits);
  }

  @Test
  void exitEndsEveryPaymentAndLeavesOnlyDevicesToRevoke() {
    Limits limits = new Limits(5, 5, 0);
    Grantee phone = addGrant(DEVICE, null, limits);
    Grantee hold = addGrant(HOLD, null, limits);

    zone.consumeLedgerBlock(
        new LedgerEvent.ExitPaid(alice.address, Int128.of(1), Int128.ZERO, Int128.of(1)));

    assertThat(List.of(pay(phone, 1), pay(hold, 1)))
        .containsExactly(RefusalReason.CHANNEL_EXITING, GRANT_ABSENT);
    assertThat(logGrant(signGrant(DEVICE, null, limits, 3))).contains("has an exit");
    assertThat(getRow().grants()).hasSize(1);
    revokeKey(phone);
    assertThat(getRow().grants()).isEmpty();
  }

  @Test
  void freezeStopsEveryDebitButNoCreditAndNoRevocation() {
    Grantee phone = addGrant(DEVICE, null, new Limits(5, 5, 0));
    pay(null, 10);

    assertThat(setPolicy(alice, 1, true, null)).isEqualTo(LOGGED);

    assertThat(
            List.of(
                pay(null, 1),
                pay(phone, 1),
                zone.submit(alice.sign(Address.ofLedgerAccount(alice.address.key()), 100))))
        .containsOnly(RefusalReason.CHANNEL_FROZEN);
    assertThat(logGrant(signGrant(HOLD, null, new Limits(1, 1, 0), 2)))
        .startsWith("channel_frozen");
    assertThat(zone.submit(shop.sign(alice.address, 5))).isEqualTo(DEBITED);
    revokeKey(phone);
    assertThat(getRow().grants()).isEmpty();
    ChannelGrants frozen = getRow();
    assertThat(
            describeDecision(
                new GrantOrder.SetPolicy(frozen.policy().terms().sign(ZoneFixture.ZONE_KEY))))
        .isEqualTo(LOGGED);
    assertThat(getRow()).isEqualTo(frozen);
    assertThat(setPolicy(alice, 2, false, null)).isEqualTo(LOGGED);
    assertThat(setPolicy(alice, 1, true, null)).isEqualTo("number is 1, expected 3");
    assertThat(pay(null, 1)).isEqualTo(DEBITED);
  }

  @Test
  void policyLimitsAllSignersTogetherAcrossOrders() {
    zone.time += PERIOD - zone.time % PERIOD;
    Grantee phone = addGrant(DEVICE, null, new Limits(500, 500, 0));
    Limits limits = new Limits(60, 100, PERIOD);
    setPolicy(alice, 1, false, limits);

    assertThat(List.of(pay(null, 61), pay(null, 60), pay(phone, 41), pay(phone, 40)))
        .containsExactly(POLICY_LIMIT, DEBITED, POLICY_LIMIT, DEBITED);
    setPolicy(alice, 2, false, limits);
    assertThat(pay(null, 1)).isEqualTo(POLICY_LIMIT);
    setPolicy(alice, 3, false, new Limits(50, 50, PERIOD));
    assertThat(pay(null, 1)).isEqualTo(POLICY_LIMIT);
    zone.time += PERIOD;
    assertThat(pay(null, 50)).isEqualTo(DEBITED);
  }

  @Test
  void freezesAChannelBeforeItOpens() {
    setPolicy(shop, 1, true, null);

    assertThat(pay(null, 5)).isEqualTo(DEBITED);
    assertThat(zone.submit(shop.sign(alice.address, 5))).isEqualTo(RefusalReason.CHANNEL_FROZEN);
  }

  @Test
  void deletesExpiredGrantsOverSeveralBlocks() {
    List<ZoneFixture.Owner> owners = Stream.generate(() -> zone.createOwner(0)).limit(300).toList();
    for (ZoneFixture.Owner owner : owners) {
      zone.submit(alice.sign(owner.address, 1));
      Grant.Terms terms =
          new Grant.Terms(
              ZoneFixture.NETWORK_ID,
              owner.address,
              1,
              DEVICE,
              shop.address.key(),
              null,
              null,
              zone.time,
              0,
              zone.time,
              new Limits(1, 1, 0),
              "");
      zone.submitOrder(new GrantOrder.Register(new GrantChain(terms.sign(owner.key), null), 0));
    }
    LongSupplier remaining =
        () ->
            owners.stream()
                .filter(
                    it -> !zone.machine.getState().getGrants(it.address.key()).grants().isEmpty())
                .count();
    zone.time++;

    pay(null, 1);
    assertThat(remaining.getAsLong()).isEqualTo(44);
    checkReplayAndSnapshot();
    pay(null, 1);
    assertThat(remaining.getAsLong()).isZero();
  }

  @Test
  void digestCoversUsageAndASnapshotIgnoresLaterChanges() {
    Grantee phone = addGrant(DEVICE, null, new Limits(5, 5, 0));
    ZoneState state = zone.machine.getState();
    Hash digest = state.computeDigest();
    Hash fingerprint = state.computeFingerprint();
    ChannelGrants row = getRow();
    try (StateSnapshot snapshot = zone.machine.takeSnapshot()) {
      state.grants.update(
          0, it -> it.withDebit(signAs(phone, alice.sign(shop.address, 1)).terms(), zone.time));

      assertThat(state.computeDigest()).isNotEqualTo(digest);
      assertThat(state.computeFingerprint()).isNotEqualTo(fingerprint);
      zone.machine =
          new ZoneStateMachine(
              ZoneFixture.GENESIS,
              0,
              0,
              StateSnapshot.fromChunks(snapshot.toChunks().iterator()),
              3);
    }
    assertThat(getRow()).isEqualTo(row);
  }

  @Test
  void limitsAndHoldsApplyToTheSumOfASplit() {
    Grantee phone = addGrant(DEVICE, null, new Limits(60, 100, PERIOD));
    assertThat(paySplit(phone, 31, 30)).containsExactly(GRANT_LIMIT, UNKNOWN_PRIOR_STATE);
    assertThat(paySplit(phone, 30, 30)).containsOnly(DEBITED);
    assertThat(paySplit(phone, 40, 1)).containsExactly(GRANT_LIMIT, UNKNOWN_PRIOR_STATE);

    addGrant(HOLD, null, new Limits(900, 900, 0));
    assertThat(paySplit(null, 40, 1)).containsExactly(INSUFFICIENT_FUNDS, UNKNOWN_PRIOR_STATE);
    setPolicy(alice, 1, false, new Limits(10, 10, 0));
    assertThat(paySplit(null, 10, 1)).containsExactly(POLICY_LIMIT, UNKNOWN_PRIOR_STATE);
    assertThat(zone.getTitle(shop)).isEqualTo(60);
  }

  @Test
  void netDebitCapAppliesToTheSumOfASplit() {
    zone.consumeLedgerBlock(
        new LedgerEvent.Credited(alice.address, Hash.ZERO, ZoneFixture.BOND, null));
    Address remote = new Address(1, shop.address.key());

    assertThat(zone.submitAll(signSplit(null, remote, ZoneFixture.BOND - 1, 2)))
        .containsExactly(RefusalReason.NET_DEBIT_CAP, UNKNOWN_PRIOR_STATE);
    assertThat(zone.submitAll(signSplit(null, remote, ZoneFixture.BOND - 1, 1)))
        .containsOnly(DEBITED);
  }

  @Test
  void splitThatIsPartialReorderedOrForkedLogsNothing() {
    List<Submission> members = signSplit(null, shop.address, 1, 2, 3);
    List<Submission> fork = signSplit(null, shop.address, 1, 2, 3);

    for (List<Submission> batch :
        List.of(
            members.subList(0, 2),
            members.subList(1, 3),
            members.reversed(),
            List.of(members.get(0), members.get(1), fork.get(2)))) {
      assertThat(zone.submitAll(batch)).containsOnly(Decision.Skipped.INCOMPLETE_SPLIT);
    }

    assertThat(zone.submitAll(members)).containsOnly(DEBITED);
    assertThat(zone.submitAll(fork)).containsOnly(Decision.Skipped.SEQUENCE_TAKEN);
  }

  private List<Object> paySplit(Grantee grantee, long... amounts) {
    return zone.submitAll(signSplit(grantee, shop.address, amounts));
  }

  /** The owner signs if {@code grantee} is null. */
  private List<Submission> signSplit(Grantee grantee, Address recipient, long... amounts) {
    Submission plain = alice.sign(recipient, 1);
    return new Split(
            "",
            LongStream.of(amounts).mapToObj(amount -> new Split.Part(recipient, amount)).toList())
        .signMembers(
            (grantee == null ? plain : signAs(grantee, plain)).terms(),
            zone.machine.getState().getChannel(alice.address).totals(),
            zone.random,
            terms ->
                grantee == null
                    ? SignedTransfer.sign(terms, alice.key)
                    : SignedTransfer.sign(terms, grantee.key, grantee.grants));
  }

  private ChannelGrants getRow() {
    return zone.machine.getState().getGrants(alice.address.key());
  }

  private Grantee addGrant(Grant.Kind kind, Grantee device, Limits limits) {
    Grantee grantee = signGrant(kind, device, limits, getRow().lastNumber() + 1);
    assertThat(logGrant(grantee)).isEqualTo(LOGGED);
    return grantee;
  }

  /** The owner signs it if {@code device} is null. */
  private Grantee signGrant(Grant.Kind kind, Grantee device, Limits limits, long number) {
    SigningKey key = SigningKey.generate(zone.random);
    Grant.Terms terms =
        new Grant.Terms(
            ZoneFixture.NETWORK_ID,
            alice.address,
            number,
            kind,
            key.getPublicKey(),
            kind == DEVICE ? null : shop.address,
            device == null ? null : device.grants.terms().computeId(),
            zone.time + PERIOD,
            zone.time,
            zone.time + LIFETIME,
            limits,
            "");
    return new Grantee(
        key,
        device == null
            ? new GrantChain(terms.sign(alice.key), null)
            : new GrantChain(terms.sign(device.key), device.grants.grant()));
  }

  private String logGrant(Grantee grantee) {
    return describeDecision(new GrantOrder.Register(grantee.grants, maxGrants));
  }

  private String revoke(Grantee grantee, SigningKey signer) {
    return describeDecision(
        new GrantOrder.Revoke(GrantRevocation.sign(grantee.grants.terms(), signer)));
  }

  private String revokeKey(Grantee device) {
    Revocation.Terms terms =
        new Revocation.Terms(ZoneFixture.NETWORK_ID, alice.address, device.key.getPublicKey());
    return describeDecision(new GrantOrder.RevokeKey(Revocation.sign(terms, alice.key)));
  }

  private String setPolicy(ZoneFixture.Owner owner, long number, boolean isFrozen, Limits limits) {
    SigningKey key = ZoneFixture.ZONE_KEY;
    return describeDecision(
        new GrantOrder.SetPolicy(
            new PolicyOrder.Terms(
                    ZoneFixture.NETWORK_ID,
                    owner.address,
                    number,
                    new PolicyView(zone.machine.getState().getGrants(owner.address.key()).policy())
                        .computePriorHash(),
                    Hash.generate(zone.random),
                    key.getPublicKey(),
                    isFrozen,
                    limits)
                .sign(key)));
  }

  private String describeDecision(GrantOrder order) {
    return switch (zone.submitOrder(order)) {
      case OrderDecision.Logged _ -> LOGGED;

      case OrderDecision.Rejected(ApiError error) -> error.message();
    };
  }

  /** The owner pays if {@code grantee} is null. */
  private Object pay(Grantee grantee, long amount) {
    Submission plain = alice.sign(shop.address, amount);
    return zone.submit(grantee == null ? plain : signAs(grantee, plain));
  }

  private static Submission signAs(Grantee grantee, Submission plain) {
    Transfer terms =
        plain
            .terms()
            .withExtension(new Transfer.Extension(grantee.grants.terms().computeId(), null))
            .withOpening(plain.opening());
    return new Submission(SignedTransfer.sign(terms, grantee.key, grantee.grants), plain.opening());
  }
}
