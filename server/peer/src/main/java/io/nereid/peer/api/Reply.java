package io.nereid.peer.api;

import io.nereid.protocol.api.ApiError;
import java.util.Map;
import java.util.function.Consumer;

/** The pending answer to a client. Only the first call has an effect. */
public interface Reply<T> {
  /** A qualification of an answer, which a response header reports. Append-only. */
  enum Label {
    /** Final transfers may be missing. */
    STALE("nereid-consistency", "stale"),
    /** A debit that is shown as pending may be final. */
    FINALITY_UNKNOWN("nereid-finality", "unknown");

    private final String headerName;
    private final String headerValue;

    Label(String headerName, String headerValue) {
      this.headerName = headerName;
      this.headerValue = headerValue;
    }

    public void addTo(Map<String, String> headers) {
      headers.put(headerName, headerValue);
    }
  }

  /** Qualifies the value that follows. A batch has its label in advance. */
  default void addLabel(Label label) {}

  /** Gives the stages of the submission whose outcome follows. */
  default void setTrace(PaymentTrace trace) {}

  /** Returns false if nobody waits for the answer any more, so that its work can be dropped. */
  default boolean isAwaited() {
    return true;
  }

  void succeed(T value);

  void fail(ApiError error);

  /** Returns a reply that passes a value to {@code next} and an error to this reply. */
  default <S> Reply<S> continueWith(Consumer<S> next) {
    Reply<T> outer = this;
    return new Reply<>() {
      @Override
      public void addLabel(Label label) {
        outer.addLabel(label);
      }

      @Override
      public boolean isAwaited() {
        return outer.isAwaited();
      }

      @Override
      public void setTrace(PaymentTrace trace) {
        outer.setTrace(trace);
      }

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
