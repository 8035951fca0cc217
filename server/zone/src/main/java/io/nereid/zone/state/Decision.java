package io.nereid.zone.state;

/** What the state machine did with a submission. */
public sealed interface Decision {
  /** Its debit or refusal is at {@code entryIndex} in the batch's last block. */
  record Recorded(int entryIndex) implements Decision {}

  /** It has no entry, and the zone has promised nothing. */
  enum Skipped implements Decision {
    /** The chain already has a state at its sequence: the same transfer, or a conflicting one. */
    SEQUENCE_TAKEN,
    UNKNOWN_CHANNEL,
    UNKNOWN_PRIOR_STATE,
    /** Its grant is not logged, or has ended. */
    GRANT_ABSENT,
    /** It is a member of a split, and the batch does not hold all members in order. */
    INCOMPLETE_SPLIT,
    /** It would be refused, but no more refusals can be remembered. */
    REFUSAL_TABLE_FULL
  }
}
