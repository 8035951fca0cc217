package io.nereid.client.submit;

import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.FrameReader;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.RetryAfter;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.BatchFormat.IndexedOutcome;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One HTTP request, and the verification of its outcomes. Owned by the event loop. */
final class Exchange implements HttpClient.Listener {
  /** Hears about each transfer of the request exactly once. */
  interface Owner {
    void onOutcome(Exchange exchange, QueuedTransfer transfer, Outcome outcome);

    /** Reports that this request gave {@code transfer} no valid outcome. */
    void onUnanswered(QueuedTransfer transfer);

    /** Follows the last call for a transfer. {@code failure} is null after a valid response. */
    void onClose(Exchange exchange, @Nullable String failure);
  }

  /** What all the exchanges with one zone share. */
  record Context(
      NetworkClient network,
      int zone,
      WireFormat format,
      SubmitterObserver observer,
      GatewayMonitor gateways,
      Owner owner) {}

  /** A decoded frame. {@code valid} is whether the keys known at that time verified it. */
  private record CheckedOutcome(int index, Outcome outcome, boolean valid) {}

  private record CheckedFrames(List<CheckedOutcome> outcomes, @Nullable String decodingError) {}

  /** A zone answers within about 2 s, if only with "pending". */
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  private static final int MAX_BUFFERED_BYTES = 1 << 20;

  /** Verifying this many outcomes costs less than the two thread wake-ups of a worker. */
  private static final int MAX_INLINE_FRAMES = 2;

  final String url;
  final List<QueuedTransfer> transfers;
  private final Context context;
  private final EventLoop loop;
  private final BitSet answered = new BitSet();
  private final FrameReader frames =
      new FrameReader(FrameReader.Framing.LENGTH_PREFIX, this::verifyFrames);
  private @Nullable ByteArrayOutputStream bufferedBody;
  private Cancellable call = () -> {};
  private long sendTime;
  private long lastActivityTime;
  private int status;
  private int headerDelayMillis;
  private int runningChecks;
  private boolean ended;
  private boolean closed;
  private boolean isCancelled;
  private @Nullable String failure;

  Exchange(Context context, String url, List<QueuedTransfer> transfers) {
    this.context = context;
    this.loop = context.network().getLoop();
    this.url = url;
    this.transfers = transfers;
  }

  void send(HttpClient http) {
    List<Submission> submissions = transfers.stream().map(item -> item.submission).toList();
    context.observer().onRequest(url, submissions);
    for (QueuedTransfer transfer : transfers) {
      transfer.requestCount++;
      transfer.exchange = this;
    }
    sendTime = loop.nanoTime();
    lastActivityTime = sendTime;
    HttpRequest request = context.format().createRequest(submissions);
    boolean hasOtherGateway = context.network().getTopology().listGateways().size() > 1;
    call = http.send(url, hasOtherGateway ? request.withProgressReports() : request, TIMEOUT, this);
  }

  /** Returns how long the server has sent no part of a body that is still expected. */
  long getSilenceNanos() {
    return ended ? 0 : loop.nanoTime() - lastActivityTime;
  }

  /** Returns the response's {@code Retry-After}, or 0. */
  int getHeaderDelayMillis() {
    return headerDelayMillis;
  }

  /** Closes the connection. Outcomes that have arrived are still delivered. */
  void abort(String reason) {
    call.cancel();
    context.observer().onRequestFailure(url, reason);
    end(reason);
  }

  /** Keeps a request that still waits for a connection from leaving after its callers gave up. */
  void cancelIfUnused() {
    if (status == 0 && !ended && transfers.stream().allMatch(QueuedTransfer::isFinished)) {
      call.cancel();
      isCancelled = true;
      end(null);
    }
  }

  @Override
  public void onProgress() {
    context.gateways().recordInput(url, loop.nanoTime() - sendTime);
  }

  @Override
  public void onUnsent() {
    transfers.forEach(transfer -> transfer.requestCount--);
  }

  @Override
  public void onHeaders(int status, Map<String, String> headers) {
    this.status = status;
    headerDelayMillis = RetryAfter.parseMillis(headers);
    if (status != 200 || context.format() == WireFormat.JSON) {
      bufferedBody = new ByteArrayOutputStream();
    }
  }

  @Override
  public void onData(byte[] data) {
    context.gateways().recordInput(url, loop.nanoTime() - sendTime);
    lastActivityTime = loop.nanoTime();
    try {
      if (bufferedBody == null) {
        frames.accept(data);
      } else {
        Ranges.require(
            "response size", (long) bufferedBody.size() + data.length, 0, MAX_BUFFERED_BYTES);
        bufferedBody.writeBytes(data);
      }
    } catch (MalformedException e) {
      rejectResponse(Futures.describeFailure(e));
    }
  }

