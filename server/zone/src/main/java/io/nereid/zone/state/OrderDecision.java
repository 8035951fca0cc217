package io.nereid.zone.state;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.block.Entry;

/** What the state machine did with a {@link GrantOrder}. */
public sealed interface OrderDecision {
  /** {@code entry} is in the batch's last block. */
  record Logged(Entry entry) implements OrderDecision {}

  /** It has no entry, and changed nothing. */
  record Rejected(ApiError error) implements OrderDecision {}
}
