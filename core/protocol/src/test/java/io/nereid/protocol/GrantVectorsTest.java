package io.nereid.protocol;

import static io.nereid.protocol.grant.Grant.Kind.DEVICE;
import static io.nereid.protocol.grant.Grant.Kind.HOLD;
import static io.nereid.protocol.grant.Grant.Kind.MANDATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nereid.protocol.api.CompactPage;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.ServiceToken;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.channel.SplitMember;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.grant.DeviceAuthorization;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.GrantRevocation;
import io.nereid.protocol.grant.Limits;
import io.nereid.protocol.grant.PolicyOrder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Pins the bytes of grants and of version 2 transfers, and what every verifier must accept. */
class GrantVectorsTest {
  private static final long TIME = Scenario.TIME;
  private static final long DAY_MILLIS = 86_400_000;

  /** {@code encoding} is that of {@code receipt}, which both zones have signed in every case. */
  private record Case(
      String name, boolean valid, Hash id, StateOpening opening, Receipt receipt, Bytes encoding) {}

  private final Scenario scenario = new Scenario();
  private final SigningKey owner = scenario.alice;
  private final SigningKey phone = Scenario.createKey(20);
  private final SigningKey payee = scenario.bob;
  private final Address bob = scenario.bobAddress;
  private final Grant device = createTerms(DEVICE, 1, phone, null, null, 2_000).sign(owner);
  private final GrantChain deviceChain = new GrantChain(device, null);
  private final Hash deviceId = device.terms().computeId();
  private final Split split =
      new Split("order 18", List.of(new Split.Part(bob, 1_000), new Split.Part(bob, 1_250)));
  private final List<Case> cases = new ArrayList<>();
  private final List<StateRecord> validStates = new ArrayList<>();

  @Test
  void matchesCheckedInVectors() throws IOException {
    addDeviceCases();
    addPayeeCases();
    addSplitCases();
    for (Case vector : cases) {
      Throwable single = catchThrowable(() -> scenario.verifier.verifyReceipt(vector.receipt));
      Throwable batched =
          catchThrowable(
              () ->
                  scenario.verifier.verifyAll(
                      List.of(vector.receipt), EvidenceVerifier::verifyReceipt));
      assertThat(Arrays.asList(single, batched))
          .as(vector.name)
          .allMatch(
              failure -> vector.valid ? failure == null : failure instanceof VerificationException);
      assertThat(Codec.of(Receipt.class).decode(vector.encoding.array())).isEqualTo(vector.receipt);
      assertThat(Json.decode(Json.encode(vector.receipt), Receipt.class)).isEqualTo(vector.receipt);
    }
    GrantEvidence evidence =
        new GrantEvidence(
            deviceChain,
            scenario.signBlock(0, List.of(new Entry.Granted(deviceChain))).getInclusion(0));
    scenario.verifier.verifyGrant(evidence);
    StatePage page = new StatePage(validStates, 1);
    assertThat(CompactPage.STATES.decode(CompactPage.STATES.encode(page))).isEqualTo(page);

    Map<String, Object> fields = new TreeMap<>();
    fields.put("genesis", scenario.genesis);
    fields.put("owner_seed", owner.getSeed());
    fields.put("device_seed", phone.getSeed());
    fields.put("device_authorization", DeviceAuthorization.create(device, owner));
    fields.put("grant_message", new Bytes(Domain.GRANT.encode(device.terms())));
    fields.put("grant_id", deviceId);
    fields.put("grant_evidence", evidence);
    GrantRevocation revocation = GrantRevocation.sign(device.terms(), owner);
    fields.put("grant_revocation", revocation);
    fields.put("grant_revocation_inclusion", signEntry(0, new Entry.GrantRevoked(revocation)));
    Revocation keyRevocation =
        Revocation.sign(
            new Revocation.Terms(scenario.networkId, scenario.aliceAddress, phone.getPublicKey()),
            owner);
    fields.put("key_revocation", keyRevocation);
    fields.put("key_revocation_inclusion", signEntry(0, new Entry.DelegateRevoked(keyRevocation)));
    PolicyOrder policy =
        new PolicyOrder.Terms(
                scenario.networkId,
                bob,
                1,
                Hash.ZERO,
                Scenario.createHash(7),
                phone.getPublicKey(),
                true,
                device.terms().limits())
            .sign(phone);
    fields.put("policy_order", policy);
    fields.put("policy_hash", policy.terms().computeHash());
    fields.put("policy_order_inclusion", signEntry(1, new Entry.PolicySet(policy)));
    fields.put("service_token", ServiceToken.sign(scenario.networkId, phone, TIME).toHeader());
    fields.put("split", split);
    fields.put("split_hash", split.computeHash());
    fields.put("compact_page_of_valid_cases", new Bytes(CompactPage.STATES.encode(page)));
    PinnedFiles.assertCasesMatch("test-vectors/grants.json", fields, cases);
  }

