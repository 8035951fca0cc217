package io.nereid.merchant;

/** The refusal of a request, which has changed nothing. */
public final class RequestException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The error codes of the API. */
  public enum Code {
    MALFORMED(400),
    UNAUTHORIZED(401),
    FORBIDDEN(403),
    DAILY_LIMIT_EXCEEDED(403),
    NOT_FOUND(404),
    CONFLICT(409),
    OVERLOADED(429),
    UNAVAILABLE(503);

    private final int httpStatus;

    Code(int httpStatus) {
      this.httpStatus = httpStatus;
    }

    public int getHttpStatus() {
      return httpStatus;
    }
  }

  private final Code code;

  public RequestException(Code code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public static RequestException ofMissing(String type, Object id) {
    return new RequestException(Code.NOT_FOUND, "there is no " + type + " '" + id + "'");
  }

  public Code getCode() {
    return code;
  }
}
