package io.nereid.testkit.load;

import io.nereid.client.submit.OutcomeListener;
import io.nereid.client.submit.Submitter;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.Mailbox;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Signs transfers on worker threads, passes them to their zones' submitters in the order of {@link
 * #send}, and brings the outcomes back to the engine's loop.
 */
final class SigningPipeline implements SubmissionPath {
  /** About 1 ms of signing: more would delay the first transfer, less would waste wake-ups. */
  private static final int MAX_TASK_SIZE = 48;

  /** The driver decides when to give up, since an undecided transfer blocks its sender's chain. */
  private static final Duration SUBMITTER_TIMEOUT = Duration.ofDays(1);

  private record Delivery(Attempt attempt, Outcome outcome) {}

  /** The mailboxes to and from one submitter. */
  private record Route(
      Submitter submitter, Mailbox<Runnable> requests, Mailbox<Delivery> outcomes) {}

  private static final class Task {
    final List<Attempt> attempts = new ArrayList<>();
    @Nullable List<Submission> submissions;
  }

  private final LoadContext context;
  private final EventLoop loop;
  private final Function<Payment, String> references;
  private final List<Route> routes = new ArrayList<>();
  private final Deque<Task> runningTasks = new ArrayDeque<>();
  private Task nextTask = new Task();

  SigningPipeline(LoadContext context, BiConsumer<Attempt, Outcome> receiver) {
    this(context, receiver, _ -> "");
  }

  SigningPipeline(
      LoadContext context,
      BiConsumer<Attempt, Outcome> receiver,
      Function<Payment, String> references) {
    this.references = references;
    this.context = context;
    this.loop = context.getLoop();
    for (Submitter submitter : context.listLoadSubmitters()) {
      EventLoop submitterLoop = submitter.getNetwork().getLoop();
      routes.add(
          new Route(
              submitter,
              new Mailbox<>(loop, submitterLoop, Runnable::run),
              new Mailbox<>(
                  submitterLoop, loop, item -> receiver.accept(item.attempt, item.outcome))));
    }
  }

  @Override
  public String getReference(Payment payment) {
    return references.apply(payment);
  }

  @Override
  public void send(Attempt attempt) {
    if (nextTask.attempts.isEmpty()) {
      loop.execute(this::startTask);
    }
    nextTask.attempts.add(attempt);
    if (nextTask.attempts.size() == MAX_TASK_SIZE) {
      startTask();
    }
  }

  @Override
  public void cancel(Attempt attempt) {
    getRoute(attempt).requests.post(() -> attempt.retries.cancel());
  }

  private void startTask() {
    Task task = nextTask;
    if (task.attempts.isEmpty()) {
      return;
    }
    nextTask = new Task();
    runningTasks.add(task);
    if (runningTasks.size() == 1 && task.attempts.size() == 1) {
      // Waking a worker and then the loop takes longer than one signature.
      task.submissions = List.of(signTransfer(task.attempts.getFirst()));
      submitSignedTasks();
      return;
    }
    loop.compute(
        () -> task.attempts.stream().map(this::signTransfer).toList(),
        submissions -> {
          task.submissions = submissions;
          submitSignedTasks();
        });
  }

  private Submission signTransfer(Attempt attempt) {
    SigningKey key = context.keys().getSigningKey(attempt.payment.sender());
    return new Submission(SignedTransfer.sign(attempt.terms, key), attempt.opening);
  }

  private void submitSignedTasks() {
    for (Task task = runningTasks.peek();
        task != null && task.submissions != null;
        task = runningTasks.peek()) {
      List<Submission> submissions = task.submissions;
      runningTasks.remove();
      for (int i = 0; i < submissions.size(); i++) {
        if (task.attempts.get(i).state != Attempt.State.CLOSED) {
          submitTransfer(task.attempts.get(i), submissions.get(i));
        }
      }
    }
  }

  private void submitTransfer(Attempt attempt, Submission submission) {
    context.observer().onSigned(attempt.payment, submission);
    Route route = getRoute(attempt);
    OutcomeListener listener =
        new OutcomeListener() {
          @Override
          public void onOutcome(Outcome outcome) {
            route.outcomes.post(new Delivery(attempt, outcome));
          }

          @Override
          public void onPending(Outcome.Pending pending) {
            onOutcome(pending);
          }
        };
    route.requests.post(
        () -> attempt.retries = route.submitter.submit(submission, SUBMITTER_TIMEOUT, listener));
  }

  private Route getRoute(Attempt attempt) {
    return routes.get(context.getSubmitterIndex(attempt.terms.sender().zone()));
  }
}
