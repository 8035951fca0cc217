package io.nereid.protocol.codec;

/**
 * Input in a format version that a later release wrote. The owner of a stored file must refuse to
 * start, and never discard or repair the file as corrupt.
 */
public final class NewerVersionException extends MalformedException {
  private static final long serialVersionUID = 1;

  public NewerVersionException(String message) {
    super(message);
  }

  @Override
  public NewerVersionException withField(String name) {
    return new NewerVersionException(name + ": " + getMessage());
  }
}
