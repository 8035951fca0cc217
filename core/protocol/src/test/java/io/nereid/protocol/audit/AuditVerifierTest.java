package io.nereid.protocol.audit;

import static io.nereid.protocol.audit.AuditFixture.EPOCH;
import static io.nereid.protocol.audit.AuditFixture.PositionType.UNAVAILABLE;
import static io.nereid.protocol.audit.AuditFixture.createLink;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.nereid.protocol.PinnedFiles;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.VerificationException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

class AuditVerifierTest {
  private final AuditFixture fixture = new AuditFixture(3);
  private final AuditVerifier verifier = new AuditVerifier(fixture.genesis);

  @Test
  void consistentCutVerifiesAfterJsonRoundTrip() {
    AuditResult result =
        verifier.verify(Json.decode(Json.encode(fixture.sign()), AuditProof.class));

    Liabilities expected =
        new Liabilities(
            Int128.of(3 * (999_000 - 500 - 70 - 2 * 20)),
            Int128.of(3 * 1_000),
            Int128.of(6 * 20 - 7),
            Int128.of(3 * 200),
            Int128.ZERO);
    assertThat(result)
        .isEqualTo(
            new AuditResult(
                EPOCH,
                EPOCH * 2_000,
                1,
                3,
                expected.computeTotal(),
                expected,
                List.of(new AuditResult.UnverifiedZone(2, true, Int128.of(1_000_000 - 300 - 70))),
                Int128.of(2 * 40),
                Int128.of(2 * 30 + 70),
                Int128.ZERO));
  }

  @Test
  void checkpointSignedByKeyRegisteredAfterTheEpochVerifies() {
    fixture.replaceKey(1);
    fixture.zones.get(1).epoch = 3;

    assertThat(verifier.verify(fixture.sign()).zonesWithoutCheckpoint()).containsExactly(2);
  }

  @Test
  void proofOf48ZonesIsSmall() {
    AuditFixture large = new AuditFixture(48);
    AuditProof proof = large.sign();

    assertThat(new AuditVerifier(large.genesis).verify(proof).zoneCount()).isEqualTo(48);
    assertThat(Json.encode(proof).length).isLessThan(330_000);
    assertThatThrownBy(() -> verifier.verify(proof)).hasMessageContaining("this network's ledger");
  }

  static Stream<Arguments> listSignedDefects() {
    return Stream.of(
        inZone(0, "do not balance", zone -> zone.titlesError = 1),
        inZone(0, "the sum tree of zone 0", zone -> zone.sumTreeError = 1),
        inZone(0, "closes only the epochs below 20", zone -> zone.nextEpoch = EPOCH),
        inZone(0, "after the cut's 20", zone -> zone.epoch = EPOCH + 1),
        inZone(2, "after the cut's 20", zone -> zone.epoch = EPOCH + 1),
        inZone(2, "the ledger has the books of its block 80", zone -> zone.height = 79),
        inZone(1, "credited deposits of 1000001", zone -> zone.creditedDeposits = 1_000_001),
        inZone(1, "saw exit payouts of 71", zone -> zone.seenExits = 71),
        inZone(1, "but the ledger paid 501", zone -> zone.paidWithdrawals = 501),
        inZone(2, "after its exit payouts", zone -> zone.paidExits = 1_000_000),
        inZone(2, "overpaid by 1", zone -> zone.overpaidExits = 1),
        inZone(2, "of 69 were compared", zone -> zone.uncomparedExits = 1),
        inZone(
            2,
            "exits of zone 2 is not signed",
            zone -> zone.editExits = AuditVerifierTest::removeSigner),
        inZone(1, "exits of zone 1 is not signed by one of its", zone -> zone.attestingZone = 0),
        inZone(2, "watchtowers for epoch 20", zone -> zone.attestedEpoch = EPOCH - 1),
        inZone(
            2,
            "zone 2 is not signed by one",
            zone -> {
              zone.overpaidExits = 1;
              zone.editExits =
                  it -> new ExitAttestation(it.comparedTotal(), Int128.ZERO, it.signer());
            }),
        inZone(1, "amount -1 in", zone -> zone.peers.set(0, createLink(5, 100, 3, 101))),
        inZone(1, "has -1 transfers", zone -> zone.peers.set(0, createLink(5, 100, 6, 80))),
        inZone(0, "from zone 0 to zone 2", zone -> zone.reclaimed = 21),
        inZone(0, "the liabilities total", zone -> zone.sliceError = -1),
        inZone(0, "no registered key", zone -> zone.generation = 2),
        inZone(
            0,
            "zones [0] are unproved",
            zone -> {
              zone.sumTreeError = 1_000;
              zone.position = AuditFixture.PositionType.LATEST_BLOCK;
            }),
        inZone(
            1,
            "zones [1] are unproved",
            zone -> zone.position = AuditFixture.PositionType.UNAVAILABLE),
        inDownZone("heads of zone 1 are not two", zone -> zone.headSlots = List.of(1)),
        inDownZone("heads of zone 1 are not two of", zone -> zone.headSlots = List.of(1, 1)),
        inDownZone("not two of its slots", zone -> zone.headSlots = List.of(0, 1)),
        inDownZone("attestations of block 90", zone -> zone.attestedHeight = 91),
        inDownZone("attestations of block 0", zone -> zone.position = UNAVAILABLE),
        inDownZone("zone 1 were overpaid", zone -> zone.overpaidExits = 1),
        inZone(
            2,
            "zone 2 lacks a watchtower's signature",
            zone -> {
              zone.overpaidExits = 1;
              zone.editStatement =
                  _ ->
                      new ZoneStatement(new ZonePosition.Unavailable(), ExitAttestation.NO_PAYOUTS);
            }),
        inZone(
            2,
            "absence_signer of zone 2",
            zone -> {
              zone.overpaidExits = 1;
              zone.position = UNAVAILABLE;
              zone.editStatement =
                  it ->
                      new ZoneStatement(
                          it.position(), ExitAttestation.NO_PAYOUTS, null, it.absenceSigner());
            }),
        arguments(
            "zone 0 lacks a watchtower's signature",
            (Consumer<AuditFixture>) AuditVerifierTest::removeDisputesAndSigners),
        inZone(0, "a link to itself", zone -> zone.peers.set(0, createLink(0, 1_000, 0, 0))),
        inZone(
            0,
            "has 0 transfers of total amount 20",
            zone -> zone.peers.set(1, createLink(3, 100, 3, 80))),
        inZone(
            0,
            "has 21 transfers of total amount 20",
            zone -> zone.peers.set(1, createLink(24, 100, 3, 80))),
        inZone(
            2,
            "the pool lacks",
            zone -> {
              zone.position = AuditFixture.PositionType.UNAVAILABLE;
              zone.paidExits = 1_000_000;
            }),
        arguments("11 blocks old", (Consumer<AuditFixture>) cut -> cut.ageBlocks = 11),
        arguments("the slices total", (Consumer<AuditFixture>) cut -> cut.poolError = 1));
  }

