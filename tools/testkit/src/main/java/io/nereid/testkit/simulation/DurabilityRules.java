package io.nereid.testkit.simulation;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.LedgerHeader;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Checks the rules that order a block's disk writes before its effects. */
final class DurabilityRules {
  private final RunContext context;
  private final SyncedWrites syncedWrites;
  private final Map<Hash, SignedHeader> sentHeaders = new HashMap<>();
  private final Map<Long, LedgerHead> ledgerHeads = new HashMap<>();
  private final Set<Hash> releasedHashes = new HashSet<>();
  private final Map<Integer, Set<Integer>> groupsByZone = new HashMap<>();

  DurabilityRules(RunContext context) {
    this.context = context;
    this.syncedWrites = new SyncedWrites(context.listServers());
    context.cluster().setLedgerHeadListener(this::checkLedgerHead);
  }

  /** The ledger signs one head for each height, and only once two of its copies have synced it. */
  private void checkLedgerHead(NodeId copy, LedgerHead head) {
    LedgerHead first = ledgerHeads.putIfAbsent(head.getHeight(), head);
    if (first != null && !first.equals(head)) {
      context.reportViolation(
          "P2",
          "OneLedgerBlockPerHeight",
          "%s signed a second block %d".formatted(copy, head.getHeight()));
    } else if (first == null && context.hasLedgerCopies()) {
      byte[] header = Codec.of(LedgerHeader.class).encode(head.signedHeader().header());
      int copyCount = syncedWrites.countCopies(context.cluster().listLedgerHosts(), header);
      if (copyCount < SyncedWrites.QUORUM) {
        context.reportViolation(
            "P2",
            "LedgerCommitThenSign",
            "%s signed ledger block %d when %d copies had synced it"
                .formatted(copy, head.getHeight(), copyCount));
      }
    }
  }

  /** Commit, then sign: two replicas have synced each transfer that {@code block} debits. */
  void checkSignedBlock(SignedBlock block) {
    BlockHeader header = block.header();
    sentHeaders.put(header.computeHash(), block.signedHeader());
    // The source of a move may still send a block after the move has ended.
    Set<Integer> groups = groupsByZone.computeIfAbsent(header.zone(), _ -> new TreeSet<>());
    groups.addAll(context.cluster().getTopology().listServingGroups(header.zone()));
    for (Entry entry : block.entries()) {
      if (entry instanceof Entry.Debit debit) {
        int copyCount =
            groups.stream()
                .map(context.cluster()::listReplicas)
                .mapToInt(
                    replicas ->
                        syncedWrites.countCopies(replicas, debit.transfer().signature().toBytes()))
                .max()
                .orElseThrow();
        if (copyCount < SyncedWrites.QUORUM) {
          context.reportViolation(
              "P2",
              "CommitThenSign",
              "block %d of zone %d was signed when %d replicas had synced its transfer"
                  .formatted(header.height(), header.zone(), copyCount));
        }
      }
    }
  }

  /**
   * Store, then release: two disks have synced {@code released} and all blocks before it. They are
   * watchtowers' disks, or the ledger's, whose claims hold no zone signature.
   */
  void checkRelease(SignedHeader released, String route) {
    List<Host> watchtowers = context.cluster().listWatchtowers(released.header().zone());
    List<Host> ledgers = context.cluster().listLedgerHosts();
    SignedHeader signed = released;
    while (signed != null && releasedHashes.add(signed.header().computeHash())) {
      BlockHeader header = signed.header();
      context.coverage().increment("zone.blocks_released");
      int copyCount = syncedWrites.countPackedCopies(watchtowers, signed.signature());
      if (copyCount < SyncedWrites.QUORUM) {
        copyCount += Math.min(1, syncedWrites.countCopies(ledgers, signed.signature().toBytes()));
      }
      if (copyCount < SyncedWrites.QUORUM) {
        context.reportViolation(
            "P1",
            "StoreThenRelease",
            "block %d of zone %d was released by %s when %d disks had synced it"
                .formatted(header.height(), header.zone(), route, copyCount));
      }
      signed = sentHeaders.get(header.priorHash());
    }
  }
}
