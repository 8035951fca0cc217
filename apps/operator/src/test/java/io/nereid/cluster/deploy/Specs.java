package io.nereid.cluster.deploy;

import io.nereid.protocol.core.Genesis;
import java.util.Arrays;
import java.util.List;

/** Builds network specifications for tests. A host {@code name@region} has a region. */
final class Specs {
  private Specs() {}

  /** Each string lists hosts, separated by spaces; a zone takes the region of its first host. */
  static NetworkSpec create(String watchtowers, String... zones) {
    return new NetworkSpec(
        "test",
        new Genesis.Currency("EUR", 2),
        1_000_000,
        1_000,
        null,
        null,
        null,
        null,
        null,
        List.of(parseMachine("ledger")),
        parseMachines(watchtowers),
        Arrays.stream(zones)
            .map(
                hosts ->
                    new NetworkSpec.Zone(
                        parseMachines(hosts.replaceAll("@\\w+", "")),
                        parseMachines(hosts).getFirst().region(),
                        null))
            .toList(),
        null,
        null,
        null,
        null,
        null,
        null);
  }

  static NetworkSpec.Machine parseMachine(String text) {
    String[] parts = text.split("@");
    return new NetworkSpec.Machine(
        parts[0], null, null, null, parts.length > 1 ? parts[1] : null, null);
  }

  private static List<NetworkSpec.Machine> parseMachines(String hosts) {
    return Arrays.stream(hosts.split(" ")).map(Specs::parseMachine).toList();
  }
}
