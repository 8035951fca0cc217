package io.nereid.zone.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Signature;
import io.nereid.runtime.EventLoop;
import io.nereid.simulator.Simulation;
import io.nereid.zone.ZoneLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Zone 0's queue, whose link to zone 1 lags and completes only what a test tells it to. */
class FairQueueTest {
  private static final int SHARE = ZoneLimits.RECIPIENT_SHARE;

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addClient("leader", _ -> {}).getLoop();
  private final List<Request> started = new ArrayList<>();
  private final FairQueue queue =
      new FairQueue(loop, List.of(FairQueue.Route.LOCAL, new LaggingRoute()), started::add);

  private boolean isDown;
  private long backlog;
  private long stateCount;

  @Test
  void recipientsBeyondTheirShareWaitAndOthersPass() {
    enqueuePayments(100, createRecipient(1, 1));
    assertThat(started).hasSize(SHARE);

    Request neighbor = enqueuePayment(createRecipient(1, 2), null);

    assertThat(started).hasSize(SHARE + 1).endsWith(neighbor);
  }

  @Test
  void busyRecipientsTakeTurns() {
    Address first = createRecipient(1, 1);
    Address second = createRecipient(1, 2);
    enqueuePayments(150, first);
    enqueuePayments(150, second);

    // Each payment to another recipient makes room for one beyond a share.
    IntStream.range(3, 9).forEach(key -> enqueuePayment(createRecipient(1, key), null));
    started.clear();
    queue.drain();

    assertThat(started)
        .extracting(request -> request.terms().recipient())
        .containsExactly(first, second, first, second, first, second);
  }

  @Test
  void fullQueueShedsOnlyItsRecipient() {
    Address hot = createRecipient(1, 1);
    enqueuePayments(SHARE + ZoneLimits.MIN_WAITING_LIMIT, hot);
    Transfer toNeighbor = createTerms(createRecipient(1, 2), null);

    assertThat(queue.hasCapacity(createTerms(hot, null))).isFalse();
    assertThat(queue.hasCapacity(toNeighbor)).isTrue();

    backlog = ZoneLimits.MIN_LINK_LIMIT;
    assertThat(queue.hasCapacity(toNeighbor)).isFalse();
    assertThat(queue.hasCapacity(createTerms(createRecipient(0, 2), null))).isTrue();
  }

  @Test
  void linkThatGoesDownStartsEveryWaitingPayment() {
    enqueuePayments(200, createRecipient(1, 1));

    isDown = true;
    queue.drain();

    assertThat(started).hasSize(200);
    assertThat(queue.isHalfEmpty()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void startsEveryPaymentOnceAndEachSendersInOrder(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    List<Address> recipients =
        List.of(
            createRecipient(1, 1),
            createRecipient(1, 1),
            createRecipient(1, 2),
            createRecipient(0, 3),
            Address.ofLedgerAccount(createKey(4)));
    List<List<Request>> pipelines =
        Stream.<List<Request>>generate(ArrayList::new).limit(8).toList();
    int completedCount = 0;
    int maxWaitingCount = 0;
    int enqueuedCount = 0;
    for (int step = 0; step < 3_000; step++) {
      List<Request> pipeline = pipelines.get(random.nextInt(pipelines.size()));
      Address recipient = recipients.get(random.nextInt(recipients.size()));
      Request prior = pipeline.isEmpty() ? null : pipeline.getLast();
      if (queue.hasCapacity(createTerms(recipient, prior))) {
        pipeline.add(enqueuePayment(recipient, prior));
        enqueuedCount++;
      }
      if (random.nextBoolean() && completedCount < started.size()) {
        completePayment(started.get(completedCount++));
      }
      maxWaitingCount = Math.max(maxWaitingCount, enqueuedCount - started.size());
    }
    while (completedCount < started.size()) {
      completePayment(started.get(completedCount++));
    }

    assertThat(maxWaitingCount).isEqualTo(ZoneLimits.MIN_WAITING_LIMIT);
    assertThat(started).hasSize(enqueuedCount);
    for (List<Request> pipeline : pipelines) {
      assertThat(started.stream().filter(pipeline::contains)).containsExactlyElementsOf(pipeline);
      assertThat(pipeline).noneMatch(request -> queue.contains(request.terms().nextStateHash()));
    }
  }

  private void completePayment(Request request) {
    request.failUnknownPriorState();
    simulation.runFor(Duration.ofMillis(1));
  }

  private void enqueuePayments(int count, Address recipient) {
    for (int index = 0; index < count; index++) {
      enqueuePayment(recipient, null);
    }
  }

  private Request enqueuePayment(Address recipient, @Nullable Request prior) {
    Transfer terms = createTerms(recipient, prior);
    assertThat(queue.hasCapacity(terms)).isTrue();
    Submission submission =
        new Submission(
            new SignedTransfer(terms, Signature.read(new Decoder(new byte[64]))),
            new StateOpening(Totals.ZERO, Hash.ZERO));
    Request request =
        new Request(new OpenReplies(), new IgnoredReply(), submission, loop.nanoTime());
    queue.enqueue(request);
    return request;
  }

  private Transfer createTerms(Address recipient, @Nullable Request prior) {
    Hash priorState = prior == null ? Hash.ZERO : prior.terms().nextStateHash();
    return new Transfer(
        Hash.ZERO,
        new Address(0, createKey(0)),
        recipient,
        1,
        1,
        priorState,
        new Hash(++stateCount, 0, 0, 0),
        0,
        "");
  }

  private static Address createRecipient(int zone, int key) {
    return new Address(zone, createKey(key));
  }

  private static PublicKey createKey(int key) {
    return new PublicKey(new Hash(key, 0, 0, 0));
  }

  private final class LaggingRoute implements FairQueue.Route {
    @Override
    public boolean isDown() {
      return isDown;
    }

    @Override
    public boolean isLagging() {
      return true;
    }

    @Override
    public long countBacklog() {
      return backlog;
    }
  }

  private static final class IgnoredReply implements Reply<Outcome> {
    @Override
    public void succeed(Outcome outcome) {}

    @Override
    public void fail(ApiError error) {}
  }
}
