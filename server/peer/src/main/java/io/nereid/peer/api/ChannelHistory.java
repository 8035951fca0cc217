package io.nereid.peer.api;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.core.Address;
import java.util.OptionalLong;

/** A server's source of channel history. Every read must complete its reply. */
public interface ChannelHistory {
  /** Throws an {@link ApiException} unless this server can answer for {@code channel} now. */
  void requireServing(Address channel);

  /** Returns the time by which tokens expire, if this node knows better than its own clock. */
  default OptionalLong findTimeMillis() {
    return OptionalLong.empty();
  }

  /** Returns the source for a reader who accepts stale data. It labels what may be stale. */
  default ChannelHistory allowStaleReads() {
    return this;
  }

  /** Replies whether the owner has revoked the delegate, as of this server's earlier answers. */
  void readRevocation(Revocation.Terms terms, Reply<Boolean> reply);

  void readStates(PageQuery query, Reply<StatePage> reply);

  void readCredits(PageQuery query, Reply<CreditPage> reply);

  void readEvidence(Address channel, Reply<ChannelEvidence> reply);
}
