package io.nereid.zone.leader;

import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.protocol.merkle.Multiproof;
import io.nereid.runtime.net.Topic;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a group's leader tells another group. It holds only the changes since the previous update,
 * so a heartbeat is empty. A receiver that has missed one asks for a complete update.
 *
 * @param session identifies the sender's term
 * @param sequence counts that term's updates to the receiver's group
 * @param isComplete whether it lists every zone of the sender, and every link of the serving ones
 * @param needsComplete asks the receiver for a complete update
 * @param epochHeader the newest ledger header, which lets the receiver enter the segments' epoch
 */
public record LinkUpdate(
    long session,
    long sequence,
    boolean isComplete,
    boolean needsComplete,
    @Nullable SignedLedgerHeader epochHeader,
    List<ZoneUpdate> zones) {
  public static final Topic<LinkUpdate> TOPIC = Topic.of(50, LinkUpdate.class);

  /**
   * One of the sender's zones.
   *
   * @param isServing false while the zone has no leader, as during its rebuild
   * @param allowance how many transfers after a link's {@code receivedCount} may open a channel; 0
   *     if the zone has reached its channel limit
   * @param block the released block that holds all the segments in {@code links}
   */
  public record ZoneUpdate(
      int zone,
      boolean isServing,
      int allowance,
      @Nullable SignedHeader block,
      List<PeerUpdate> links) {
    public ZoneUpdate {
      if (block == null && links.stream().anyMatch(it -> it.debits != null || it.credits != null)) {
        throw new MalformedException("block is absent, but zone " + zone + " has a segment");
      }
    }
  }

  /**
   * That zone's link to {@code peer}, which is one of the receiver's zones.
   *
   * @param sentCount the debits to the peer that are released, so that it can detect a gap
   * @param receivedCount likewise for the credits from the peer
   * @param queries the recipients about which the peer must say whether they have a channel
   */
  public record PeerUpdate(
      int peer,
      long sentCount,
      long receivedCount,
      @Nullable Debits debits,
      @Nullable Credits credits,
      List<PublicKey> queries,
      List<Answer> answers) {}

  /** A {@link DebitSegment} without its header. */
  public record Debits(Multiproof proof, long firstLinkSequence, List<SignedTransfer> transfers) {
    public Debits {
      requireRange(firstLinkSequence, transfers.size());
    }

    public static Debits fromSegment(DebitSegment segment) {
      return new Debits(segment.proof(), segment.firstLinkSequence(), segment.transfers());
    }

    public DebitSegment toSegment(SignedHeader block) {
      return new DebitSegment(block, proof, firstLinkSequence, transfers);
    }
  }

  /** A {@link CreditSegment} without its header. */
  public record Credits(Multiproof proof, long firstLinkSequence, List<CreditSegment.Item> items) {
    public Credits {
      requireRange(firstLinkSequence, items.size());
    }

    static Credits fromSegment(CreditSegment segment) {
      return new Credits(segment.proof(), segment.firstLinkSequence(), segment.credits());
    }

    CreditSegment toSegment(SignedHeader block) {
      return new CreditSegment(block, proof, firstLinkSequence, items);
    }
  }

  /** The reply to one of the peer's queries. With {@code hasReserve}, a rationed opening fits. */
  public record Answer(PublicKey recipient, boolean isOpen, boolean hasReserve) {}

  public boolean hasSegments() {
    return zones.stream().anyMatch(zone -> zone.block != null);
  }

  public List<PeerUpdate> listLinks() {
    return zones.stream().flatMap(zone -> zone.links.stream()).toList();
  }

  /** Rejects, while decoding, what the constructors of the segments would reject. */
  private static void requireRange(long firstLinkSequence, int count) {
    Ranges.requirePositive("segment length", count);
    Ranges.require("first_link_sequence", firstLinkSequence, 1, Long.MAX_VALUE - count);
  }
}
