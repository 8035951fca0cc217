package io.nereid.watchtower.history.read;

import io.nereid.peer.watchtower.BlockId;
import java.util.List;

/**
 * The state of one zone in one watchtower.
 *
 * @param stored the end of the synced chain
 * @param booksHeight the block of the zone's books on the ledger, as far as it is known here
 * @param generation the zone's newest key generation on the ledger, as far as it is known here
 * @param retired the key of {@code generation} is retired, so no new block is acknowledged
 * @param recovering blocks acknowledged before this process started may still be missing, so {@code
 *     stored} is no basis for a cut
 * @param awaitingBackfill it is recovering, and the zone is not sealed or a peer may offer more
 * @param outdated the zone is sealed, and a peer that is in contact has released more of it
 * @param ledgerFresh a fresh ledger head arrived within half a challenge window
 * @param incarnations for each of the zone's watchtowers, the number of its newest process, or 0
 */
public record ArchiveStatus(
    int zone,
    BlockId stored,
    long actionableHeight,
    long booksHeight,
    int generation,
    boolean retired,
    boolean sealed,
    boolean recovering,
    boolean awaitingBackfill,
    boolean outdated,
    boolean ledgerFresh,
    List<Long> incarnations) {}
