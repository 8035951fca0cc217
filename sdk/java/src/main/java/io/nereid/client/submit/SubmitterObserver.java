package io.nereid.client.submit;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import java.util.List;

/** Sees everything that a {@link Submitter} sends and receives, on that submitter's event loop. */
public interface SubmitterObserver {
  SubmitterObserver NONE = new SubmitterObserver() {};

  /** Reports a request, which may be a retry. */
  default void onRequest(String url, List<Submission> submissions) {}

  /** Reports a verified outcome or an error, including those that lead to a retry. */
  default void onOutcome(String url, Submission submission, Outcome outcome) {}

  /** Reports evidence that failed verification. The submitter ignores it and resubmits. */
  default void onInvalidOutcome(
      String url, Submission submission, Outcome outcome, String reason) {}

  /** Reports a response that could not be decoded. The submitter resubmits. */
  default void onMalformedResponse(String url, String reason) {}

  /** Reports a broken connection, a timeout, or a request to a replica that no longer leads. */
  default void onRequestFailure(String url, String reason) {}
}
