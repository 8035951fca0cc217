package io.nereid.protocol.grant;

/**
 * What a payee may know of its grant, at a released block. The zone keeps nothing of an ended
 * grant, so the three figures of the period are 0 unless it is active.
 *
 * @param remainder what the period from {@code periodStart} still allows, which a hold reserves
 */
public record GrantStatus(
    State state, long periodStart, long spent, long remainder, long blockTime) {
  /** All but the first two are final. Append-only: the binary encoding uses the ordinal. */
  public enum State {
    /** The zone may still log it. */
    NOT_LOGGED,
    ACTIVE,
    /** Its {@code expires_at} has passed, whether or not it had ended before. */
    EXPIRED,
    /** Its channel has an exit. */
    EXITED,
    /** It was revoked, voided or fully captured, its device has ended, or it was never logged. */
    ENDED,
    /** Only an SDK reports it, since a sealed zone does not answer. */
    ZONE_SEALED
  }

  public static GrantStatus ofInactive(State state, long blockTime) {
    return new GrantStatus(state, 0, 0, 0, blockTime);
  }
}
