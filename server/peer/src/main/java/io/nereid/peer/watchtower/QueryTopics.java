package io.nereid.peer.watchtower;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.runtime.net.Topic;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests to watchtowers, each with one response. */
public final class QueryTopics {
  /** A gateway may ask only for an {@link OwnerPage}. */
  public static final Topic<Request> REQUESTS = Topic.ofGateways(33, Request.class);

  public static final Topic<Response> RESPONSES = Topic.of(34, Response.class);

  public static final Codec<StatePage> STATE_PAGE = Codec.of(StatePage.class);
  public static final Codec<CreditPage> CREDIT_PAGE = Codec.of(CreditPage.class);
  public static final Codec<List<DebitSegment>> DEBIT_SEGMENTS =
      Codec.of(DebitSegment.class).toListCodec();
  public static final Codec<List<CreditSegment>> CREDIT_SEGMENTS =
      Codec.of(CreditSegment.class).toListCodec();
  public static final Codec<List<Bytes>> ENCODED_BLOCKS = Bytes.CUSTOM_CODEC.toListCodec();
  public static final Codec<List<SnapshotId>> SNAPSHOT_IDS =
      Codec.of(SnapshotId.class).toListCodec();
  public static final Codec<Integer> CHUNK_INDEX = Codec.of(Integer.class);
  public static final Codec<Boolean> IS_REVOKED = Codec.of(Boolean.class);
  public static final Codec<WitnessHead> WITNESS_HEAD = Codec.of(WitnessHead.class);

  public static final Codec<LinkCredits> LINK_CREDITS = Codec.of(LinkCredits.class);
  public static final Codec<RevocationPage> REVOCATION_PAGE = Codec.of(RevocationPage.class);

  /** The receiver gives no answer unless it can start the read within {@code timeoutMillis}. */
  public record Request(
      long requestId, int zone, Query query, ReadPriority priority, int timeoutMillis) {}

  /** {@code body} is absent if the watchtower cannot answer now. */
  public record Response(long requestId, @Nullable Bytes body) {}

  /** Identifies one upload, since two replicas may serialize one state differently. */
  public record SnapshotId(long height, long uploadId, int chunkCount) {
    public static final int MAX_CHUNK_COUNT = 16_384;

    public SnapshotId {
      Ranges.require("chunk_count", chunkCount, 1, MAX_CHUNK_COUNT);
    }
  }

  /** A question about one zone. Each member names the codec of its answer. */
  public sealed interface Query {}

  /** {@link #STATE_PAGE}. */
  @Variant(1)
  public record States(PageQuery page, long minHeight) implements Query {}

  /** {@link #CREDIT_PAGE}. */
  @Variant(2)
  public record Credits(PageQuery page, long minHeight) implements Query {}

  /**
   * {@link #STATE_PAGE} or {@link #CREDIT_PAGE} of the token's channel, as of {@code headSequence}.
   * The answer has no bytes if the token is invalid or revoked, or the page is not indexed yet.
   */
  @Variant(36)
  public record OwnerPage(
      ReadAuthorization token,
      ChainName chain,
      long from,
      int limit,
      long headSequence,
      long minHeight)
      implements Query {
    public OwnerPage {
      Ranges.require("head_sequence", headSequence, 1, StatePage.MAX_SEQUENCE);
      Ranges.require("from", from, 1, headSequence);
      Ranges.require("limit", limit, 1, PageQuery.MAX_LIMIT);
    }
  }

  /** {@link #DEBIT_SEGMENTS}. */
  @Variant(3)
  public record DebitSegments(int peerZone, long fromLinkSequence) implements Query {}

  /** {@link #CREDIT_SEGMENTS}. */
  @Variant(4)
  public record CreditSegments(int peerZone, long fromLinkSequence) implements Query {}

  /** {@link #ENCODED_BLOCKS}, each a payload of {@link ReleaseTopics#BLOCKS}. */
  @Variant(5)
  public record Blocks(long fromHeight) implements Query {}

  /** {@link #SNAPSHOT_IDS}: the complete snapshot, unless it is above {@code maxHeight}. */
  @Variant(6)
  public record FindSnapshot(long maxHeight) implements Query {}

  /** {@link Bytes#CUSTOM_CODEC}. */
  @Variant(7)
  public record GetChunk(SnapshotId snapshot, int index) implements Query {}

  /** {@link #CHUNK_INDEX}: the chunk to send next, or the chunk count if none is needed. */
  @Variant(8)
  public record PutChunk(SnapshotId snapshot, int index, Bytes chunk) implements Query {}

  /**
   * {@link #WITNESS_HEAD}: the last stored block, released or not. A watchtower gives no answer
   * until it has recovered, since it may lack blocks that it acknowledged, nor until it has seen
   * {@code generation}, since it may hold blocks that the cut made void. Before a seal, it answers
   * a peer only once a leader has confirmed its recovery.
   */
  @Variant(9)
  public record RecoveredHead(int generation) implements Query {}

  /** {@link #LINK_CREDITS}, for ascending positions on the link from {@code peerZone}. */
  @Variant(20)
  public record Countersignatures(int peerZone, List<Long> linkSequences) implements Query {}

  /** {@link #IS_REVOKED}. */
  @Variant(33)
  public record FindRevocation(Revocation.Terms terms, long minHeight) implements Query {}

  /** {@link #IS_REVOKED}, once {@code revocation}, of a sealed zone, is durable. */
  @Variant(34)
  public record StoreRevocation(Revocation revocation) implements Query {}

  /**
   * {@link #REVOCATION_PAGE}: the revocations after a zone's seal, from {@code fromPosition} of the
   * watchtower's log on, or from its start if {@code processId} is not its current one.
   */
  @Variant(35)
  public record ListRevocations(long processId, long fromPosition) implements Query {}

  /** Answers {@link ListRevocations}, and holds the query for the later ones. */
  public record RevocationPage(List<StoredRevocation> revocations, ListRevocations nextQuery) {}

  /**
   * A revocation after a seal. If it exceeded the channel's limit, it {@code revokesAll} delegates
   * except the owner's own key, so that no later one needs storage.
   */
  public record StoredRevocation(Revocation revocation, boolean revokesAll) {}

  /**
   * Answers {@link Countersignatures}.
   *
   * @param credits those of a prefix of the requested positions
   * @param isComplete none of the other positions had been released when the query was sent
   */
  public record LinkCredits(List<LinkCredit> credits, boolean isComplete) {}

  /** The transfer that the recipient's zone credited at one link position. */
  public record LinkCredit(Hash transferId, Countersignature countersignature) {}

  private QueryTopics() {}
}