  private static ExitAttestation removeSigner(ExitAttestation exits) {
    return new ExitAttestation(exits.comparedTotal(), exits.overpaidTotal());
  }

  private static void removeDisputesAndSigners(AuditFixture cut) {
    cut.isFirstRelease = true;
    cut.zones.forEach(zone -> zone.editExits = AuditVerifierTest::removeSigner);
  }

  private static void stopZone(AuditFixture.Zone zone) {
    zone.position = AuditFixture.PositionType.LATEST_BLOCK;
    zone.headSlots = List.of(1, 2);
  }

  private static Arguments inDownZone(String message, Consumer<AuditFixture.Zone> defect) {
    Consumer<AuditFixture.Zone> stop = AuditVerifierTest::stopZone;
    return inZone(1, message, stop.andThen(defect));
  }

  private static Arguments inZone(int zone, String message, Consumer<AuditFixture.Zone> defect) {
    return arguments(message, (Consumer<AuditFixture>) cut -> defect.accept(cut.zones.get(zone)));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listSignedDefects")
  void validlySignedDefectFails(String expectedMessage, Consumer<AuditFixture> defect) {
    defect.accept(fixture);
    AuditProof proof = fixture.sign();

    assertThatThrownBy(() -> verifier.verify(proof))
        .isInstanceOf(VerificationException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void sealedZoneWithoutBooksLeavesTheOthersVerified() {
    AuditResult complete = verifier.verify(fixture.sign());
    fixture.zones.getLast().position = AuditFixture.PositionType.UNAVAILABLE;
    AuditResult partial = verifier.verify(fixture.sign());

    assertThat(partial.unverifiedZones()).isEqualTo(complete.unverifiedZones());
    assertThat(partial.liabilities().titles())
        .isEqualTo(Int128.of(2 * (999_000 - 500 - 70 - 2 * 20)));
    // The zone's titles, deposits and withdrawals, and its four links less one reclaim.
    assertThat(partial.liabilities().unverifiedRemainder())
        .isEqualTo(Int128.of(999_000 - 500 - 70 - 2 * 20 + 1_000 + 200 + 4 * 20 - 7));
  }

  @Test
  void oldCutVerifiesOnlyAsAPastEpoch() {
    AuditProof replayed = fixture.sign();
    verifier.verifyCurrent(replayed, EPOCH * 2_000 + 30_000);
    assertThatThrownBy(() -> verifier.verifyCurrent(replayed, EPOCH * 2_000 + 31_000))
        .hasMessageContaining("31 s old");
    assertThatThrownBy(() -> verifier.verifyCurrent(replayed, EPOCH * 2_000 - 31_000))
        .hasMessageContaining("31 s ahead");

    fixture.ageBlocks = 52;
    assertThat(verifier.verifyEpoch(fixture.sign(), EPOCH).ageBlocks()).isEqualTo(52);
    assertThatThrownBy(() -> verifier.verifyEpoch(fixture.sign(), 19))
        .hasMessageContaining("expected 19");
  }

  /** Pins {@code test-vectors/audits.json}. {@code liabilities} is absent if a proof is invalid. */
  @Test
  @SuppressWarnings("unchecked")
  void matchesCheckedInVectors() throws IOException {
    record Case(
        String name,
        @Nullable Liabilities liabilities,
        @Nullable List<Int128> exitPayouts,
        @Nullable Boolean isEarlierRelease,
        AuditProof proof) {}
    List<Case> cases = new ArrayList<>();
    BiConsumer<String, Long> addValidCase =
        (name, unverifiedPayouts) -> {
          AuditProof proof = fixture.sign();
          AuditResult result =
              new AuditVerifier(fixture.genesis, fixture.isFirstRelease).verify(proof);
          assertThat(result.unverifiedExitPayouts()).isEqualTo(Int128.of(unverifiedPayouts));
          List<Int128> payouts =
              List.of(
                  result.provedExitPayouts(),
                  result.attestedExitPayouts(),
                  result.unverifiedExitPayouts());
          cases.add(new Case(name, result.liabilities(), payouts, fixture.isFirstRelease, proof));
        };
    for (AuditFixture.PositionType position : AuditFixture.PositionType.values()) {
      fixture.zones.getLast().position = position;
      addValidCase.accept("a sealed zone at " + position, 0L);
    }
    fixture.zones.getLast().editExits = _ -> ExitAttestation.NO_PAYOUTS;
    addValidCase.accept("a zone lost with its watchtowers", 70L);
    stopZone(fixture.zones.get(1));
    addValidCase.accept("a zone that is down", 70L);
    fixture.zones.get(1).position = AuditFixture.PositionType.CHECKPOINT;
    fixture.zones.get(1).headSlots = List.of();
    removeDisputesAndSigners(fixture);
    addValidCase.accept("a proof of the first release", 2 * 30 + 70L);
    for (Arguments defect : listSignedDefects().toList()) {
      AuditFixture defective = new AuditFixture(3);
      ((Consumer<AuditFixture>) defect.get()[1]).accept(defective);
      cases.add(new Case((String) defect.get()[0], null, null, null, defective.sign()));
    }
    PinnedFiles.assertCasesMatch(
        "test-vectors/audits.json", Map.of("genesis", fixture.genesis), cases);
  }

  @Test
  void substitutingAZoneFails() {
    AuditProof proof = fixture.sign();
    ZoneStatement empty =
        new ZoneStatement(new ZonePosition.NoBlock(), proof.zones().get(1).exits());
    for (ZoneStatement substitute : List.of(proof.zones().getFirst(), empty)) {
      List<ZoneStatement> zones = new ArrayList<>(proof.zones());
      zones.set(1, substitute);
      assertRejected(
          Json.MAPPER.valueToTree(
              AuditProof.of(proof.ledger(), proof.latestLedger(), zones, List.of())),
          "zones/1");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changingOrRemovingAnyFieldFails(boolean hasOutages) {
    if (hasOutages) {
      stopZone(fixture.zones.get(1));
      fixture.zones.getLast().position = UNAVAILABLE;
      fixture.zones.getLast().editExits = _ -> ExitAttestation.NO_PAYOUTS;
    }
    verifier.verify(fixture.sign());
    JsonNode original = Json.MAPPER.valueToTree(fixture.sign());
    List<JsonPointer> pointers = new ArrayList<>();
    collectPointers(original, JsonPointer.empty(), pointers);
    assertThat(pointers).hasSizeGreaterThan(300);

    for (JsonPointer pointer : pointers) {
      JsonNode removed = original.deepCopy();
      if (removed.at(pointer.head()) instanceof ArrayNode array) {
        array.remove(pointer.last().getMatchingIndex());
      } else {
        ((ObjectNode) removed.at(pointer.head())).remove(pointer.last().getMatchingProperty());
      }
      assertRejected(removed, pointer + " removed");

      if (original.at(pointer).isValueNode()) {
        JsonNode changed = original.deepCopy();
        ((ObjectNode) changed.at(pointer.head()))
            .putPOJO(pointer.last().getMatchingProperty(), changeValue(original.at(pointer)));
        assertRejected(changed, pointer + " changed");
      }
    }
  }

  private void assertRejected(JsonNode proof, String change) {
    assertThatThrownBy(
            () -> verifier.verify(Json.decode(Json.encode(proof), AuditProof.class)), "%s", change)
        .isInstanceOfAny(VerificationException.class, MalformedException.class);
  }

  /** Changes a number, hash or signature in its last digit, so that it still parses. */
  private static Object changeValue(JsonNode value) {
    if (value.isBoolean()) {
      return !value.asBoolean();
    } else if (value.isNumber()) {
      return value.asInt() + 1;
    }
    String text = value.asString();
    return text.substring(0, text.length() - 1) + (text.endsWith("1") ? "2" : "1");
  }

  private static void collectPointers(JsonNode node, JsonPointer path, List<JsonPointer> pointers) {
    if (!path.matches()) {
      pointers.add(path);
    }
    for (String name : node.propertyNames()) {
      collectPointers(node.get(name), path.appendProperty(name), pointers);
    }
    for (int index = 0; node.isArray() && index < node.size(); index++) {
      collectPointers(node.get(index), path.appendIndex(index), pointers);
    }
  }
}
