package io.nereid.peer.watchtower;

import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.codec.Variant;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.Topic;
import java.util.List;
import java.util.Set;

/** The messages with which a zone's leader stores its blocks on watchtowers. */
public final class ReleaseTopics {
  /** Leader to watchtower. A checkpoint may lack its {@link CheckpointBooks}. */
  public static final Topic<SignedBlock> BLOCKS = Topic.of(30, SignedBlock.class);

  public static final Topic<Notice> NOTICES = Topic.of(31, Notice.class);
  public static final Topic<Acknowledgement> ACKNOWLEDGEMENTS = Topic.of(32, Acknowledgement.class);

  /** What a leader sends on the connection to a watchtower's acceptor. */
  public static final Set<Integer> LEADER_TOPIC_IDS = Set.of(BLOCKS.id(), NOTICES.id());

  /** A message from a leader, about the sender's own zone. */
  public sealed interface Notice {}

  /** A quorum holds the chain up to {@code block}. */
  @Variant(1)
  public record Released(BlockId block) implements Notice {}

  /**
   * Asks for an acknowledgement of at most {@code appendedHeight} that echoes {@code nonce}.
   *
   * @param awaitsSync whether the answer may wait for a sync that is due, and so share its packet
   */
  @Variant(2)
  public record Probe(long nonce, long appendedHeight, long releasedHeight, boolean awaitsSync)
      implements Notice {}

  /**
   * No block above {@code height} was signed before the process {@code incarnation} started, or
   * before both its peers refused the processes with earlier keys.
   */
  @Variant(3)
  public record RecoveryPoint(int generation, long incarnation, long height) implements Notice {}

  /** Tells a watchtower of a process that it has not named, since it may not reach that one. */
  @Variant(4)
  public record ProcessSeen(NodeId watchtower, long incarnation) implements Notice {}

  /** Whether a watchtower counts toward a quorum. The binary encoding uses the ordinal. */
  public enum Standing {
    ACTIVE,
    /** It may lack blocks that it acknowledged before its start. */
    RECOVERING,
    /** The zone is sealed, its key is retired, or the watchtower has no fresh ledger head. */
    FENCED
  }

  /**
   * A watchtower's report to a leader.
   *
   * @param generation the zone's key generation in the newest ledger head that the sender knows
   * @param needsRecoveryPoint whether the sender's process still waits for a {@link RecoveryPoint}
   * @param isKeyEstablished whether both peers are known to refuse the sender's earlier keys
   * @param synced the end of a chain that the sender has synced
   * @param storedHeight the height of its whole synced chain, which another leader may have
   *     extended
   * @param missingHeight the first block that the leader has sent or announced and that the sender
   *     has not even queued, or 0
   * @param incarnations for each of the zone's watchtowers, the number of the newest process that
   *     the sender knows there, or 0 if it knows none
   * @param nonce that of the {@link Probe} that this answers, or 0
   */
  public record Acknowledgement(
      int zone,
      int generation,
      Standing standing,
      boolean needsRecoveryPoint,
      boolean isKeyEstablished,
      BlockId synced,
      long storedHeight,
      long missingHeight,
      List<Long> incarnations,
      long nonce) {}

  private ReleaseTopics() {}
}
