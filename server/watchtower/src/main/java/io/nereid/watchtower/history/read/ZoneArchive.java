package io.nereid.watchtower.history.read;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.block.ZoneHead;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One zone's blocks in a watchtower. A block is <em>actionable</em> once a quorum holds it, or once
 * the ledger's books cover it; nothing else is served. While it is recovering, it may serve less
 * than it did before its start. Owned by the event loop.
 */
public interface ZoneArchive {
  int getZone();

  /** Returns the newest actionable block, or null if there is none. */
  @Nullable ZoneHead getHead();

  /** Returns the acceptor's state as of its last update, which may be over a minute old. */
  ArchiveStatus getStatus();

  /**
   * Runs {@code callback} once the status and the actionable blocks are those that the acceptor had
   * at some time after this call. The caller bounds its open calls.
   */
  void awaitUpdate(Runnable callback);

  /**
   * Returns whether this watchtower again holds every block that it acknowledged before its start,
   * as far as the peers outside {@code lostPeers} can tell. Only an attestation may leave out a
   * peer, and only one whose slot the operator has declared lost.
   */
  boolean hasRecovered(Set<NodeId> lostPeers);

  /**
   * Runs {@code query} off the event loop, on at least the blocks that are actionable now. {@code
   * callback} receives its result, or null if the queue is full or a block awaits repair.
   */
  <T> void read(Function<ZoneHistory, @Nullable T> query, Consumer<@Nullable T> callback);

  /**
   * Passes the stored header at {@code height}, actionable or not, to {@code callback}; null if it
   * is absent or cannot be read now. For the newest actionable block the callback runs inside this
   * call.
   */
  void findHeader(long height, Consumer<@Nullable SignedHeader> callback);

  /** Like {@link #findHeader}, for a public route, whose reads must not delay settlement. */
  void lookUpHeader(long height, Consumer<@Nullable SignedHeader> callback);

  /** Returns whether {@code header} is that of one of the last few hundred actionable blocks. */
  boolean hasRecentHeader(BlockHeader header);

  /** Passes each block that becomes actionable from now on to {@code listener}, in order. */
  void addBlockListener(Consumer<ProvenBlock> listener);

  /** Passes a stored header and a second validly signed one of its height to {@code listener}. */
  void addEquivocationListener(BiConsumer<SignedHeader, SignedHeader> listener);
}
