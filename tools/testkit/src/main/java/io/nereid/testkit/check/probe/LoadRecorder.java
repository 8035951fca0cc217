package io.nereid.testkit.check.probe;

import io.nereid.client.submit.SubmitterObserver;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.testkit.check.HistoryChecker;
import io.nereid.testkit.load.LoadObserver;
import io.nereid.testkit.load.Payment;

/** Passes the traffic of a {@link LoadEngine} and its submitters to the checker. Thread-safe. */
public class LoadRecorder implements LoadObserver, SubmitterObserver {
  private final HistoryChecker checker;

  public LoadRecorder(HistoryChecker checker) {
    this.checker = checker;
  }

  @Override
  public void onSigned(Payment payment, Submission submission) {
    checker.recordSubmission(submission);
  }

  @Override
  public void onViolation(String description) {
    checker.reportViolation("P1", "LoadEngine", description);
  }

  @Override
  public void onOutcome(String url, Submission submission, Outcome outcome) {
    checker.recordOutcome(submission, outcome);
  }

  @Override
  public void onInvalidOutcome(String url, Submission submission, Outcome outcome, String reason) {
    // The checker has its own view of the keys, and the submitter's may be behind a rebuild.
    checker.recordOutcome(submission, outcome);
  }

  @Override
  public void onMalformedResponse(String url, String reason) {
    checker.reportViolation("P1", "ValidEvidence", url + " sent a malformed response: " + reason);
  }
}