  @Test
  void rejectsVersion2WithoutItsFields() {
    byte[] plain = scenario.transfer.terms().encodeMessage();
    byte[] padded = Arrays.copyOf(plain, plain.length + 2);
    padded[1] = 2;

    assertThatThrownBy(() -> Codec.of(Transfer.class).decode(padded))
        .hasMessageContaining("neither grant_id nor split");
  }

  @Test
  void rejectsAnAuthorizationOfAnotherKeyOrSigner() {
    DeviceAuthorization forged = DeviceAuthorization.create(device, phone);

    assertThatThrownBy(
            () ->
                DeviceAuthorization.create(device, owner)
                    .verify(scenario.networkId, payee.getPublicKey()))
        .hasMessageContaining("grantee is");
    assertThatThrownBy(() -> forged.verify(scenario.networkId, phone.getPublicKey()))
        .hasMessageContaining("has not signed");
  }

  private Inclusion signEntry(int zone, Entry entry) {
    return scenario.signBlock(zone, List.of(entry)).getInclusion(0);
  }

  private void addDeviceCases() {
    addCase("a device's payment", true, deviceChain, phone);
    addCase("a device's payment that the owner's key signed", false, deviceChain, owner);
    addCase(
        "a device that granted itself",
        false,
        new GrantChain(device.terms().sign(phone), null),
        phone);
    addCase("a payment at the limit", true, createChain(DEVICE, phone, null, 1_250), phone);
    addCase("a payment above the limit", false, createChain(DEVICE, phone, null, 1_249), phone);
    addCase("a device with a recipient", false, createChain(DEVICE, phone, bob, 2_000), phone);
    addCase(
        "a grant to the owner's own key", false, createChain(DEVICE, owner, null, 2_000), owner);
    Grant.Terms terms = device.terms();
    addCase(
        "a grant of another network",
        false,
        moveGrant(terms, Scenario.createHash(1), terms.channel()),
        phone);
    addCase(
        "a grant of the key's channel in another zone",
        false,
        moveGrant(terms, terms.networkId(), new Address(1, owner.getPublicKey())),
        phone);
    addCase(
        "a device that signed a device",
        false,
        signByDevice(createTerms(DEVICE, 2, payee, null, deviceId, 2_000)),
        payee);
    addCase(
        "a grant other than that of grant_id",
        false,
        createChain(DEVICE, phone, null, 9_000),
        phone,
        new Transfer.Extension(deviceId, null),
        "");
  }

  private void addPayeeCases() {
    addCase("a draw under a mandate", true, createChain(MANDATE, payee, bob, 2_000), payee);
    addCase(
        "a draw to another recipient",
        false,
        createChain(MANDATE, payee, new Address(0, payee.getPublicKey()), 2_000),
        payee);
    addCase(
        "a mandate without a recipient", false, createChain(MANDATE, payee, null, 2_000), payee);
    Grant.Terms byDevice = createTerms(MANDATE, 2, payee, bob, deviceId, 9_000);
    addCase("a draw under a device's mandate", true, signByDevice(byDevice), payee);
    addCase(
        "a device's mandate without the device",
        false,
        new GrantChain(byDevice.sign(owner), null),
        payee);
    addCase(
        "a device's mandate that its grantee signed",
        false,
        new GrantChain(byDevice.sign(payee), device),
        payee);
    Grant small = createTerms(DEVICE, 1, phone, null, null, 1_249).sign(owner);
    addCase(
        "a draw above the device's limit",
        false,
        new GrantChain(
            createTerms(MANDATE, 2, payee, bob, small.terms().computeId(), 9_000).sign(phone),
            small),
        payee);
    Grant mandate = createTerms(MANDATE, 1, phone, bob, null, 9_000).sign(owner);
    addCase(
        "a mandate that signed a mandate",
        false,
        new GrantChain(
            createTerms(MANDATE, 2, payee, bob, mandate.terms().computeId(), 9_000).sign(phone),
            mandate),
        payee);
    addCase(
        "a capture of a device's hold",
        true,
        signByDevice(createTerms(HOLD, 2, payee, bob, deviceId, 2_000)),
        payee);
    addCase(
        "a hold above its device's limit",
        false,
        signByDevice(createTerms(HOLD, 2, payee, bob, deviceId, 2_001)),
        payee);
  }

