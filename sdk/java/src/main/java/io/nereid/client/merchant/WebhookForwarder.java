package io.nereid.client.merchant;

import io.nereid.client.Amounts;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChainFeed;
import io.nereid.client.rpc.ChainSearch;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.DeliveryReader;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.IncomingTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.http.HttpClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Posts a channel's credits to a merchant's endpoint, at least once. A credit that the endpoint
 * keeps rejecting becomes a dead letter: later ones pass it, and it is retried until it is accepted
 * or its file is deleted. Owned by the event loop.
 */
public final class WebhookForwarder {
  /** About 10 s of attempts, so that a short failure does not change the order of the events. */
  public static final int DEFAULT_MAX_REJECTIONS = 8;

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration DEAD_LETTER_INTERVAL = Duration.ofMinutes(1);
  private static final Codec<Long> CURSOR_CODEC = Codec.of(Long.class).withVersion(1);

  /** Observes the deliveries, on the event loop. */
  public interface Listener {
    void onDelivered(WebhookEvent event);

    /** Reports a failure of the endpoint or of the zone, which is retried. */
    void onRetry(String failure);
  }

  private final EventLoop loop;
  private final WebhookSender sender;
  private final ChannelReader reader;
  private final DeliveryReader deliveries;
  private final Amounts amounts;
  private final int maxInFlightCount;

