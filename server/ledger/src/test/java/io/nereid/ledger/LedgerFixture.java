package io.nereid.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.ledger.contract.ClaimVerifier;
import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.ledger.table.BlobList;
import io.nereid.ledger.table.RowTable;
import io.nereid.ledger.table.TableSet;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Attestation;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ClosingTotals;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.protocol.ledger.ExitOrder;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.LedgerSummary;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.protocol.ledger.WatchtowerSlot;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.protocol.ledger.ZoneDisputes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A contract with its queue and three model zones. After every block it checks conservation, and
 * that a replica restored from an encoded snapshot computes the same block.
 */
final class LedgerFixture {
  static final int ZONE_COUNT = 3;
  static final int WINDOW = 30;
  static final long BOND = 1_000;
  static final long INITIAL_BALANCE = 1_000_000;
  static final SigningKey LEDGER = createKey(1);
  static final SigningKey OPERATOR = createKey(2);
  static final SigningKey TREASURY = createKey(3);
  static final SigningKey ALICE = createKey(4);
  static final SigningKey BOB = createKey(5);
  static final SigningKey MALLORY = createKey(6);

  final Genesis genesis = createGenesis(ZONE_COUNT, WINDOW);
  final Contract contract = new Contract(genesis);
  final ContractReader reader = new ContractReader(contract);
  final ClaimQueue queue;
  final List<List<LedgerEvent>> blocks = new ArrayList<>();
  final List<ModelZone> zones =
      IntStream.range(0, ZONE_COUNT)
          .mapToObj(zone -> new ModelZone(genesis, zone, createZoneKey(zone)))
          .toList();
  private Contract replica = new Contract(genesis);
  private ClaimVerifier verifier = new ClaimVerifier(genesis, KeyRegistry.fromGenesis(genesis));
  private long nonceCount;

  /** A sealed zone's fallback begins when the windows of its first exits end. */
  LedgerFixture() {
    this(WINDOW, (_, _) -> List.of());
  }

  /** Starts after the blocks of version 1 of the rules that {@code history} returns. */
  LedgerFixture(
      long fallbackWindow, BiFunction<Genesis, List<ModelZone>, List<List<Instruction>>> history) {
    for (List<Instruction> block : history.apply(genesis, zones)) {
      assertThat(block).allMatch(it -> contract.tryApply(it) && replica.tryApply(it));
      blocks.add(contract.finishBlock(false));
      replica.finishBlock(false);
    }
    queue = new ClaimQueue(contract, LedgerLimits.DEFAULT_DISPUTE_CAPACITY, fallbackWindow);
  }

  static SigningKey createWatchtowerKey(int slot) {
    return createKey(200L + slot);
  }

  static SigningKey createKey(long seed) {
    return new SigningKey(new Hash(0, 0, 0, seed));
  }

  static SigningKey createZoneKey(int zone) {
    return createKey(100L + zone);
  }

  static Genesis createGenesis(int zoneCount, int window) {
    return createGenesis(zoneCount, window, INITIAL_BALANCE);
  }

  static Genesis createGenesis(int zoneCount, int window, long balance) {
    return new Genesis(
        Genesis.VERSION,
        "test",
        new Genesis.Currency("EUR", 2),
        LEDGER.getPublicKey(),
        OPERATOR.getPublicKey(),
        200,
        window,
        1,
        IntStream.range(0, zoneCount)
            .mapToObj(zone -> new Genesis.Zone(createZoneKey(zone).getPublicKey(), BOND))
            .toList(),
        List.of(
            new Genesis.Account(TREASURY.getPublicKey(), balance),
            new Genesis.Account(OPERATOR.getPublicKey(), balance)));
  }

  static Address toAccount(SigningKey key) {
    return Address.ofLedgerAccount(key.getPublicKey());
  }

  ClaimResult submit(Claim claim) {
    return submit(claim, false);
  }

  ClaimResult submit(Claim claim, boolean fromWatchtower) {
    try {
      return queue.offer(verifier.verify(claim), fromWatchtower);
    } catch (VerificationException | MalformedException e) {
      return ClaimResult.ofRejection(e);
    }
  }

