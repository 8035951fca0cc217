package io.nereid.watchtower.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.LedgerEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Receipts whose countersignatures are only in the recipient zone's blocks. */
class CursorTest {
  private final StoreFixture fixture = new StoreFixture(3);

  /** The peer's block has three segments. With 40 debits in each, it is read by its outline. */
  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void debitsUpToTheCursorAreFinalOnceThePeersBlockIsStored(int segmentSize) {
    ScriptedZone zone = fixture.zones.getFirst();
    ScriptedZone peer = fixture.zones.get(1);
    for (int segmentIndex = 0; segmentIndex < 3; segmentIndex++) {
      for (int index = 0; index < segmentSize; index++) {
        zone.addPayment(1, "");
      }
      peer.addArrival(Objects.requireNonNull(zone.signBlock().extractDebitSegments().get(1)));
      peer.addPayment(1, "");
    }
    Map<Hash, Countersignature> expected = collectCountersignatures(peer.signBlock());
    long cursor = 3L * segmentSize;
    zone.addPayment(1, "");
    zone.addEntry(new Entry.Cursors(List.of(0L, cursor)));
    zone.addEntry(new Entry.LedgerNotice(new LedgerEvent.Delivered(0, 1, cursor + 1)));
    zone.signBlock();

    releaseBlocks(zone);
    assertThat(readStates())
        .hasSize(3 * segmentSize + 1)
        .allSatisfy(
            record ->
                assertThat(record.status())
                    .isEqualTo(
                        record.state().debit().linkSequence() <= cursor
                            ? StateRecord.Status.PENDING
                            : StateRecord.Status.DELIVERED));

    releaseBlocks(peer);
    assertThat(readStates())
        .filteredOn(record -> record.status() != StateRecord.Status.DELIVERED)
        .hasSize(3 * segmentSize)
        .allSatisfy(
            record ->
                assertThat(record)
                    .isEqualTo(
                        StateRecord.ofFinal(
                            record.state(), expected.get(record.state().debit().transfer().id()))));
  }

  private static Map<Hash, Countersignature> collectCountersignatures(ProvenBlock block) {
    Map<Hash, Countersignature> countersignatures = new HashMap<>();
    for (int index = 0; index < block.getHeader().entryCount(); index++) {
      if (block.getEntry(index) instanceof Entry.Credit) {
        Receipt receipt = Objects.requireNonNull(block.getCreditRecord(index).toReceipt());
        countersignatures.put(receipt.debit().transfer().id(), receipt.credit());
      }
    }
    return countersignatures;
  }

  private void releaseBlocks(ScriptedZone zone) {
    var _ = fixture.new Leader(zone, 0, 0);
    fixture.waitUntilConverged(zone);
  }

  private List<StateRecord> readStates() {
    List<StateRecord> records = new ArrayList<>();
    for (int index = 0; index < StoreFixture.CHANNEL_COUNT; index++) {
      PageQuery query = new PageQuery(ScriptedZone.getChannel(0, index), 1, 100, null);
      records.addAll(fixture.read(0, 0, history -> history.readStates(query)).orElseThrow().states());
    }
    return records;
  }
}
