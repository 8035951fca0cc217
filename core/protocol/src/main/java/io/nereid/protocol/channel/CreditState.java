package io.nereid.protocol.channel;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;

/**
 * One element of a channel's credit chain.
 *
 * @param sourceId the id of the transfer, the deposit or the reclaimed transfer
 */
public record CreditState(Address channel, Hash sourceId, long amount, CreditOpening opening) {
  public CreditState {
    Ranges.requirePositive("amount", amount);
  }

  /** Returns the {@code priorCreditHash} of a channel's first credit. */
  public static Hash computeInitialHash(Hash networkId, Address channel) {
    return Domain.INITIAL_CREDIT_STATE.hash(new ChannelId(networkId, channel));
  }

  public Hash computeHash() {
    return Domain.CREDIT_STATE.hash(this);
  }
}
