package io.nereid.client.submit;

import io.nereid.protocol.core.Ranges;

/**
 * How a {@link Submitter} submits. The limits are per zone.
 *
 * @param backoff false retries and polls without any delay, which only an overload test should do
 * @param maxInFlight the transfers that are sent and unanswered
 * @param maxUnfinished above it, a submission fails with {@code OVERLOADED} without being sent
 */
public record SubmitterOptions(
    WireFormat format, boolean backoff, int maxInFlight, int maxUnfinished) {
  public static final SubmitterOptions DEFAULT =
      new SubmitterOptions(WireFormat.BATCH, true, 32_768, 1_000_000);

  public SubmitterOptions {
    Ranges.requirePositive("maxInFlight", maxInFlight);
    Ranges.requirePositive("maxUnfinished", maxUnfinished);
  }

  public SubmitterOptions withFormat(WireFormat value) {
    return new SubmitterOptions(value, backoff, maxInFlight, maxUnfinished);
  }

  public SubmitterOptions withoutBackoff() {
    return new SubmitterOptions(format, false, maxInFlight, maxUnfinished);
  }
}
