package io.nereid.protocol.api;

/** Carries an {@link ApiError} to or from the HTTP layer. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient ApiError error;

  public ApiException(ApiError error) {
    // No stack trace: under overload these are thrown for most requests.
    super(error.message(), null, false, false);
    this.error = error;
  }

  public ApiException(ErrorCode code, String message) {
    this(ApiError.of(code, message));
  }

  public ApiError getError() {
    return error;
  }
}
