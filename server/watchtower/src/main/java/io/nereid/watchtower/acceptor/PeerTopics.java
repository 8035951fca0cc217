package io.nereid.watchtower.acceptor;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.peer.watchtower.ReleaseTopics.Standing;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.net.Topic;
import java.util.List;

/** The messages between watchtowers that share a zone. */
public final class PeerTopics {
  public static final Topic<Heartbeat> HEARTBEATS = Topic.of(40, Heartbeat.class);
  public static final Topic<RepairRequest> REPAIR_REQUESTS = Topic.of(41, RepairRequest.class);
  public static final Topic<RepairResponse> REPAIR_RESPONSES = Topic.of(42, RepairResponse.class);

  /**
   * What a watchtower tells each peer at every tick.
   *
   * @param keyGeneration that of the sender's signing key
   * @param incarnation the random id of the sender's process
   * @param challenge what a new process of the receiver must echo to be recognized
   * @param echo the receiver's last challenge
   * @param receiverIncarnation the receiver's process that the sender recognizes, or 0
   */
  public record Heartbeat(
      int keyGeneration,
      long incarnation,
      long challenge,
      long echo,
      long receiverIncarnation,
      List<ChainReport> chains) {}

  /** What the sender holds of one zone. */
  public record ChainReport(
      int zone, int generation, Standing standing, BlockId synced, BlockId released) {}

  public record RepairRequest(int zone, int generation, long fromHeight, long toHeight) {}

  /** Consecutive encoded blocks from {@code request.fromHeight}, possibly none. */
  public record RepairResponse(RepairRequest request, boolean released, List<Bytes> blocks) {}

  private PeerTopics() {}
}
