package io.nereid.zone.replica;

import io.nereid.protocol.codec.Variant;
import io.nereid.runtime.net.Topic;

/** Between the replicas of the two groups of a move. */
sealed interface MoveMessage {
  Topic<MoveMessage> TOPIC = Topic.of(235, MoveMessage.class);

  int zone();

  /**
   * The target's leader repeats this until it has the handover.
   *
   * @param isReady its copy is nearly current, so the source should stop the zone
   */
  @Variant(1)
  record Request(int zone, long number, boolean isReady) implements MoveMessage {}

  @Variant(2)
  record Response(int zone, long number, MoveRecord.Handover handover) implements MoveMessage {}
}
