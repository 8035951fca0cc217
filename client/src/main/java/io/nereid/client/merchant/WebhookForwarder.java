package io.nereid.client.merchant;

import io.nereid.client.Amounts;
import io.nereid.client.rpc.Backoff;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChainFeed;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.http.HttpClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Posts a channel's credits to a merchant's endpoint: in order, at least once, and each until the
 * endpoint answers 2xx. Owned by the event loop.
 */
public final class WebhookForwarder {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(15);
  private static final Backoff BACKOFF = new Backoff(500, 30_000);
  private static final Codec<Long> CURSOR_CODEC = Codec.of(Long.class).withVersion(1);

  /** Observes the deliveries, on the event loop. */
  public interface Listener {
    void onDelivered(WebhookEvent event);

    /** Reports a failure of the endpoint or of the zone, which is retried. */
    void onRetry(String failure);
  }

  private final EventLoop loop;
  private final HttpClient http;
  private final ChannelReader reader;
  private final Amounts amounts;
  private final WebhookEndpoint endpoint;
  private final Listener listener;

  /** {@code http} reaches {@code endpoint}. */
  public WebhookForwarder(
      NetworkClient network,
      ReadCredentials credentials,
      HttpClient http,
      WebhookEndpoint endpoint,
      Listener listener) {
    this.loop = network.getLoop();
    this.http = http;
    this.reader = network.createReader(credentials);
    this.amounts = new Amounts(network.getGenesis().currency());
    this.endpoint = endpoint;
    this.listener = listener;
  }

  /**
   * Forwards until the result is cancelled, from the cursor in {@code directory} or, if it is not
   * null, from {@code fromSequence}. After a crash, the last deliveries may be repeated.
   */
  public CompletableFuture<Void> run(Disk directory, @Nullable Long fromSequence) {
    AtomicFile cursorFile = new AtomicFile(directory, "cursor");
    long from =
        fromSequence != null
            ? fromSequence
            : cursorFile.read().map(CURSOR_CODEC::decode).orElse(1L);
    Run run = new Run(from, Long.MAX_VALUE, cursorFile);
    run.saveCursor();
    return run.start();
  }

  /** Forwards the credits {@code fromSequence} to {@code toSequence} again, without a cursor. */
  public CompletableFuture<Void> replay(long fromSequence, long toSequence) {
    Ranges.require("the last sequence", toSequence, fromSequence, Long.MAX_VALUE);
    return new Run(fromSequence, toSequence, null).start();
  }

  private final class Run {
    private final ChainFeed<CreditRecord> feed;
    private final long toSequence;
    private final @Nullable AtomicFile cursorFile;
    private final Deque<CreditRecord> undelivered = new ArrayDeque<>();
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private long nextSequence;
    private boolean savingCursor;

    Run(long fromSequence, long toSequence, @Nullable AtomicFile cursorFile) {
      this.feed = reader.openFeed(Chain.CREDITS, fromSequence);
      this.nextSequence = fromSequence;
      this.toSequence = toSequence;
      this.cursorFile = cursorFile;
    }

    CompletableFuture<Void> start() {
      Futures.observe(loop, result, _ -> feed.close(), _ -> feed.close());
      forwardNext(0);
      return result;
    }

    private void forwardNext(int failureCount) {
      if (nextSequence > toSequence || result.isDone()) {
        result.complete(null);
      } else if (undelivered.isEmpty()) {
        pollCredits();
      } else {
        deliverEvent(WebhookEvent.fromCredit(undelivered.getFirst(), amounts), failureCount);
      }
    }

    private void pollCredits() {
      Futures.observe(
          loop,
          feed.poll(POLL_TIMEOUT),
          credits -> {
            undelivered.addAll(credits);
            forwardNext(0);
          },
          failure -> {
            if (Futures.hasCode(failure, ErrorCode.UNAVAILABLE)) {
              listener.onRetry(Futures.describeFailure(failure));
              forwardNext(0);
            } else {
              result.completeExceptionally(failure);
            }
          });
    }

    private void deliverEvent(WebhookEvent event, int failureCount) {
      Consumer<String> retry =
          failure -> {
            Duration delay = BACKOFF.computeDelay(failureCount + 1, 0, loop.getRandom());
            listener.onRetry(
                "credit %d: %s; retrying in %d ms"
                    .formatted(nextSequence, failure, delay.toMillis()));
            loop.schedule(delay, () -> forwardNext(failureCount + 1));
          };
      http.fetch(
          endpoint.getBaseUrl(),
          endpoint.createRequest(event, loop.currentTimeMillis()),
          DELIVERY_TIMEOUT,
          response -> {
            if (response.status() / 100 != 2) {
              retry.accept("the endpoint answered " + response.status());
              return;
            }
            undelivered.removeFirst();
            nextSequence++;
            saveCursor();
            listener.onDelivered(event);
            forwardNext(0);
          },
          failure -> retry.accept(Futures.describeFailure(failure)));
    }

    /** Deliveries do not wait for the disk: a cursor that lags only repeats them. */
    private void saveCursor() {
      AtomicFile file = cursorFile;
      if (file == null || savingCursor) {
        return;
      }
      savingCursor = true;
      long saved = nextSequence;
      loop.runBlocking(
          () -> file.write(CURSOR_CODEC.encode(saved)),
          () -> {
            savingCursor = false;
            if (saved != nextSequence) {
              saveCursor();
            }
          });
    }
  }
}
