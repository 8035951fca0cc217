package io.nereid.ledger;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.contract.Observation;
import io.nereid.ledger.contract.Provenance;
import io.nereid.ledger.table.PageCache;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.DisputeSummary;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.LedgerHeader;
import io.nereid.protocol.ledger.LedgerSummary;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.disk.LocalDisk;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Measures the contract's heap and its snapshot, without signatures or a log. With the arguments
 * {@code DIRECTORY CHANNELS DEPOSITS WITHDRAWALS}, it ends with every channel's exit and writes a
 * snapshot. With only {@code DIRECTORY}, it loads that snapshot. See docs/ledger.md.
 */
@SuppressWarnings("SystemOut")
final class CapacityBenchmark {
  private static final int ZONE_COUNT = 48;
  private static final int WINDOW = 3_600;
  private static final int CHANNELS_PER_MERCHANT = 31;
  private static final long ZONE_HEIGHT = 1L << 32;
  private static final PublicKey TREASURY = LedgerFixture.TREASURY.getPublicKey();
  private static final Genesis GENESIS =
      LedgerFixture.createGenesis(ZONE_COUNT, WINDOW, Long.MAX_VALUE / 4);

  private final SplittableRandom random = new SplittableRandom(1);
  private final Contract contract;
  private final int channelCount;
  private long claimCount;

  private CapacityBenchmark(PageCache cache, int channelCount) {
    this.contract = new Contract(GENESIS, cache);
    this.channelCount = channelCount;
    applyClaim(new Instruction.ActivateRules(Contract.RULES_VERSION, WINDOW));
    for (int zone = 0; zone < ZONE_COUNT; zone++) {
      applyClaim(new Instruction.TopUpBond(zone, Hash.generate(random), 1L << 54));
    }
  }

  public static void main(String[] arguments) {
    LocalDisk disk = new LocalDisk(Path.of(arguments[0]));
    ContractSnapshotFile file = new ContractSnapshotFile(disk, GENESIS);
    PageCache cache = ContractStore.createPageCache(disk);
    if (arguments.length == 1) {
      ContractSnapshotFile.Snapshot snapshot = Objects.requireNonNull(file.read(cache));
      System.out.printf(
          "Loaded block %d, %d ms after the JVM's start%n",
          new Contract(GENESIS, snapshot.contract(), snapshot.tables()).getHeight(),
          ManagementFactory.getRuntimeMXBean().getUptime());
      return;
    }
    CapacityBenchmark run = new CapacityBenchmark(cache, Integer.parseInt(arguments[1]));
    run.measurePhase("first deposits", 0, run.channelCount, run::addDeposit);
    run.measurePhase(
        "later deposits", run.channelCount, Integer.parseInt(arguments[2]), run::addDeposit);
    run.measurePhase("withdrawals", 0, Integer.parseInt(arguments[3]), run::addWithdrawal);
    run.measurePhase("exits", 0, run.channelCount, run::addExit);
    file.write(
        new ContractSnapshotFile.Snapshot(
            run.signHead(), List.of(), run.contract.takeSnapshot(), run.contract.takeTables()));
  }

  private void measurePhase(String name, int startIndex, int endIndex, IntConsumer step) {
    long startBytes = measureHeap();
    long startNanos = System.nanoTime();
    IntStream.range(startIndex, endIndex).forEach(step);
    for (int block = 0; block <= WINDOW; block++) {
      contract.finishBlock(false);
    }
    double elapsedMicros = (System.nanoTime() - startNanos) / 1e3;
    long heapBytes = measureHeap();
    int count = endIndex - startIndex;
    System.out.printf(
        "%,d %s: %.1f bytes and %.1f us each; heap %d MiB; %d open exits%n",
        count,
        name,
        (double) (heapBytes - startBytes) / count,
        elapsedMicros / count,
        heapBytes >> 20,
        contract.summarize().zones().stream().mapToLong(ZoneAccount::openExitCount).sum());
  }

  private void addDeposit(int index) {
    applyClaim(
        new Instruction.Deposit(
            Hash.generate(random),
            TREASURY,
            createChannel(index % channelCount),
            random.nextLong(100_000, 200_000)));
  }

  private void addWithdrawal(int index) {
    int merchantCount = channelCount / CHANNELS_PER_MERCHANT / ZONE_COUNT * ZONE_COUNT;
    Address merchant = createChannel(index % merchantCount);
    applyClaim(
        new Instruction.Withdrawal(
            new Instruction.Debit(
                new Provenance(merchant.zone(), 0, 1),
                Hash.ZERO,
                merchant,
                1 + 5L * (index / merchantCount),
                Address.ofLedgerAccount(merchant.key()),
                random.nextLong(1, 2_000_000),
                1L + index / ZONE_COUNT)));
  }

  /** Files a state and a later credit, and approves totals that are later than both. */
  private void addExit(int index) {
    Address channel = createChannel(index);
    int zone = channel.zone();
    long sequence = random.nextLong(10_000, 16_000);
    Int128 debitTotal = Int128.of(random.nextLong(1, 90_000));
    Int128 creditTotal = Int128.ZERO;
    List<Observation> evidence = new ArrayList<>();
    while (evidence.size() < 2) {
      creditTotal = creditTotal.add(random.nextLong(1, 100_000));
      Provenance block = new Provenance(zone, 0, ZONE_HEIGHT - random.nextLong(1 << 26));
      evidence.add(
          new Observation(block, random.nextInt(200), true, sequence, debitTotal, creditTotal));
    }
    applyClaim(new Instruction.Dispute(channel, true, evidence, List.of()));
    ExitTotals totals =
        new ExitTotals(channel.key(), sequence + 1, debitTotal.add(5_000), creditTotal);
    applyClaim(
        new Instruction.Closing(
            new Provenance(zone, 0, ZONE_HEIGHT), index / ZONE_COUNT, List.of(totals)));
  }

  private void applyClaim(Instruction instruction) {
    if (!contract.tryApply(instruction)) {
      throw new IllegalStateException(instruction + " had no effect");
    }
    if (++claimCount % Genesis.CLAIMS_PER_BLOCK == 0) {
      contract.finishBlock(false);
    }
  }

  private LedgerHead signHead() {
    SigningKey key = LedgerFixture.LEDGER;
    LedgerSummary summary = contract.summarize();
    LedgerHeader header =
        new LedgerHeader(
            GENESIS.computeNetworkId(),
            contract.getHeight(),
            Hash.ZERO,
            0,
            0,
            Hash.ZERO,
            Hash.ZERO,
            summary.computeHash());
    return new LedgerHead(
        new SignedLedgerHeader(header, key.sign(Domain.LEDGER_HEADER, header)),
        summary,
        new DisputeSummary(header.computeHash(), WINDOW, contract.summarizeDisputes()).sign(key));
  }

  private static Address createChannel(int index) {
    return new Address(index % ZONE_COUNT, new PublicKey(new Hash(0, 0, 0, index)));
  }

  private static long measureHeap() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
