package io.nereid.peer.ledger;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.api.ExitPage;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.LedgerHeader;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.runtime.net.Topic;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between the ledger and other nodes. */
public final class LedgerTopics {
  public static final Topic<Request> REQUESTS = Topic.of(20, Request.class);
  public static final Topic<Response> RESPONSES = Topic.of(21, Response.class);

  /** How often a follower renews its subscription. */
  public static final Duration RENEWAL_PERIOD = Duration.ofMillis(500);

  public static final int MAX_LOOKUP_ITEMS = 1_024;

  /** A message to the ledger. */
  public sealed interface Request {}

  /**
   * Asks for every new head for a few renewal periods, and for the current one if it is newer. It
   * goes to every copy, and the other requests to the leader.
   */
  @Variant(1)
  public record Subscribe(@Nullable SignedLedgerHeader known) implements Request {}

  /** Asks for blocks. The ledger stays silent if it has none from {@code fromHeight} yet. */
  @Variant(2)
  public record FetchBlocks(long fromHeight, int maxCount) implements Request {}

  @Variant(3)
  public record FetchFreshHead(Hash nonce) implements Request {}

  @Variant(4)
  public record SubmitClaims(long requestId, List<Claim> claims) implements Request {}

  @Variant(5)
  public record FetchExits(Hash nonce, int zone, long fromIndex, int limit) implements Request {}

  @Variant(6)
  public record FetchCursors(Hash nonce, int zone) implements Request {}

  /** From a sealed zone's watchtower: consecutive blocks that the ledger is to keep on its disk. */
  @Variant(7)
  public record StoreZoneBlocks(Hash nonce, int zone, List<ZoneBlock> blocks) implements Request {}

  /** From the zone's watchtower. The ledger stays silent if it lacks block {@code fromHeight}. */
  @Variant(8)
  public record FetchZoneBlocks(int zone, long fromHeight) implements Request {}

  /** Asks, for each channel, from which height a countersignature can raise its payout. */
  @Variant(9)
  public record LookUpReceiptHeights(long requestId, List<Address> channels) implements Request {}

  /** Asks, for each transfer, whether the ledger has finished it. */
  @Variant(10)
  public record LookUpDeliveries(long requestId, List<LinkTransfer> transfers) implements Request {}

  public record LinkTransfer(Hash id, int senderZone, int recipientZone, long linkSequence) {}

  /**
   * From a watchtower: the exits of {@code zone} that the fallback must not pay before it has
   * checked them, as a {@link java.util.BitSet} of their indices. It has no response.
   *
   * @param checkedCount the number of exits that it has checked against the chain of {@code
   *     watchtowerZone}
   */
  @Variant(11)
  public record HoldExits(int zone, int watchtowerZone, int checkedCount, Bytes bitmap)
      implements Request {}

  /** Asks whether the ledger's chain holds a header from the sender's disk. If not, it stops. */
  @Variant(20)
  public record CheckHeader(SignedLedgerHeader header) implements Request {}

  /** A zone's encoded block, which the ledger does not verify. */
  public record ZoneBlock(BlockId id, Bytes payload) {}

  /** A message from the ledger. */
  public sealed interface Response {}

  @Variant(1)
  public record NewHead(LedgerHead head) implements Response {}

  /** Consecutive blocks; none if the first is unreadable. */
  @Variant(2)
  public record Blocks(FetchBlocks request, List<LedgerBlock> blocks) implements Response {}

  /** The newest head, with the ledger's signature on its {@link Freshness}. */
  @Variant(3)
  public record FreshHead(Hash nonce, LedgerHead head, Signature signature) implements Response {}

  @Variant(4)
  public record ClaimResults(long requestId, List<ClaimResult> results) implements Response {}

  @Variant(5)
  public record Exits(FetchExits request, ExitPage page) implements Response {}

  @Variant(6)
  public record Cursors(FetchCursors request, CursorView cursors) implements Response {}

  /** The blocks of the request with {@code nonce} are synced. */
  @Variant(7)
  public record ZoneBlocksStored(Hash nonce) implements Response {}

  @Variant(8)
  public record ZoneBlocks(FetchZoneBlocks request, List<ZoneBlock> blocks) implements Response {}

  /**
   * For each channel, the height from which a receipt can raise its payout, and the state after
   * which a debit can lower it.
   */
  @Variant(9)
  public record ReceiptHeights(long requestId, List<Long> heights, List<Long> openedSequences)
      implements Response {}

  @Variant(10)
  public record Deliveries(long requestId, List<Boolean> delivered) implements Response {}

  /** The sender is the copy that leads. It answers each subscription, and starts each term. */
  @Variant(11)
  public record Leading() implements Response {}

  @Variant(20)
  public record HeaderConfirmed(CheckHeader request) implements Response {}

  /** States that {@code header} was the newest after the ledger had received {@code nonce}. */
  public record Freshness(Hash nonce, LedgerHeader header) {}

  private LedgerTopics() {}
}