  /** Requires that the claims are queued, and runs one block. */
  void include(Claim... claims) {
    for (Claim claim : claims) {
      assertThat(submit(claim)).isEqualTo(ClaimResult.QUEUED);
    }
    runBlocks(1);
  }

  void assertRejected(Claim claim, String expectedMessagePart) {
    ClaimResult result = submit(claim);
    assertThat(result.status()).isEqualTo(ClaimResult.Status.REJECTED);
    assertThat(result.message()).contains(expectedMessagePart);
  }

  void assertDone(Claim claim) {
    assertThat(submit(claim)).isEqualTo(ClaimResult.DONE);
  }

  void runBlocks(int count) {
    for (int i = 0; i < count; i++) {
      ClaimQueue.Selection selection = queue.fillBlock();
      blocks.add(contract.finishBlock(selection.windowsPaused()));
      checkReplica(selection);
      checkConservation();
      KeyRegistry registry =
          new KeyRegistry(
              genesis.computeNetworkId(),
              contract.summarize().zones().stream().map(ZoneAccount::keys).toList());
      if (!registry.equals(verifier.getRegistry())) {
        verifier = new ClaimVerifier(genesis, registry);
      }
    }
  }

  ZoneAccount getAccount(int zone) {
    return contract.summarize().zones().get(zone);
  }

  long getSlice(int zone) {
    return getAccount(zone).slice().toLongExact();
  }

  long getBalance(SigningKey key) {
    return reader.getAccount(key.getPublicKey()).balance();
  }

  ExitView getExit(ModelZone zone, SigningKey owner) {
    return Objects.requireNonNull(reader.findExit(zone.getAddress(owner)));
  }

  Claim.Deposit signDeposit(Address recipient, long amount) {
    return new DepositOrder(
            genesis.computeNetworkId(),
            TREASURY.getPublicKey(),
            recipient,
            amount,
            new Hash(0, 0, 0, nonceCount++))
        .sign(TREASURY);
  }

  Claim.Exit signExit(
      ModelZone zone,
      SigningKey owner,
      @Nullable StateEvidence state,
      @Nullable CreditEvidence credit) {
    return new ExitOrder(genesis.computeNetworkId(), zone.getAddress(owner))
        .sign(owner, state, credit);
  }

  Claim.Operator signOrder(ModelZone zone, OperatorOrder.Action action) {
    return new OperatorOrder(genesis.computeNetworkId(), zone.index, action).sign(OPERATOR);
  }

  static Claim.Challenge createChallenge(StateEvidence state) {
    return new Claim.Challenge(state.debit().terms().sender(), state, null, null);
  }

  /** Deposits {@code amount} to {@code owner}'s channel, and lets its zone consume the deposit. */
  void fund(ModelZone zone, SigningKey owner, long amount) {
    include(signDeposit(zone.getAddress(owner), amount));
    zone.consume(blocks);
  }

  /** Includes books of {@code zone} that acknowledge every block so far, and its closing totals. */
  void acknowledge(ModelZone zone) {
    zone.consume(blocks);
    Claim books = zone.signBooks();
    signClosing(zone).ifPresent(this::submit);
    include(books);
  }

