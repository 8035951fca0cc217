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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Posts a channel's credits to a merchant's endpoint: at least once, each until the endpoint
 * answers 2xx, and in order unless the endpoint allows concurrency. Owned by the event loop.
 */
public final class WebhookForwarder {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);

  /**
   * It doubles with each failure of an event, so that a slow handler cannot block the later ones.
   */
  private static final Duration INITIAL_DELIVERY_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_TIMEOUT_DOUBLINGS = 4;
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
  private final Consumer<List<CreditRecord>> creditStore;
  private final Listener listener;
  private Predicate<CreditRecord> isLate = _ -> false;

  /**
   * @param http reaches {@code endpoint}
   * @param creditStore blocks, off the event loop, until the credits are durable
   */
  public WebhookForwarder(
      NetworkClient network,
      ReadCredentials credentials,
      HttpClient http,
      WebhookEndpoint endpoint,
      Consumer<List<CreditRecord>> creditStore,
      Listener listener) {
    this.creditStore = creditStore;
    this.loop = network.getLoop();
    this.http = http;
    this.reader = network.createReader(credentials);
    this.amounts = new Amounts(network.getGenesis().currency());
    this.endpoint = endpoint;
    this.listener = listener;
  }

  /** Marks the events of the credits that {@code isLate} accepts. It runs on the event loop. */
  public WebhookForwarder markLateCredits(Predicate<CreditRecord> isLate) {
    this.isLate = isLate;
    return this;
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
    private final Deque<CreditRecord> unsent = new ArrayDeque<>();
    private final SequencedSet<Long> inFlightSequences = new LinkedHashSet<>();
    private final CompletableFuture<Void> result = new CompletableFuture<>();

    /** The cursor: the first credit that the endpoint has not accepted. */
    private long nextSequence;

    private long nextUnsentSequence;
    private boolean polling;
    private boolean savingCursor;

    Run(long fromSequence, long toSequence, @Nullable AtomicFile cursorFile) {
      this.feed = reader.openFeed(Chain.CREDITS, fromSequence);
      this.nextSequence = fromSequence;
      this.nextUnsentSequence = fromSequence;
      this.toSequence = toSequence;
      this.cursorFile = cursorFile;
    }

    CompletableFuture<Void> start() {
      Futures.observe(loop, result, _ -> feed.close(), _ -> feed.close());
      forwardCredits();
      return result;
    }

    private void forwardCredits() {
      if (nextSequence > toSequence || result.isDone()) {
        result.complete(null);
        return;
      }
      // The window starts at the cursor, which bounds what a failing event lets others overtake.
      while (!unsent.isEmpty()
          && unsent.getFirst().getCreditSequence() - nextSequence < endpoint.concurrency()) {
        CreditRecord credit = unsent.removeFirst();
        WebhookEvent event = WebhookEvent.fromCredit(credit, amounts, isLate.test(credit));
        inFlightSequences.add(event.data().sequence());
        nextUnsentSequence++;
        deliverEvent(event, 0);
      }
      if (!polling
          && unsent.size() < ChannelReader.MAX_PAGE_SIZE
          && feed.getNextSequence() <= toSequence) {
        pollCredits();
      }
    }

    private void pollCredits() {
      polling = true;
      Futures.observe(
          loop,
          feed.poll(POLL_TIMEOUT),
          this::storeCredits,
          failure -> {
            if (Futures.hasCode(failure, ErrorCode.UNAVAILABLE)) {
              listener.onRetry(Futures.describeFailure(failure));
              finishPoll(List.of());
            } else {
              result.completeExceptionally(failure);
            }
          });
    }

    /** Store, then send: the merchant can exit with every credit that it has been told of. */
    private void storeCredits(List<CreditRecord> credits) {
      if (credits.isEmpty()) {
        finishPoll(credits);
      } else {
        loop.runBlocking(() -> creditStore.accept(credits), () -> finishPoll(credits));
      }
    }

    private void finishPoll(List<CreditRecord> credits) {
      polling = false;
      credits.stream()
          .filter(credit -> credit.getCreditSequence() <= toSequence)
          .forEach(unsent::add);
      forwardCredits();
    }

    private void deliverEvent(WebhookEvent event, int failureCount) {
      if (result.isDone()) {
        return;
      }
      long sequence = event.data().sequence();
      Consumer<String> retry =
          failure -> {
            Duration delay = BACKOFF.computeDelay(failureCount + 1, 0, loop.getRandom());
            listener.onRetry(
                "credit %d: %s; retrying in %d ms".formatted(sequence, failure, delay.toMillis()));
            loop.schedule(delay, () -> deliverEvent(event, failureCount + 1));
          };
      http.fetch(
          endpoint.getBaseUrl(),
          endpoint.createRequest(event, loop.currentTimeMillis()),
          INITIAL_DELIVERY_TIMEOUT.multipliedBy(
              1L << Math.min(failureCount, MAX_TIMEOUT_DOUBLINGS)),
          response -> {
            if (response.status() / 100 != 2) {
              retry.accept("the endpoint answered " + response.status());
              return;
            }
            inFlightSequences.remove(sequence);
            nextSequence =
                inFlightSequences.isEmpty() ? nextUnsentSequence : inFlightSequences.getFirst();
            saveCursor();
            listener.onDelivered(event);
            forwardCredits();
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
