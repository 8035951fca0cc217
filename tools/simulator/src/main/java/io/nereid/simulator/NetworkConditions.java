package io.nereid.simulator;

import java.time.Duration;

/**
 * What the network does to each message or part of an HTTP exchange. HTTP stays in order and
 * without duplicates; a loss either delays it by a retransmission or resets the connection.
 *
 * @param reorderProbability the chance that a message is held for up to 20 times {@code maxDelay}
 *     while later ones pass it
 */
public record NetworkConditions(
    Duration minDelay,
    Duration maxDelay,
    double lossProbability,
    double duplicateProbability,
    double reorderProbability) {
  /** Lossless and in order, with a one-way delay of about 0.1 ms. */
  public static final NetworkConditions RELIABLE =
      new NetworkConditions(Duration.ofNanos(50_000), Duration.ofNanos(150_000), 0, 0, 0);

  public NetworkConditions {
    if (!minDelay.isPositive() || maxDelay.compareTo(minDelay) < 0) {
      throw new IllegalArgumentException(
          "delay is " + minDelay + " to " + maxDelay + ", expected 0 < minDelay <= maxDelay");
    }
    checkProbability("lossProbability", lossProbability);
    checkProbability("duplicateProbability", duplicateProbability);
    checkProbability("reorderProbability", reorderProbability);
  }

  public NetworkConditions withDelay(Duration minimum, Duration maximum) {
    return new NetworkConditions(
        minimum, maximum, lossProbability, duplicateProbability, reorderProbability);
  }

  public NetworkConditions withLoss(double probability) {
    return new NetworkConditions(
        minDelay, maxDelay, probability, duplicateProbability, reorderProbability);
  }

  public NetworkConditions withDuplication(double probability) {
    return new NetworkConditions(
        minDelay, maxDelay, lossProbability, probability, reorderProbability);
  }

  public NetworkConditions withReordering(double probability) {
    return new NetworkConditions(
        minDelay, maxDelay, lossProbability, duplicateProbability, probability);
  }

  private static void checkProbability(String name, double value) {
    if (!(value >= 0 && value <= 1)) {
      throw new IllegalArgumentException(name + " is " + value + ", expected 0 to 1");
    }
  }
}
