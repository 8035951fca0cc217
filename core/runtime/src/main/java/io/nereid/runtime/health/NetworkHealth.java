package io.nereid.runtime.health;

import java.util.List;

/**
 * The one assessment behind {@code nereid status}, the console and the operator's procedures.
 *
 * @param problems empty if payments can become final and every zone tolerates a failure
 * @param warnings what needs the operator's action, but affects no payment yet
 * @param sealedZones their replicas are ignored
 */
public record NetworkHealth(
    List<Problem> problems,
    List<String> warnings,
    List<Integer> sealedZones,
    List<NodeStatus> nodes) {
  public boolean isHealthy() {
    return problems.isEmpty();
  }
}
