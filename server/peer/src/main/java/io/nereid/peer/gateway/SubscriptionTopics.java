package io.nereid.peer.gateway;

import io.nereid.peer.api.ChainName;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Variant;
import io.nereid.runtime.net.Topic;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's subscriptions at a zone's leader. Both sides number the messages of a session. If one
 * is lost, or the leader changes, the gateway starts a new session with all its subscriptions.
 */
public final class SubscriptionTopics {
  public static final Topic<Update> UPDATES = Topic.ofGateways(122, Update.class);
  public static final Topic<Notice> NOTICES = Topic.ofGateways(123, Notice.class);

  /**
   * A leader sends every gateway a notice at least this often, and at the start of its term. A
   * gateway with subscriptions sends an update as often, or the leader ends its session.
   */
  public static final Duration NOTICE_PERIOD = Duration.ofSeconds(1);

  /**
   * One stream.
   *
   * @param nextSequence the leader reports the chain's head if it is at least this
   */
  public record Subscription(
      long id, ReadAuthorization token, ChainName chain, long nextSequence) {}

  /** The update with {@code index} 0 replaces the gateway's earlier session. */
  public record Update(long session, long index, List<Subscription> added, List<Long> removedIds) {
    /** Asks for notices, and changes no session. */
    public static final Update GREETING = new Update(0, 0, List.of(), List.of());
  }

  /**
   * What a leader tells one gateway.
   *
   * @param term a random id of the sender's term as leader
   * @param session 0 if the gateway has none
   * @param updateCount the session's updates that the leader has applied
   * @param isConfirmed whether a linearizable read has lately succeeded
   */
  public record Notice(
      long term,
      long session,
      long index,
      long updateCount,
      boolean isConfirmed,
      List<Event> events) {}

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

  private SubscriptionTopics() {}
}