  @Override
  public void onEnd() {
    try {
      if (bufferedBody == null) {
        frames.finish();
      } else if (status == 200) {
        verifyFrames(List.of(bufferedBody.toByteArray()));
      } else {
        Outcome error = new Outcome.Failed(Json.decode(bufferedBody.toByteArray(), ApiError.class));
        IntStream.range(0, transfers.size()).forEach(index -> deliver(index, error));
      }
      end(null);
    } catch (MalformedException e) {
      rejectResponse("status " + status + ": " + e.getMessage());
    }
  }

  @Override
  public void onFailure(IOException cause) {
    abort(Futures.describeFailure(cause));
  }

  private void verifyFrames(List<byte[]> encoded) {
    EvidenceVerifier verifier = context.network().getVerifier().getCurrent();
    runningChecks++;
    if (encoded.size() <= MAX_INLINE_FRAMES) {
      CheckedFrames checked = checkFrames(encoded, verifier);
      loop.execute(() -> acceptFrames(checked));
    } else {
      loop.compute(() -> checkFrames(encoded, verifier), this::acceptFrames);
    }
  }

  /** May run on a worker thread, so it reads only immutable fields. */
  private CheckedFrames checkFrames(List<byte[]> encoded, EvidenceVerifier verifier) {
    List<CheckedOutcome> outcomes = new ArrayList<>(encoded.size());
    try {
      for (byte[] frame : encoded) {
        IndexedOutcome item = context.format().decodeOutcome(frame);
        Ranges.require("index", item.index(), 0, transfers.size() - 1L);
        outcomes.add(new CheckedOutcome(item.index(), item.outcome(), isValid(item, verifier)));
      }
      return new CheckedFrames(outcomes, null);
    } catch (MalformedException e) {
      return new CheckedFrames(outcomes, Futures.describeFailure(e));
    }
  }

  private boolean isValid(IndexedOutcome item, EvidenceVerifier verifier) {
    try {
      item.outcome().verify(transfers.get(item.index()).submission.transfer(), verifier);
      return true;
    } catch (VerificationException | MalformedException e) {
      return false;
    }
  }

  private void acceptFrames(CheckedFrames checked) {
    for (CheckedOutcome item : checked.outcomes()) {
      if (item.valid()) {
        deliver(item.index(), item.outcome());
      } else {
        verifyWithFreshKeys(item.index(), item.outcome());
      }
    }
    if (checked.decodingError() != null) {
      rejectResponse(checked.decodingError());
    }
    finishCheck();
  }

  /** A zone may have a key generation that this client has not read from the ledger yet. */
  private void verifyWithFreshKeys(int index, Outcome outcome) {
    Submission submission = transfers.get(index).submission;
    runningChecks++;
    Futures.observe(
        loop,
        context
            .network()
            .getVerifier()
            .verify(
                context.zone(),
                outcome,
                (keys, item) -> item.verify(submission.transfer(), keys),
                Deadline.after(loop, TIMEOUT)),
        unused -> {
          deliver(index, outcome);
          finishCheck();
        },
        cause -> {
          failure = Futures.describeFailure(cause);
          context.observer().onInvalidOutcome(url, submission, outcome, failure);
          finishCheck();
        });
  }

  private void deliver(int index, Outcome outcome) {
    QueuedTransfer transfer = transfers.get(index);
    context.observer().onOutcome(url, transfer.submission, outcome);
    if (!answered.get(index)) {
      answered.set(index);
      context.owner().onOutcome(this, transfer, outcome);
    }
  }

  private void rejectResponse(String reason) {
    call.cancel();
    context.observer().onMalformedResponse(url, reason);
    end(reason);
  }

  private void finishCheck() {
    runningChecks--;
    closeIfComplete();
  }

  private void end(@Nullable String reason) {
    ended = true;
    if (reason != null) {
      failure = reason;
    }
    closeIfComplete();
  }

  private void closeIfComplete() {
    if (closed || !ended || runningChecks > 0) {
      return;
    }
    closed = true;
    for (QueuedTransfer transfer : transfers) {
      if (transfer.exchange == this) {
        transfer.exchange = null;
      }
    }
    for (int i = answered.nextClearBit(0); i < transfers.size(); i = answered.nextClearBit(i + 1)) {
      failure = Objects.requireNonNullElse(failure, "the response has no outcome for index " + i);
      context.owner().onUnanswered(transfers.get(i));
    }
    context.owner().onClose(this, isCancelled ? null : failure);
  }
}
