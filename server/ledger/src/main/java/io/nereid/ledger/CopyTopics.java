package io.nereid.ledger;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Variant;
import io.nereid.runtime.net.Topic;
import java.util.List;

/** What the ledger's copies send each other, beside their replicated log. */
final class CopyTopics {
  static final Topic<FetchRecords> FETCHES = Topic.of(200, FetchRecords.class);
  static final Topic<Records> RECORDS = Topic.of(201, Records.class);
  static final Topic<Forwarding> FORWARDING = Topic.of(202, Forwarding.class);

  /** A copy's relation to the replicated log. */
  enum Membership {
    /** It runs without copies, and makes blocks alone. */
    SINGLE,
    /** It makes no blocks, and may lack some. */
    STARTING,
    /** It holds every block that precedes the log. */
    JOINED
  }

  record FetchRecords(long nonce, Position from) {}

  /**
   * Durable records that follow the position of {@code request}.
   *
   * @param isComplete true if the sender had no others when it received {@code request}
   */
  record Records(
      FetchRecords request,
      Membership membership,
      List<TransferStore.Entry> transfers,
      List<ZoneBlockStore.StoredBlock> zoneBlocks,
      List<BlockStore.StoredBlock> blocks,
      boolean isComplete) {}

  /** A client's call on its way to the leader, or its answer. */
  sealed interface Forwarding {}

  @Variant(1)
  record Call(long id, int operationId, Bytes arguments) implements Forwarding {}

  @Variant(2)
  record Result(long id, Bytes value) implements Forwarding {}

  @Variant(3)
  record Failure(long id, ApiError error) implements Forwarding {}

  private CopyTopics() {}
}
