package io.nereid.watchtower.api;

import io.nereid.peer.api.Reply;
import io.nereid.peer.api.WatchtowerOperations;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Answers many requests with one read that starts after they arrive, so that its cost does not
 * depend on how many requests a client holds open. Owned by the event loop.
 */
final class SharedRead {
  private final EventLoop loop;
  private final Consumer<Reply<AuditProof>> read;

  /** The server's limit on connections bounds these. */
  private List<Reply<Bytes>> waiting = new ArrayList<>();

  private boolean isPaced;

  SharedRead(EventLoop loop, Consumer<Reply<AuditProof>> read) {
    this.loop = loop;
    this.read = read;
  }

  void addRequest(Reply<Bytes> reply) {
    waiting.add(reply);
    if (!isPaced) {
      startRead();
    }
  }

  private void startRead() {
    isPaced = !waiting.isEmpty();
    if (isPaced) {
      List<Reply<Bytes>> replies = waiting;
      waiting = new ArrayList<>();
      loop.schedule(WatchtowerLimits.MIN_SHARED_READ_INTERVAL, this::startRead);
      read.accept(createReply(loop, replies, () -> {}));
    }
  }

  /** Returns a reply that sends its JSON to all of {@code replies}, then runs {@code onSent}. */
  static Reply<AuditProof> createReply(
      EventLoop loop, List<Reply<Bytes>> replies, Runnable onSent) {
    return new Reply<>() {
      @Override
      public void succeed(AuditProof value) {
        loop.compute(
            () -> WatchtowerOperations.READ_AUDIT.encodeResult(value),
            body -> {
              replies.forEach(it -> it.succeed(body));
              onSent.run();
            });
      }

      @Override
      public void fail(ApiError error) {
        replies.forEach(it -> it.fail(error));
        onSent.run();
      }
    };
  }
}