  private void addSplitCases() {
    SplitMember second = new SplitMember(1, 2, split.computeHash());
    addCase(
        "an owner's part of a split",
        true,
        null,
        owner,
        new Transfer.Extension(null, second),
        second.deriveReference());
    addCase(
        "a device's part of a split",
        true,
        deviceChain,
        phone,
        new Transfer.Extension(deviceId, second),
        second.deriveReference());
    addCase(
        "a later part with the payment's reference",
        false,
        null,
        owner,
        new Transfer.Extension(null, second),
        split.reference());
    GrantChain mandate = createChain(MANDATE, payee, bob, 2_000);
    addCase(
        "a draw in a split",
        false,
        mandate,
        payee,
        new Transfer.Extension(mandate.terms().computeId(), second),
        second.deriveReference());
  }

  private void addCase(String name, boolean isValid, GrantChain grants, SigningKey signer) {
    addCase(
        name,
        isValid,
        grants,
        signer,
        new Transfer.Extension(grants.terms().computeId(), null),
        "order 18");
  }

  private void addCase(
      String name,
      boolean isValid,
      GrantChain grants,
      SigningKey signer,
      Transfer.Extension extension,
      String reference) {
    StateOpening opening = scenario.opening;
    Transfer terms =
        scenario.signTransfer(reference).terms().withExtension(extension).withOpening(opening);
    SignedTransfer transfer = SignedTransfer.sign(terms, signer, grants);
    ProvenBlock debits = scenario.signBlock(0, List.of(new Entry.Debit(transfer, opening, 1)));
    Receipt receipt = scenario.signReceipt(debits);
    cases.add(
        new Case(
            name,
            isValid,
            transfer.id(),
            opening,
            receipt,
            new Bytes(Codec.of(Receipt.class).encode(receipt))));
    if (isValid) {
      validStates.add(StateRecord.ofFinal(debits.getStateEvidence(0), receipt.credit()));
    }
  }

  private GrantChain createChain(
      Grant.Kind kind, SigningKey grantee, Address recipient, long limit) {
    return new GrantChain(createTerms(kind, 1, grantee, recipient, null, limit).sign(owner), null);
  }

  private GrantChain signByDevice(Grant.Terms terms) {
    return new GrantChain(terms.sign(phone), device);
  }

  private GrantChain moveGrant(Grant.Terms terms, Hash networkId, Address channel) {
    return new GrantChain(
        new Grant.Terms(
                networkId,
                channel,
                1,
                DEVICE,
                terms.grantee(),
                null,
                null,
                TIME,
                TIME,
                TIME,
                terms.limits(),
                "")
            .sign(owner),
        null);
  }

  private Grant.Terms createTerms(
      Grant.Kind kind,
      long number,
      SigningKey grantee,
      Address recipient,
      Hash signerId,
      long limit) {
    Limits limits =
        kind == HOLD ? new Limits(limit, limit, 0) : new Limits(limit, 10_000, DAY_MILLIS);
    return new Grant.Terms(
        scenario.networkId,
        scenario.aliceAddress,
        number,
        kind,
        grantee.getPublicKey(),
        recipient,
        signerId,
        TIME + 60_000,
        TIME,
        TIME + 30 * DAY_MILLIS,
        limits,
        "caf\u00e9");
  }
}
