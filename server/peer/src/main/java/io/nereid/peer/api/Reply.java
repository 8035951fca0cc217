package io.nereid.peer.api;

import io.nereid.protocol.api.ApiError;
import java.util.function.Consumer;

/** The pending answer to a client. Only the first call has an effect. */
public interface Reply<T> {
  void succeed(T value);

  void fail(ApiError error);

  /** Returns a reply that passes a value to {@code next} and an error to this reply. */
  default <S> Reply<S> continueWith(Consumer<S> next) {
    Reply<T> outer = this;
    return new Reply<>() {
      @Override
      public void succeed(S value) {
        next.accept(value);
      }

      @Override
      public void fail(ApiError error) {
        outer.fail(error);
      }
    };
  }
}
