package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.ledger.table.PageCache;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.disk.LocalDisk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Logs and snapshot files that release dceecdca wrote under version 2 of the rules. They come from
 * its runs of {@link PayoutRulesTest}, {@link PayoutPropertyTest} and {@link RandomModelTest}, so
 * they hold each of that version's wrong payouts.
 */
class RulesV2UpgradeTest {
  private record LoggedBlock(ClaimQueue.Selection selection, Hash eventsHash, Hash summaryHash) {}

  /** {@code snapshotFile} is of one of the blocks, and {@code exits} are the views at the end. */
  record Log(String name, List<LoggedBlock> blocks, Bytes snapshotFile, List<ExitView> exits) {
    @Override
    public String toString() {
      return name;
    }
  }

  private final Genesis genesis = LedgerFixture.createGenesis(LedgerFixture.ZONE_COUNT, WINDOW);

  static Stream<Log> readLogs() throws IOException {
    try (InputStream in =
        new GZIPInputStream(RulesV2UpgradeTest.class.getResourceAsStream("rules-v2-logs.gz"))) {
      return Codec.of(Log.class).toListCodec().decode(in.readAllBytes()).stream();
    }
  }

  @ParameterizedTest
  @MethodSource("readLogs")
  void logAndSnapshotReplayToTheSameBlocksAndAgreeAfterTheActivation(
      Log log, @TempDir Path directory) throws IOException {
    Files.write(directory.resolve(ContractSnapshotFile.NAME), log.snapshotFile.array());
    LocalDisk disk = new LocalDisk(directory);
    ContractSnapshotFile.Snapshot snapshot =
        Objects.requireNonNull(
            new ContractSnapshotFile(disk, genesis).read(new PageCache(disk, 32_768)));
    Contract restored = replay(log, new Contract(genesis, snapshot.contract(), snapshot.tables()));
    Contract replayed = replay(log, new Contract(genesis));
    List<Long> countdowns = listCountdowns(replayed);

    List.of(restored, replayed).forEach(RulesV2UpgradeTest::activateRules);
    assertThat(listCountdowns(replayed)).isEqualTo(countdowns);
    for (int block = 0; block < 8 * WINDOW; block++) {
      assertThat(restored.finishBlock(false)).isEqualTo(replayed.finishBlock(false));
    }
    assertThat(restored.takeSnapshot()).isEqualTo(replayed.takeSnapshot());
    assertThat(listExits(restored)).isEqualTo(listExits(replayed));
  }

  @Test
  void doublePayoutStaysInItsBlocks() throws IOException {
    assertThat(getBalanceOfBob(replay(findLog("paid twice"), new Contract(genesis))))
        .isEqualTo(140);
  }

  @Test
  void activationCorrectsAnApprovedExitThatWasAboutToBePaidTwice() throws IOException {
    Contract contract = replay(findLog("about to be paid twice"), new Contract(genesis));
    activateRules(contract);
    IntStream.range(0, WINDOW).forEach(_ -> contract.finishBlock(false));
    assertThat(getBalanceOfBob(contract)).isEqualTo(70);
  }

  @Test
  void activationPaysWhatARevokedApprovalWithheld() throws IOException {
    Contract contract = replay(findLog("revoked approval"), new Contract(genesis));
    assertThat(listExits(contract).getFirst().paidTotal().toLongExact()).isZero();
    activateRules(contract);
    IntStream.rangeClosed(0, WINDOW).forEach(_ -> contract.finishBlock(false));
    assertThat(listExits(contract).getFirst().paidTotal().toLongExact()).isEqualTo(500);
  }

  private static Log findLog(String name) throws IOException {
    return readLogs().filter(log -> log.name.equals(name)).findFirst().orElseThrow();
  }

  private static Contract replay(Log log, Contract contract) {
    for (LoggedBlock block : log.blocks.subList((int) contract.getHeight(), log.blocks.size())) {
      assertThat(block.selection.instructions()).allMatch(contract::tryApply);
      assertThat(LedgerBlock.hashEvents(contract.finishBlock(block.selection.windowsPaused())))
          .isEqualTo(block.eventsHash);
      assertThat(contract.summarize().computeHash()).isEqualTo(block.summaryHash);
    }
    assertThat(listExits(contract)).isEqualTo(log.exits);
    return contract;
  }

  private static void activateRules(Contract contract) {
    assertThat(contract.tryApply(new Instruction.ActivateRules(3, contract.getFallbackWindow())))
        .isTrue();
  }

  private static List<Long> listCountdowns(Contract contract) {
    return contract.summarize().zones().stream().map(ZoneAccount::unacknowledgedSince).toList();
  }

  private static List<ExitView> listExits(Contract contract) {
    return IntStream.range(0, LedgerFixture.ZONE_COUNT)
        .mapToObj(zone -> new ContractReader(contract).listExits(zone, 0, 100).exits())
        .flatMap(List::stream)
        .toList();
  }

  private static long getBalanceOfBob(Contract contract) {
    return new ContractReader(contract).getAccount(BOB.getPublicKey()).balance();
  }
}
