package io.nereid.testkit.simulation;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.core.Hash;
import io.nereid.simulator.Host;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks the two rules that order a block's disk writes before its effects. */
final class DurabilityRules {
  private final RunContext context;
  private final SyncedWrites syncedWrites;
  private final Map<Hash, SignedHeader> sentHeaders = new HashMap<>();
  private final Set<Hash> releasedHashes = new HashSet<>();

  DurabilityRules(RunContext context) {
    this.context = context;
    this.syncedWrites = new SyncedWrites(context.listServers());
  }

  /** Commit, then sign: two replicas have synced each transfer that {@code block} debits. */
  void checkSignedBlock(SignedBlock block) {
    BlockHeader header = block.header();
    sentHeaders.put(header.computeHash(), block.signedHeader());
    List<Host> replicas = context.cluster().listReplicas(header.zone());
    for (Entry entry : block.entries()) {
      if (entry instanceof Entry.Debit debit) {
        int copyCount = syncedWrites.countCopies(replicas, debit.transfer().signature());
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
    List<Host> holders =
        new ArrayList<>(context.cluster().listWatchtowers(released.header().zone()));
    holders.add(context.getLedgerHost());
    SignedHeader signed = released;
    while (signed != null && releasedHashes.add(signed.header().computeHash())) {
      BlockHeader header = signed.header();
      context.coverage().increment("zone.blocks_released");
      int copyCount = syncedWrites.countCopies(holders, signed.signature());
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
