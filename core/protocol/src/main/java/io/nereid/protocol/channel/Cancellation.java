package io.nereid.protocol.channel;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;

/**
 * An owner's order that the channel's transfers expire now, if they expire no later than the order
 * does. It has the form of a transfer whose debit total is 0, which no zone can ever sign.
 *
 * <p>The zone refuses it as expired. Every such refusal proves that no later block has a transfer
 * of that channel with the same or an earlier expiry.
 */
public final class Cancellation {
  private Cancellation() {}

  public static StateOpening createOpening(Hash salt) {
    return new StateOpening(Totals.ZERO, salt);
  }

  public static boolean isCancellation(StateOpening opening) {
    return opening.totals().debitTotal().signum() == 0;
  }

  /** Returns the id of the refusal whose expiry is that of the channel's latest cancellation. */
  public static Hash computeRefusalId(Address channel) {
    return Domain.CANCELLATION.hash(channel);
  }
}
