package io.nereid.zone.leader;

import io.nereid.peer.api.PaymentTrace;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import java.lang.classfile.Label;
import org.jspecify.annotations.Nullable;

/** The replies that a leader owes, so that all of them fail when it stops leading. */
final class OpenReplies {
  /** A reply that stays in an intrusive list until it is complete. */
  static class Tracked<T> implements Reply<T> {
    private final OpenReplies owner;
    private final Reply<T> target;
    private @Nullable Tracked<?> previous;
    private @Nullable Tracked<?> next;
    private boolean open = true;

    @SuppressWarnings("this-escape") // Only the links are used before construction ends.
    Tracked(OpenReplies owner, Reply<T> target) {
      this.owner = owner;
      this.target = target;
      next = owner.newest;
      if (next != null) {
        next.previous = this;
      }
      owner.newest = this;
      owner.size++;
    }

    @Override
    public void addLabel(Label label) {
      target.addLabel(label);
    }

    @Override
    public void setTrace(PaymentTrace trace) {
      target.setTrace(trace);
    }

    @Override
    public void succeed(T value) {
      if (close()) {
        onCompleted(value);
        target.succeed(value);
      }
    }

    @Override
    public void fail(ApiError error) {
      if (close()) {
        onCompleted(null);
        target.fail(error);
      }
    }

    /**
     * Runs once, before the target learns of the completion. {@code value} is null for a failure.
     */
    void onCompleted(@Nullable T value) {}

    boolean isOpen() {
      return open;
    }

    private boolean close() {
      if (!open) {
        return false;
      }
      open = false;
      if (next != null) {
        next.previous = previous;
      }
      if (previous != null) {
        previous.next = next;
      } else {
        owner.newest = next;
      }
      previous = null;
      next = null;
      owner.size--;
      return true;
    }
  }

  private @Nullable Tracked<?> newest;
  private int size;

  <T> Reply<T> track(Reply<T> target) {
    return new Tracked<>(this, target);
  }

  int size() {
    return size;
  }

  void failAll(ApiError error) {
    while (newest != null) {
      newest.fail(error);
    }
  }
}