  private final Consumer<List<CreditRecord>> creditStore;
  private final Listener listener;
  private int maxRejections = DEFAULT_MAX_REJECTIONS;
  private Predicate<CreditRecord> isLate = unused -> false;
  private BiPredicate<CreditRecord, Transfer> isDeliveryLate = (credit, terms) -> false;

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
    this.sender = new WebhookSender(loop, http, endpoint, listener::onRetry);
    this.reader = network.createReader(credentials);
    this.deliveries = network.createDeliveryReader(credentials);
    this.amounts = new Amounts(network.getGenesis().currency());
    this.listener = listener;
    this.maxInFlightCount = endpoint.computeMaxInFlightCount();
  }

  /** Marks the events of the credits that {@code isLate} accepts. It runs on the event loop. */
  public WebhookForwarder markLateCredits(Predicate<CreditRecord> isLate) {
    this.isLate = isLate;
    return this;
  }

  /** Like {@link #markLateCredits}, for the payments that the ledger delivers as deposits. */
  public WebhookForwarder markLateDeliveries(BiPredicate<CreditRecord, Transfer> isLate) {
    this.isDeliveryLate = isLate;
    return this;
  }

  /** Sets how many rejections make a credit a dead letter. With 0, later credits wait for it. */
  public WebhookForwarder limitRejections(int count) {
    Ranges.requireNonNegative("max rejections", count);
    this.maxRejections = count;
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
    Disk deadLetters = directory.openDirectory("dead-letters");
    Run run = new Run(from, Long.MAX_VALUE, cursorFile, deadLetters);
    run.retryDeadLetters(deadLetters);
    run.saveCursor();
    return run.start();
  }

  /**
   * Forwards the credits {@code fromSequence} to {@code toSequence} again, without a cursor. Fails
   * at a credit that would become a dead letter.
   */
  public CompletableFuture<Void> replay(long fromSequence, long toSequence) {
    Ranges.require("the last sequence", toSequence, fromSequence, Long.MAX_VALUE);
    return new Run(fromSequence, toSequence, null, null).start();
  }

  private WebhookEvent createEvent(CreditRecord credit) {
    return WebhookEvent.fromCredit(credit, amounts, isLate.test(credit));
  }

  /** Like {@link #createEvent}, for a credit that may be a delivery. */
  private CompletableFuture<WebhookEvent> fetchEvent(CreditRecord credit) {
    return deliveries
        .findDelivery(credit, READ_TIMEOUT)
        .thenApply(
            found ->
                found
                    .map(IncomingTransfer::terms)
                    .map(
                        terms ->
                            WebhookEvent.fromCredit(
                                    credit, amounts, isDeliveryLate.test(credit, terms))
                                .withTerms(terms))
                    .orElseGet(() -> createEvent(credit)));
  }

  private void sendEvent(
      WebhookEvent event, boolean isDeadLetter, Runnable onAccepted, Consumer<String> onRejected) {
    Consumer<Optional<String>> callback =
        failure ->
            failure.ifPresentOrElse(
                onRejected,
                () -> {
                  onAccepted.run();
                  listener.onDelivered(event);
                });
    if (isDeadLetter) {
      sender.sendEventOnce(event.id(), Json.encode(event), callback);
    } else {
      sender.sendEvent(event.id(), Json.encode(event), maxRejections, callback);
    }
  }

  private final class Run {
    private final ChainFeed<CreditRecord> feed;
    private final long toSequence;
    private final @Nullable AtomicFile cursorFile;
    private final @Nullable Disk deadLetters;
    private final Deque<CreditRecord> unsent = new ArrayDeque<>();
    private final NavigableSet<Long> inFlightSequences = new TreeSet<>();
    private final CompletableFuture<Void> result = new CompletableFuture<>();

    /** The cursor: the first credit that is neither accepted nor a dead letter. */
    private long nextSequence;

    private long nextUnsentSequence;
    private boolean polling;
    private boolean fetchingEvent;
    private boolean savingCursor;

    Run(
        long fromSequence,
        long toSequence,
        @Nullable AtomicFile cursorFile,
        @Nullable Disk deadLetters) {
      this.deadLetters = deadLetters;
      this.feed = reader.openFeed(Chain.CREDITS, fromSequence);
      this.nextSequence = fromSequence;
      this.nextUnsentSequence = fromSequence;
      this.toSequence = toSequence;
      this.cursorFile = cursorFile;
    }

    CompletableFuture<Void> start() {
      Futures.observe(loop, result, unused -> feed.close(), unused -> feed.close());
      forwardCredits();
      return result;
    }

    private void forwardCredits() {
      if (nextSequence > toSequence || result.isDone()) {
        result.complete(null);
        return;
      }
      while (!fetchingEvent && !unsent.isEmpty() && inFlightSequences.size() < maxInFlightCount) {
        CreditRecord credit = unsent.getFirst();
        if (credit.source() == CreditRecord.Source.DEPOSIT) {
          forwardDeposit(credit);
        } else {
          sendNextEvent(createEvent(credit));
        }
      }
      if (!polling
          && unsent.size() < ChannelReader.MAX_PAGE_SIZE
          && feed.getNextSequence() <= toSequence) {
        pollCredits();
      }
    }

    /** Later credits wait, since an event is sent once and a shop pays an order with the first. */
    private void forwardDeposit(CreditRecord credit) {
      fetchingEvent = true;
      Futures.observe(
          loop,
          fetchEvent(credit),
          event -> {
            fetchingEvent = false;
            if (!result.isDone()) {
              sendNextEvent(event);
              forwardCredits();
            }
          },
          failure ->
              retryIfUnavailable(
                  failure,
                  () -> {
                    fetchingEvent = false;
                    forwardCredits();
                  }));
    }

    private void sendNextEvent(WebhookEvent event) {
      unsent.removeFirst();
      long sequence = nextUnsentSequence++;
      inFlightSequences.add(sequence);
      sendEvent(
          event,
          false,
          () -> advanceCursor(sequence),
          failure -> saveDeadLetter(sequence, failure));
    }

    private void retryIfUnavailable(Throwable failure, Runnable retry) {
      if (Futures.hasCode(failure, ErrorCode.UNAVAILABLE)) {
        listener.onRetry(Futures.describeFailure(failure));
        retry.run();
      } else {
        result.completeExceptionally(failure);
      }
    }

    private void pollCredits() {
      polling = true;
      Futures.observe(
          loop,
          feed.poll(READ_TIMEOUT),
          this::storeCredits,
          failure -> retryIfUnavailable(failure, () -> finishPoll(List.of())));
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

    private void advanceCursor(long finishedSequence) {
      inFlightSequences.remove(finishedSequence);
      nextSequence = inFlightSequences.isEmpty() ? nextUnsentSequence : inFlightSequences.first();
      saveCursor();
      forwardCredits();
    }

    /**
     * A dead letter is an empty file, named by its sequence and durable before the cursor passes
     * it.
     */
    private void saveDeadLetter(long sequence, String failure) {
      Disk directory = deadLetters;
      String message = "credit " + sequence + ": " + failure;
      if (directory == null) {
        result.completeExceptionally(new ApiException(ErrorCode.UNAVAILABLE, message));
        return;
      }
      listener.onRetry(message + "; it is now a dead letter in " + directory);
      loop.runBlocking(
          () -> {
            directory.open(Long.toString(sequence)).close();
            directory.syncDirectory();
          },
          () -> advanceCursor(sequence));
    }

    private void retryDeadLetters(Disk directory) {
      Deque<String> names = new ArrayDeque<>();
      loop.runBlocking(
          () ->
              directory.listFiles().stream()
                  .filter(name -> name.matches("[1-9]\\d{0,17}"))
                  .forEach(names::add),
          () -> retryNextDeadLetter(directory, names));
    }

    private void retryNextDeadLetter(Disk directory, Deque<String> names) {
      if (result.isDone()) {
        return;
      }
      if (names.isEmpty()) {
        loop.schedule(DEAD_LETTER_INTERVAL, () -> retryDeadLetters(directory));
        return;
      }
      String name = names.removeFirst();
      Runnable next = () -> retryNextDeadLetter(directory, names);
      Consumer<String> onFailure =
          failure -> {
            listener.onRetry("dead letter " + name + ": " + failure);
            next.run();
          };
      Futures.observe(
          loop,
          new ChainSearch<>(reader, Chain.CREDITS)
              .readRange(Long.parseLong(name), 1, Deadline.after(loop, READ_TIMEOUT))
              .thenCompose(credits -> fetchEvent(credits.get(0))),
          event ->
              sendEvent(
                  event,
                  true,
                  () -> loop.runBlocking(() -> directory.delete(name), next),
                  onFailure),
          failure -> onFailure.accept(Futures.describeFailure(failure)));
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
