package io.nereid.protocol.api;

import org.jspecify.annotations.Nullable;

/**
 * The body of every error response.
 *
 * @param outcomeKnown false if a copy of the request may have taken effect or still may
 * @param retryAfterMillis how long to wait before a retry; 0 if there is no hint
 * @param leaderUrl with {@code NOT_LEADER}, the leader if this replica knows it
 * @param zoneTime with {@code EXPIRY_TOO_FAR}, the zone's clock in Unix milliseconds
 */
public record ApiError(
    ErrorCode code,
    String message,
    boolean outcomeKnown,
    int retryAfterMillis,
    @Nullable String leaderUrl,
    @Nullable Long zoneTime) {
  public static ApiError of(ErrorCode code, String message) {
    return ofRetryable(code, message, 0);
  }

  /** The final rejection of an expiring order, or of one that was never signed. */
  public static ApiError ofFinalRejection(String message) {
    return new ApiError(ErrorCode.CLAIM_REJECTED, message, true, 0, null, null);
  }

  public static ApiError ofRetryable(ErrorCode code, String message, int retryAfterMillis) {
    return new ApiError(code, message, code.isOutcomeKnown(), retryAfterMillis, null, null);
  }
}
