package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.BooksAccumulator;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.Leaves;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.protocol.merkle.Multiproof;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.zone.leader.LinkUpdate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * An attacker with one replica's keys must not stop other zones, or the watchtowers that they
 * share.
 */
class ForgedBlockTest extends ZoneFixture {
  @Test
  void dropsABlockWhoseBooksOverflow() {
    Int128 amount = new Int128(Long.MAX_VALUE, -1);
    stopZone();
    long priorCount = countRejectedBlocks();
    sendBlock(
        List.of(
            new Entry.LedgerNotice(new LedgerEvent.ExitPaid(alice.address, amount, amount, amount)),
            new Entry.LedgerNotice(
                new LedgerEvent.ExitPaid(alice.address, amount, amount, amount))),
        Hash.ZERO);

    assertThat(countRejectedBlocks()).isEqualTo(priorCount + 3);
  }

  @Test
  void refusesAReadThatMeetsAnInvalidProof() {
    assertRefusesArrival(List.of(0));
  }

  /** A watchtower takes the paths of a segment of this size from its copy of the source block. */
  @Test
  void refusesAReadWhoseProofIndexExceedsTheSourceBlock() {
    assertRefusesArrival(IntStream.range(1_000, 1_033).boxed().toList());
  }

  private void assertRefusesArrival(List<Integer> proofIndices) {
    pay(alice, carol, 10);
    SignedTransfer transfer = carol.sign(bob, 5).transfer();
    stopZone();
    List<Entry> entries = new ArrayList<>();
    entries.add(
        new Entry.Arrival(
            sentBlocks.lastEntry().getValue().signedHeader(),
            new Multiproof(proofIndices, List.of())));
    for (int sequence = 1; sequence <= proofIndices.size(); sequence++) {
      entries.add(
          new Entry.Credit(
              transfer,
              sequence,
              new CreditOpening(sequence, Hash.ZERO, 0, Totals.ZERO, Hash.ZERO)));
    }
    BooksAccumulator books = new BooksAccumulator(Books.createEmpty(2));
    sentBlocks.values().forEach(block -> block.entries().forEach(books::apply));
    entries.forEach(books::apply);
    sendBlock(entries, books.toBooks().computeHash());

    NodeId watchtower = watchtowers.getFirst().getNodeId();
    assertThat(readEvidence(watchtower, bob).status()).isEqualTo(503);
    assertThat(readEvidence(watchtower, alice).status()).isEqualTo(200);
  }

  @Test
  void leaderDropsAPeersSegmentThatNoCommandCanHold() {
    Transfer terms = carol.sign(bob, 5).terms();
    SignedTransfer transfer = SignedTransfer.sign(terms, carol.key);
    int count = 17_000;
    Hash[] leaves = new Hash[count];
    Arrays.setAll(leaves, index -> Leaves.hashDebit(transfer.id(), index + 1));
    MerkleTree tree = MerkleTree.fromLeaves(leaves);
    BlockHeader header =
        new BlockHeader(
            terms.networkId(), 1, 0, 1, Hash.ZERO, 0, 0, 0, count, tree.getRoot(), Hash.ZERO);
    DebitSegment segment =
        new DebitSegment(
            header.sign(cluster.getZoneKey(1, 0)),
            tree.prove(IntStream.range(0, count).boxed().toList()),
            1,
            Collections.nCopies(count, transfer));
    waitForLeader(1)
        .getEnvironment()
        .network()
        .send(
            cluster.waitForLeader(0),
            LinkUpdate.TOPIC,
            BlockForger.createLinkUpdate(1, 0, segment));
    ledger.runForBlocks(2);

    pay(alice, carol, 10);
    pay(carol, bob, 1);
    assertThat(bob.readBalance()).isEqualTo(1);
  }

  private long countRejectedBlocks() {
    return watchtowers.stream()
        .mapToLong(
            host ->
                host.getMetrics().getValue("nereid_watchtower_rejected_blocks_total", "zone", "0"))
        .sum();
  }

  private HttpResponse readEvidence(NodeId watchtower, Account owner) {
    return cluster.fetch(watchtower, owner.createRead("/evidence", Map.of(), owner.key, null));
  }

  /** Leaves the first replica running without a quorum, as the attacker's host. */
  private void stopZone() {
    replicas.subList(1, 3).forEach(Host::crash);
    ledger.runForBlocks(4);
  }

  private void sendBlock(List<Entry> entries, Hash booksHash) {
    BlockHeader last = sentBlocks.lastEntry().getValue().header();
    SignedBlock block =
        BlockForger.signBlock(
            last, last.height() + 1, entries, booksHash, cluster.getZoneKey(0, 0));
    Network attacker = replicas.getFirst().getEnvironment().network();
    watchtowers.forEach(host -> attacker.send(host.getNodeId(), ReleaseTopics.BLOCKS, block));
    ledger.runForBlocks(2);
  }
}
