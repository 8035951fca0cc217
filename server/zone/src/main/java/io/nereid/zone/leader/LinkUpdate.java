package io.nereid.zone.leader;

import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.runtime.net.Topic;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a leader tells a peer zone: a released block's segments, or a heartbeat without any.
 *
 * @param epochHeader the newest ledger header, which lets the peer enter the segments' epoch
 * @param sentCount the debits to the peer that are released, so that it can detect a gap
 * @param receivedCount likewise for the credits from the peer
 * @param allowance how many transfers after {@code receivedCount} may open a channel; 0 if the zone
 *     has reached its channel limit
 * @param queries the recipients about which the peer must say whether they have a channel
 */
public record LinkUpdate(
    @Nullable SignedLedgerHeader epochHeader,
    long sentCount,
    long receivedCount,
    @Nullable DebitSegment debits,
    @Nullable CreditSegment credits,
    int allowance,
    List<PublicKey> queries,
    List<Answer> answers) {
  public static final Topic<LinkUpdate> TOPIC = Topic.of(50, LinkUpdate.class);

  /** The reply to one of the peer's queries. With {@code hasReserve}, a rationed opening fits. */
  public record Answer(PublicKey recipient, boolean isOpen, boolean hasReserve) {}
}
