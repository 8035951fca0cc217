package io.nereid.cli;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.cluster.deploy.Placement;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid operator add-ledger-copies}. */
@Command(
    name = "add-ledger-copies",
    description =
        "Gives a ledger of one process two more copies, so that it survives the loss of a machine.")
@SuppressWarnings("NullAway.Init")
final class AddLedgerCopiesCommand implements Callable<Integer> {
  private static final List<NodeId> COPIES = NodeId.LEDGER_COPIES.subList(1, 3);

  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(
      arity = "2",
      paramLabel = "HOST",
      description = "The DNS names or IP addresses of ledger-1 and ledger-2.")
  List<String> hosts;

  @Option(
      names = "--sites",
      split = ",",
      paramLabel = "SITE",
      description = "The sites of new hosts, if the network has sites.")
  @Nullable List<String> sites;

  @Option(
      names = "--peer-ports",
      split = ",",
      paramLabel = "PORT",
      description = "Default: a free one of each host.")
  @Nullable List<Integer> peerPorts;

  @Option(
      names = "--http-ports",
      split = ",",
      paramLabel = "PORT",
      description = "Default: a free one of each host.")
  @Nullable List<Integer> httpPorts;

  @Override
  public Integer call() {
    return options.changeTopology(output, this::addCopies);
  }

  private int addCopies() {
    Deployment deployment = options.getDeployment();
    Topology topology = deployment.readNetwork().topology();
    List<NetworkSpec.Machine> machines =
        IntStream.range(0, COPIES.size()).mapToObj(this::createMachine).toList();
    if (topology.hasLedgerCopies()) {
      List<String> knownHosts = COPIES.stream().map(it -> topology.getNode(it).host()).toList();
      if (!knownHosts.equals(machines.stream().map(NetworkSpec.Machine::host).toList())) {
        throw new CommandException(
            "hosts are %s, but the ledger already has copies on %s; move one with 'operator replace'"
                .formatted(hosts, knownHosts));
      }
    } else {
      Topology next =
          deployment.avoidRetiredUrls(
              Placement.addLedgerCopies(topology, machines),
              machines.getFirst().peerPort(),
              machines.getFirst().httpPort());
      if (options.isDryRun) {
        return options.printPlan(
            output,
            "issue "
                + COPIES
                + " at "
                + COPIES.stream().map(it -> next.getNode(it).url()).toList());
      }
      deployment.addNodes(next);
    }
    Topology current = deployment.readNetwork().topology();
    output.printResult(
        COPIES.stream().map(current::getNode).toList(),
        """
        Issued %s and %s. Copy each to its host, and start it.
        Once 'nereid status' shows both at the ledger's height, install %s on its host again, and restart the ledger."""
            .formatted(
                deployment.getNodeDirectory(COPIES.getFirst()).path(),
                deployment.getNodeDirectory(COPIES.getLast()).path(),
                deployment.getNodeDirectory(NodeId.LEDGER).path().resolve(ClientConfig.FILE_NAME)));
    return 0;
  }

  private NetworkSpec.Machine createMachine(int index) {
    return new NetworkSpec.Machine(
        hosts.get(index),
        selectValue("--peer-ports", peerPorts, index),
        selectValue("--http-ports", httpPorts, index),
        null,
        null,
        selectValue("--sites", sites, index));
  }

  private static <T> @Nullable T selectValue(String option, @Nullable List<T> values, int index) {
    if (values != null && values.size() != COPIES.size()) {
      throw new CommandException(
          option + " is " + values + ", expected one for each of the two hosts");
    }
    return values == null ? null : values.get(index);
  }
}