  /** Returns the closing totals of the unapproved exits that {@code zone} has consumed. */
  Optional<Claim> signClosing(ModelZone zone) {
    int firstIndex = getDisputes(zone).approvedExitCount();
    List<ExitTotals> exits =
        listTotals(zone, firstIndex)
            .takeWhile(it -> zone.getChannel(new Address(zone.index, it.owner())).exiting)
            .toList();
    return exits.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new ClosingTotals(
                    genesis.computeNetworkId(),
                    zone.index,
                    zone.generation,
                    zone.height,
                    firstIndex,
                    exits)
                .sign(zone.key));
  }

  void registerWatchtowers(ModelZone zone) {
    include(
        IntStream.range(0, WatchtowerSlot.SLOTS_PER_ZONE)
            .mapToObj(
                slot ->
                    signOrder(
                        zone,
                        new OperatorOrder.RegisterWatchtower(
                            slot, 1, createWatchtowerKey(slot).getPublicKey())))
            .toArray(Claim[]::new));
  }

  /** Attests the head of {@code zone} and the totals of all its exits. */
  Claim.Attested signAttestation(ModelZone zone, int slot) {
    return signAttestation(zone, slot, createWatchtowerKey(slot));
  }

  Claim.Attested signAttestation(ModelZone zone, int slot, SigningKey key) {
    return new Attestation(
            genesis.computeNetworkId(),
            zone.index,
            slot,
            key.getPublicKey(),
            zone.height,
            zone.headHash,
            0,
            listTotals(zone, 0).toList())
        .sign(key);
  }

  ZoneDisputes getDisputes(ModelZone zone) {
    return contract.summarizeDisputes().get(zone.index);
  }

  /** Runs the countdown that a claim has started. */
  void runUntilSealed(ModelZone zone) {
    assertThat(getAccount(zone.index).unacknowledgedSince()).isPositive();
    while (!getAccount(zone.index).isSealed()) {
      runBlocks(1);
    }
  }

  private Stream<ExitTotals> listTotals(ModelZone zone, int firstIndex) {
    return reader.listExits(zone.index, firstIndex, ExitTotals.MAX_PER_CLAIM).exits().stream()
        .map(
            exit -> {
              ModelZone.Channel channel = zone.getChannel(exit.channel());
              return new ExitTotals(
                  exit.channel().key(),
                  channel.sequence,
                  channel.totals.debitTotal(),
                  channel.totals.creditTotal());
            });
  }

  void retireKey(ModelZone zone) {
    include(signOrder(zone, new OperatorOrder.RetireKey(zone.generation)));
  }

  /** Registers the next generation of a retired key at the zone's head. */
  void registerKey(ModelZone zone) {
    zone.generation++;
    zone.key = createKey(1_000L * zone.generation + zone.index);
    include(
        signOrder(
            zone,
            new OperatorOrder.RegisterKey(
                zone.generation, zone.key.getPublicKey(), zone.height, zone.headHash)));
  }

  private void checkReplica(ClaimQueue.Selection selection) {
    Codec<ClaimQueue.Selection> selectionCodec = Codec.of(ClaimQueue.Selection.class);
    for (Instruction instruction :
        selectionCodec.decode(selectionCodec.encode(selection)).instructions()) {
      assertThat(replica.tryApply(instruction)).isTrue();
    }
    assertThat(replica.finishBlock(selection.windowsPaused())).isEqualTo(blocks.getLast());
    Codec<Contract.Snapshot> codec = Codec.of(Contract.Snapshot.class);
    replica =
        new Contract(
            genesis, codec.decode(codec.encode(replica.takeSnapshot())), replica.takeTables());
    assertThat(replica.summarize()).isEqualTo(contract.summarize());
    assertThat(replica.takeSnapshot()).isEqualTo(contract.takeSnapshot());
    assertThat(listPages(replica)).isEqualTo(listPages(contract));
  }

  private static List<ByteBuffer> listPages(Contract contract) {
    TableSet.Snapshot tables = contract.takeTables();
    return Stream.concat(
            tables.rowTables().stream().flatMap(RowTable.Snapshot::readPages),
            tables.blobLists().stream().flatMap(BlobList.Snapshot::readPages))
        .map(ByteBuffer::wrap)
        .toList();
  }

  private void checkConservation() {
    LedgerSummary summary = contract.summarize();
    Int128 expectedPool = Int128.ZERO;
    for (ZoneAccount zone : summary.zones()) {
      assertThat(zone.slice().add(zone.bond()).signum()).isNotNegative();
      expectedPool =
          expectedPool
              .add(zone.depositsTotal())
              .subtract(zone.withdrawalsPaid())
              .subtract(zone.exitPayoutsPaid());
      for (ZoneAccount.Reclaimed reclaimed : zone.reclaimed()) {
        expectedPool = expectedPool.subtract(reclaimed.amount());
      }
    }
    assertThat(summary.pool()).isEqualTo(expectedPool);
  }
}
