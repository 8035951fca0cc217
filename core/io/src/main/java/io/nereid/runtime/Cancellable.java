package io.nereid.runtime;

/** A timer or request. After {@link #cancel} returns, its callback does not run. */
public interface Cancellable {
  void cancel();
}
