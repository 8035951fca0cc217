package io.nereid.peer.gateway;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.Operation;
import io.nereid.peer.api.PaymentTrace;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Variant;
import io.nereid.runtime.http.EdgeLoad;
import io.nereid.runtime.net.Topic;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages between a gateway and any other node: calls of {@link Operation}s, and at a group's
 * leader the gateway's subscriptions. Each {@link Outbox} sends a peer's items in one frame.
 *
 * <p>Both sides number the updates and notices of a session. If one is lost, or the leader changes,
 * the gateway starts a new session with all its subscriptions.
 */
public final class GatewayTopics {
  public static final Topic<Requests> REQUESTS = Topic.ofGateways(120, Requests.class);
  public static final Topic<Responses> RESPONSES = Topic.of(121, Responses.class);

  /** A gateway sends each replica an update, and a leader each gateway a notice, this often. */
  public static final Duration HEARTBEAT_PERIOD = Duration.ofSeconds(1);

  public record Requests(List<Request> items) {}

  public record Responses(List<Response> items) {}

  /** What a gateway sends. */
  public sealed interface Request {}

  /** What a gateway receives. */
  public sealed interface Response {}

  /**
   * Runs an operation of {@code zone}'s service. {@code zone} is 0 unless the node is a replica.
   */
  @Variant(1)
  public record Call(long id, int zone, int operationId, Bytes arguments) implements Request {}

  /** The update with {@code index} 0 replaces the gateway's earlier session. */
  @Variant(2)
  public record Update(long session, long index, List<Subscription> added, List<Long> removedIds)
      implements Request {
    /** Asks for notices, and changes no session. */
    public static final Update GREETING = new Update(0, 0, List.of(), List.of());
  }

  /** Asks for a {@link PeerLoad}. */
  @Variant(3)
  public record LoadReport(EdgeLoad load) implements Request {}

  /** The encoded result of the call {@code id}. */
  @Variant(1)
  public record Result(long id, List<Reply.Label> labels, @Nullable PaymentTrace trace, Bytes value)
      implements Response {}

  /** The error of the call {@code id}. It is encoded, since a newer node can have more codes. */
  @Variant(2)
  public record Failure(long id, Bytes error) implements Response {}

  /**
   * One of the {@code count} pieces of a result that exceeds one message.
   *
   * @param execution tells apart the results of two copies of one call
   */
  @Variant(3)
  public record Part(long id, long execution, int index, int count, Bytes value)
      implements Response {}

  /**
   * What a group's leader tells one gateway.
   *
   * @param term a random id of the sender's term as leader
   * @param session 0 if the gateway has none
   * @param updateCount the session's updates that the leader has applied
   * @param zones those of the group's zones that the sender leads
   */
  @Variant(4)
  public record Notice(
      long term,
      long session,
      long index,
      long updateCount,
      List<ZoneStatus> zones,
      List<Event> events)
      implements Response {}

  /** The load of the other gateways that have lately reported to the sender. */
  @Variant(5)
  public record PeerLoad(EdgeLoad median) implements Response {}

  /** {@code isConfirmed} if a linearizable read of {@code zone} has lately succeeded. */
  public record ZoneStatus(int zone, boolean isConfirmed) {}

  /**
   * One stream.
   *
   * @param nextSequence the leader reports the chain's head if it is at least this
   */
  public record Subscription(
      long id, ReadAuthorization token, ChainName chain, long nextSequence) {}

  /** News for the subscription {@code id}. */
  public sealed interface Event {
    long id();

    /**
     * The chain has reached {@code sequence}.
     *
     * @param credit that element as an encoded {@code CreditRecord}; null if it must be read
     */
    @Variant(1)
    record Advanced(long id, long sequence, @Nullable Bytes credit) implements Event {}

    @Variant(2)
    record Ended(long id, ApiError error) implements Event {}
  }

  private GatewayTopics() {}
}
