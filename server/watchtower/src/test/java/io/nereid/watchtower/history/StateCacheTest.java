package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.FileFault;
import io.nereid.simulator.Host;
import io.nereid.watchtower.history.cache.StateCache;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Zone 0 pays itself and zone 1. The expected records come from both zones' own blocks. */
class StateCacheTest {
  private static final int FILE_BYTES = 16 << 10;
  private static final int FILE_COUNT = 20;
  private static final Address CHANNEL = ScriptedZone.getChannel(0, 0);

  private final StoreFixture fixture = new StoreFixture(1);
  private final ScriptedZone payer = fixture.zones.get(0);
  private final ScriptedZone payee = fixture.zones.get(1);
  private final Host host = fixture.simulation.getHost(NodeId.ofReplica(0, 0));
  private final Map<Address, TreeMap<Long, StateRecord>> expected = new HashMap<>();
  private final List<CreditSegment> confirmations = new ArrayList<>();
  private StateCache cache = startCache();

  @Test
  void lastStatesOfEachChannelEqualTheirReceipts() {
    signRounds(60);

    assertThat(listFiles()).hasSizeGreaterThan(5);
    expected.forEach(
        (channel, states) ->
            assertThat(readLastStates(channel, 20))
                .isEqualTo(states.tailMap(states.lastKey() - 19)));
  }

  @Test
  void debitIsAbsentUntilItsConfirmation() {
    signRounds(5);
    for (int count = 0; count < 50; count++) {
      payer.addPayment(1, "");
    }
    addBlock();
    assertThat(readLastStates(CHANNEL, 1)).isEmpty();

    confirmPayments();
    assertThat(readLastStates(CHANNEL, 1).values())
        .containsExactly(expected.get(CHANNEL).lastEntry().getValue());
  }

  @Test
  void filesAreBoundedAndTheNextProcessDeletesThem() {
    signRounds(300);
    assertThat(listFiles()).hasSize(FILE_COUNT);
    assertThat(readLastStates(CHANNEL, 10)).hasSize(10);

    cache = startCache();
    assertThat(listFiles()).isEmpty();
    assertThat(readLastStates(CHANNEL, 10)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(FileFault.class)
  void damagedFilesOnlyLoseStates(FileFault fault) {
    signRounds(30);
    DiskImage otherProcess = host.getDrive().copyImage();
    cache = startCache();
    signRounds(30);

    listFiles()
        .forEach(path -> host.getDrive().injectFault(fault, path, otherProcess, otherProcess));

    expected.forEach(
        (channel, states) -> assertThat(states).containsAllEntriesOf(readLastStates(channel, 20)));
    assertThat(cache.getHitCount()).isPositive();
  }

  @Test
  void slowDiskDropsStatesInsteadOfQueueingThem() {
    host.getDrive().setLatency(Duration.ofSeconds(1));
    signRounds(200);

    assertThat(readLastStates(CHANNEL, 10)).isEmpty();
  }

  @Test
  void zoneWithoutReadersIsNotCopied() {
    cache = new StateCache(host.getLoop(), host.getDisk(), FILE_BYTES, FILE_COUNT, Set.of(0));
    signRounds(30);

    assertThat(listFiles()).isEmpty();
    assertThat(readLastStates(CHANNEL, 10)).isEmpty();
  }

  @Test
  void pageFarFromTheHeadIsNotSearched() {
    signRounds(60);

    assertThat(readStates(CHANNEL, 1, 2)).isEmpty();
  }

  private StateCache startCache() {
    StateCache started =
        new StateCache(
            host.getLoop(),
            host.getDisk().openDirectory("states"),
            FILE_BYTES,
            FILE_COUNT,
            Set.of(0));
    host.getLoop().execute(() -> started.startLookup(CHANNEL, 1, 1, 1));
    fixture.simulation.runFor(Duration.ofMillis(100));
    return started;
  }

  /** The payments of a round go to one zone, so each chain becomes final in its order. */
  private void signRounds(int count) {
    for (int round = 0; round < count; round++) {
      for (int index = 0; index < 5; index++) {
        payer.addPayment(round % 2, "order-" + round);
      }
      addBlock();
      confirmPayments();
    }
  }

  private void confirmPayments() {
    confirmations.forEach(segment -> payer.addEntry(new Entry.Confirmation(segment)));
    confirmations.clear();
    addBlock();
  }

  private void addBlock() {
    ProvenBlock block = payer.signBlock();
    block.extractDebitSegments().values().forEach(payee::addArrival);
    ProvenBlock credits = payee.signBlock();
    confirmations.addAll(credits.extractCreditSegments().values());
    int creditIndex = 1;
    for (int index = 0; index < block.getHeader().entryCount(); index++) {
      if (block.getEntry(index) instanceof Entry.Debit) {
        StateRecord record = block.getStateRecord(index);
        if (record.status() == StateRecord.Status.PENDING) {
          record =
              StateRecord.ofFinal(
                  record.state(), credits.getCreditRecord(creditIndex++).toReceipt().credit());
        }
        expected
            .computeIfAbsent(record.terms().sender(), _ -> new TreeMap<>())
            .put(record.terms().sequence(), record);
      }
    }
    host.getLoop().execute(() -> cache.addBlock(block));
    fixture.simulation.runFor(Duration.ofMillis(5));
  }

  private Map<Long, StateRecord> readLastStates(Address channel, int count) {
    return readStates(channel, Math.max(1, expected.get(channel).lastKey() - count + 1), count);
  }

  private Map<Long, StateRecord> readStates(Address channel, long from, int count) {
    List<Map<Long, StateRecord>> results = new ArrayList<>();
    host.getLoop()
        .execute(
            () -> {
              StateCache.Lookup lookup =
                  cache.startLookup(channel, from, count, expected.get(channel).lastKey());
              host.getLoop().runBlocking(() -> results.add(lookup.readStates()), () -> {});
            });
    fixture.simulation.runUntil(() -> !results.isEmpty(), StoreFixture.TIMEOUT);
    return results.getFirst();
  }

  private List<String> listFiles() {
    return host.getDrive().listPaths().stream().filter(path -> path.endsWith(".cache")).toList();
  }
}
