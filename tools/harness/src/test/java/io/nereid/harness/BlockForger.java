package io.nereid.harness;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.zone.leader.LinkUpdate;
import java.util.List;

/** What an attacker with a zone's key signs. */
final class BlockForger {
  private BlockForger() {}

  /** Returns a block of {@code height} that names {@code prior} as its predecessor. */
  static SignedBlock signBlock(
      BlockHeader prior, long height, List<Entry> entries, Hash booksHash, SigningKey key) {
    BlockHeader header =
        new BlockHeader(
            prior.networkId(),
            prior.zone(),
            prior.generation(),
            height,
            prior.computeHash(),
            prior.epoch(),
            prior.ledgerHeight(),
            prior.time(),
            entries.size(),
            ProvenBlock.buildTree(entries).getRoot(),
            booksHash);
    return new SignedBlock(header.sign(key), entries);
  }

  /** Returns an update in which {@code zone} pushes {@code segment} to {@code peer}. */
  static LinkUpdate createLinkUpdate(int zone, int peer, DebitSegment segment) {
    LinkUpdate.PeerUpdate link =
        new LinkUpdate.PeerUpdate(
            peer, 0, 0, LinkUpdate.Debits.fromSegment(segment), null, List.of(), List.of());
    return new LinkUpdate(
        0,
        1,
        false,
        false,
        null,
        List.of(new LinkUpdate.ZoneUpdate(zone, true, 1, segment.block(), List.of(link))));
  }
}
