package io.nereid.watchtower.acceptor;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.peer.watchtower.ReleaseTopics.Standing;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.membership.ProcessNumbers;
import io.nereid.runtime.net.Topic;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between watchtowers that share a zone. */
public final class PeerTopics {
  public static final Topic<Heartbeat> HEARTBEATS = Topic.of(40, Heartbeat.class);
  public static final Topic<RepairRequest> REPAIR_REQUESTS = Topic.of(41, RepairRequest.class);
  public static final Topic<RepairResponse> REPAIR_RESPONSES = Topic.of(42, RepairResponse.class);

  /**
   * What a watchtower tells each peer at every tick.
   *
   * @param numbers those of the sender's process and of its peers', by watchtower index
   * @param isReceiverKeyEstablished see {@link Incarnations}
   * @param borrowedHeight null unless the sender lacks the ledger; then the height of the
   *     receiver's last offer, or 0
   * @param chains those that a {@link ReportSelector} has selected
   */
  public record Heartbeat(
      ProcessNumbers numbers,
      boolean isReceiverKeyEstablished,
      @Nullable Long borrowedHeight,
      @Nullable LeaseOffer offer,
      List<ChainReport> chains) {}

  /** The sender's newest ledger head, and the rest of its lease. See {@link LeaseLoans}. */
  public record LeaseOffer(LedgerHead head, long remainingNanos) {}

  /** What the sender holds of one zone. */
  public record ChainReport(
      int zone, int generation, Standing standing, BlockId synced, BlockId released) {}

  public record RepairRequest(int zone, int generation, long fromHeight, long toHeight) {}

  /** Consecutive encoded blocks from {@code request.fromHeight}, possibly none. */
  public record RepairResponse(RepairRequest request, boolean released, List<Bytes> blocks) {}

  private PeerTopics() {}
}
