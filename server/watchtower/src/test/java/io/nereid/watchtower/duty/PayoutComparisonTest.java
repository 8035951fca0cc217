package io.nereid.watchtower.duty;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.audit.ExitAttestation;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.block.ZoneHead;
import io.nereid.watchtower.history.read.ArchiveStatus;
import io.nereid.watchtower.history.read.ZoneArchive;
import io.nereid.watchtower.history.read.ZoneHistory;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PayoutComparisonTest {
  private static final long CREDIT_PER_BLOCK = 100;
  private static final long PAYOUT_EPOCH = 1;

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addClient("watchtower", _ -> {}).getLoop();
  private final Address channel =
      new Address(0, SigningKey.generate(simulation.getRandom()).getPublicKey());
  private final PayoutComparison comparison =
      new PayoutComparison(loop, new CreditArchive(), new CreditTable(), () -> false);
  private boolean isTableComplete = true;
  private int historyReadCount;
  private long syncedHeight = 2;
  private long actionableHeight = 1;
  private long booksHeight;
  private boolean isAwaitingBackfill;
  private Consumer<Runnable> updateExecutor = Runnable::run;

  @Test
  void waitsForTheBlocksThatTheLedgersBooksCover() {
    syncedHeight = 1;
    booksHeight = 2;
    addPayout(200, PAYOUT_EPOCH);
    assertThat(awaitAttestation()).isNull();

    syncedHeight = 2;
    actionableHeight = 2;
    assertThat(awaitAttestation()).isEqualTo(createAttestation(200, 0));
  }

  @Test
  void waitsForTheReleaseOfASyncedCredit() {
    addPayout(200, PAYOUT_EPOCH);
    assertThat(awaitAttestation()).isNull();

    actionableHeight = 2;
    assertThat(awaitAttestation()).isEqualTo(createAttestation(200, 0));
  }

  @Test
  void takesTheSyncedHeightFromAnUpdateAfterThePayout() {
    List<Runnable> updateCallbacks = new ArrayList<>();
    updateExecutor = updateCallbacks::add;
    syncedHeight = 1;
    addPayout(200, PAYOUT_EPOCH);
    assertThat(awaitAttestation()).isNull();

    syncedHeight = 2;
    updateCallbacks.removeFirst().run();
    assertThat(awaitAttestation()).isNull();

    actionableHeight = 2;
    assertThat(awaitAttestation()).isEqualTo(createAttestation(200, 0));
  }

  @Test
  void waitsForABackfillThatTheUpdateReports() {
    updateExecutor = loop::execute;
    syncedHeight = 1;
    addPayout(200, PAYOUT_EPOCH);
    isAwaitingBackfill = true;
    assertThat(awaitAttestation()).isNull();

    syncedHeight = 2;
    actionableHeight = 2;
    isAwaitingBackfill = false;
    assertThat(awaitAttestation()).isEqualTo(createAttestation(200, 0));
  }

  @Test
  void attestsACoveredPayoutWithoutWaiting() {
    addPayout(100, PAYOUT_EPOCH);
    assertThat(awaitAttestation()).isEqualTo(createAttestation(100, 0));
  }

  @Test
  void reportsAnOverpaymentWhileLaterBlocksAreUnreleased() {
    addPayout(250, PAYOUT_EPOCH);
    syncedHeight = 3;
    actionableHeight = 2;
    assertThat(awaitAttestation()).isEqualTo(createAttestation(250, 50));
  }

  @Test
  void reportsAnOverpaymentAfterACutDropsTheUnreleasedBlock() {
    addPayout(200, PAYOUT_EPOCH);
    syncedHeight = 1;
    assertThat(awaitAttestation()).isEqualTo(createAttestation(200, 100));
  }

  @Test
  void neverComparesAPayoutWithAnEarlierRead() {
    syncedHeight = 1;
    addPayout(100, PAYOUT_EPOCH);
    syncedHeight = 2;
    addPayout(200, PAYOUT_EPOCH + 1);

    assertThat(awaitAttestation()).isEqualTo(createAttestation(100, 0));
    assertThat(comparison.findAttestation(PAYOUT_EPOCH + 1)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 4"})
  void readsTheHistoryForManyPayoutsOnlyIfTheTableFails(boolean staysComplete, int readCount) {
    syncedHeight = 1;
    for (int index = 0; index < 1_000; index++) {
      Address owner = new Address(0, new PublicKey(new Hash(0, 0, 0, index)));
      comparison.addPayout(owner, Int128.of(101), Int128.ZERO);
    }
    comparison.finishLedgerBlock(PAYOUT_EPOCH);
    isTableComplete = staysComplete;

    assertThat(awaitAttestation()).isEqualTo(createAttestation(101_000, 1_000));
    assertThat(historyReadCount).isEqualTo(readCount);
  }

  private void addPayout(long paidTotal, long ledgerHeight) {
    comparison.addPayout(channel, Int128.of(paidTotal), Int128.ZERO);
    comparison.finishLedgerBlock(ledgerHeight);
  }

  private @Nullable ExitAttestation awaitAttestation() {
    simulation.runFor(Duration.ofSeconds(1));
    return comparison.findAttestation(PAYOUT_EPOCH);
  }

  private static ExitAttestation createAttestation(long comparedTotal, long overpaidTotal) {
    return new ExitAttestation(Int128.of(comparedTotal), Int128.of(overpaidTotal));
  }

  private final class CreditTable implements PayoutComparison.TotalsSource {
    @Override
    public boolean isComplete() {
      return isTableComplete;
    }

    @Override
    public void readTotals(List<PublicKey> owners, Consumer<@Nullable List<ExitTotals>> callback) {
      Int128 creditTotal = Int128.of(actionableHeight * CREDIT_PER_BLOCK);
      List<ExitTotals> rows =
          owners.stream().map(owner -> new ExitTotals(owner, 0, Int128.ZERO, creditTotal)).toList();
      loop.execute(() -> callback.accept(isTableComplete ? rows : null));
    }
  }

  /** An archive in which each block credits the channel with {@code CREDIT_PER_BLOCK}. */
  private final class CreditArchive implements ZoneArchive {
    @Override
    public ArchiveStatus getStatus() {
      BlockId stored = new BlockId(syncedHeight, Hash.ZERO);
      return new ArchiveStatus(
          0,
          stored,
          actionableHeight,
          booksHeight,
          0,
          false,
          false,
          isAwaitingBackfill,
          isAwaitingBackfill,
          false,
          true,
          List.of());
    }

    @Override
    public void awaitUpdate(Runnable callback) {
      updateExecutor.accept(callback);
    }

    @Override
    public <T> void read(Function<ZoneHistory, @Nullable T> query, Consumer<@Nullable T> callback) {
      historyReadCount++;
      Totals totals =
          new Totals(Int128.ZERO, Int128.of(actionableHeight * CREDIT_PER_BLOCK), Int128.ZERO);
      ZoneHistory history =
          (ZoneHistory)
              Proxy.newProxyInstance(
                  ZoneHistory.class.getClassLoader(),
                  new Class<?>[] {ZoneHistory.class},
                  (_, _, _) -> totals);
      loop.execute(() -> callback.accept(query.apply(history)));
    }

    @Override
    public int getZone() {
      return 0;
    }

    @Override
    public @Nullable ZoneHead getHead() {
      throw new UnsupportedOperationException("getHead");
    }

    @Override
    public void lookUpHeader(long height, Consumer<@Nullable SignedHeader> callback) {
      throw new UnsupportedOperationException("lookUpHeader");
    }

    @Override
    public void findHeader(long height, Consumer<@Nullable SignedHeader> callback) {
      throw new UnsupportedOperationException("findHeader");
    }

    @Override
    public boolean hasRecovered(Set<NodeId> lostPeers) {
      return true;
    }

    @Override
    public boolean hasRecentHeader(BlockHeader header) {
      throw new UnsupportedOperationException("hasRecentHeader");
    }

    @Override
    public void addBlockListener(Consumer<ProvenBlock> listener) {
      throw new UnsupportedOperationException("addBlockListener");
    }

    @Override
    public void addEquivocationListener(BiConsumer<SignedHeader, SignedHeader> listener) {
      throw new UnsupportedOperationException("addEquivocationListener");
    }
  }
}
