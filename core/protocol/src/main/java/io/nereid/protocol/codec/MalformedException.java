package io.nereid.protocol.codec;

/** Input that is not a canonical encoding, or that has a field outside its range. */
public sealed class MalformedException extends IllegalArgumentException
    permits NewerVersionException {
  private static final long serialVersionUID = 1;

  public MalformedException(String message) {
    super(message);
  }

  /** Returns this failure, attributed to the record component {@code name}. */
  public MalformedException withField(String name) {
    return new MalformedException(name + ": " + getMessage());
  }
}
