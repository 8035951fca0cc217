package io.nereid.cli;

import io.nereid.client.Connection;
import io.nereid.cluster.StatusClient;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.WatchtowerSlot;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid operator declare-lost}. */
@Command(
    name = "declare-lost",
    description = "Revokes a lost watchtower's key, so that its peers attest exits without it.")
@SuppressWarnings("NullAway.Init")
final class DeclareLostCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(paramLabel = "WATCHTOWER", description = "One whose disk is gone for good.")
  String name;

  @Option(
      names = "--force",
      description = "Revoke the key although the node answers, or a peer has no key.")
  boolean force;

  @Option(names = "--timeout", defaultValue = "2m", description = "Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Override
  public Integer call() {
    NodeId node = NodeId.parse(name);
    if (node.role() != NodeId.Role.WATCHTOWER) {
      throw new CommandException("node is " + node + ", expected a watchtower");
    }
    ClientConfig network = options.getDeployment().readNetwork();
    try (StatusClient client = new StatusClient(network, StatusCommand.TIMEOUT)) {
      if (client.fetchStatuses(List.of(node)).getFirst().status() != null && !force) {
        throw new CommandException(
            node + " answers, so it is not lost. Pass --force if its key is stolen.");
      }
    }
    List<Integer> zones;
    try (Connection connection = options.openConnection()) {
      LedgerHead head =
          connection.await(() -> connection.getNetwork().getLedger().getHead(timeout));
      zones = network.topology().listAssignedZones(node).stream().filter(head::hasZone).toList();
      List<ZoneOperator> operators =
          zones.stream().map(zone -> options.createOperator(connection, zone, output)).toList();
      if (!force) {
        zones.forEach(zone -> requireOtherKeys(network.topology(), head, zone, node));
      }
      if (options.isDryRun) {
        return options.printPlan(output, "revoke the key of " + node + " for the zones " + zones);
      }
      connection.await(
          () ->
              CompletableFuture.allOf(
                  operators.stream()
                      .map(operator -> operator.declareLost(node, timeout))
                      .toArray(CompletableFuture<?>[]::new)));
    }
    output.printResult(
        Map.of("node", node, "zones", zones),
        "Revoked the key of " + node + ". 'nereid operator replace' issues its successor.");
    return 0;
  }

  /** With one key left, a sealed zone's exits would wait for the fallback. */
  private static void requireOtherKeys(Topology topology, LedgerHead head, int zone, NodeId node) {
    List<WatchtowerSlot> slots = head.getDisputes(zone).slots();
    for (int slot = 0; slot < slots.size(); slot++) {
      NodeId other = topology.getWatchtowers(zone).get(slot);
      if (slots.get(slot).key() == null && !other.equals(node)) {
        throw new CommandException(
            ("%s has no key on the ledger either, so no two watchtowers could attest the exits of"
                    + " zone %d. Replace it first, or pass --force if the key of %s is stolen.")
                .formatted(other, zone, node));
      }
    }
  }
}
