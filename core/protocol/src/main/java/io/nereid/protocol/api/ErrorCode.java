package io.nereid.protocol.api;

/** The stable error codes of the HTTP API. Append-only: the binary encoding uses the ordinal. */
public enum ErrorCode {
  MALFORMED(400, true),
  REQUEST_TOO_LARGE(413, true),
  WRONG_NETWORK(400, true),
  WRONG_ZONE(400, false),
  BAD_SIGNATURE(400, true),
  INVALID_RECIPIENT(400, true),
  EXPIRY_TOO_FAR(400, false),
  UNKNOWN_CHANNEL(404, false),
  UNKNOWN_PRIOR_STATE(409, false),
  UNAUTHORIZED(401, true),
  NOT_FOUND(404, false),
  NOT_LEADER(503, false),
  OVERLOADED(429, false),
  UNAVAILABLE(503, false),
  TRANSFER_REFUSED(409, true),
  /** An error with this code has a known outcome only for an expiring order. */
  CLAIM_REJECTED(422, false),
  /** The zone has not logged the transfer's grant, and still may. */
  UNKNOWN_GRANT(404, false),
  /** The grant was revoked, has expired or is used up, or another has its number. */
  GRANT_ENDED(410, true),
  /** Another transfer has the sequence. A grantee gets this in place of the winner. */
  SEQUENCE_TAKEN(409, true),
  /** A grant, its revocation or a policy order was not logged, and changed nothing. */
  ORDER_REJECTED(422, false),
  /** The network has not enabled the request's form. */
  NOT_ENABLED(403, false),
  /** The other transfers of a split did not arrive with this one, or do not match it. */
  INCOMPLETE_SPLIT(409, false);

  private final int httpStatus;
  private final boolean outcomeKnown;

  ErrorCode(int httpStatus, boolean outcomeKnown) {
    this.httpStatus = httpStatus;
    this.outcomeKnown = outcomeKnown;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  /** Returns true if this request, as sent, has no effect and can never have one. */
  public boolean isOutcomeKnown() {
    return outcomeKnown;
  }
}
