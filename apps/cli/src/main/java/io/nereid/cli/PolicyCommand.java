package io.nereid.cli;

import io.nereid.cli.wallet.LimitsText;
import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ServiceClient;
import io.nereid.protocol.api.PolicyView;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.grant.ActivePolicy;
import io.nereid.protocol.grant.Limits;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.KeyFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid policy}. */
@Command(
    name = "policy",
    description =
        "Freezes or limits a channel's debits, with a compliance key. Its credits and its exit still work.",
    subcommands = {
      PolicyCommand.Show.class,
      PolicyCommand.Freeze.class,
      PolicyCommand.Unfreeze.class,
      PolicyCommand.Limit.class,
      PolicyCommand.Unlimit.class
    })
final class PolicyCommand {
  /** Makes one change, and prints the policy that results. */
  @SuppressWarnings("NullAway.Init")
  abstract static class Action implements Callable<Integer> {
    @Mixin Output output;
    @Mixin ClusterOption cluster;

    @Parameters(paramLabel = "ADDRESS", description = "The channel.")
    String address;

    @Option(
        names = "--key",
        paramLabel = "FILE",
        required = true,
        defaultValue = "${env:NEREID_COMPLIANCE_KEY}",
        description = "The file of 'operator issue-key'. Default: NEREID_COMPLIANCE_KEY.")
    Path keyFile;

    @Option(names = "--timeout", defaultValue = "30s", description = "Default: ${DEFAULT-VALUE}.")
    Duration timeout;

    abstract CompletableFuture<?> changePolicy(
        ServiceClient client, Address channel, Amounts amounts);

    @Override
    public Integer call() {
      Address channel = Address.parse(address);
      SigningKey key = KeyFiles.read(keyFile);
      ClientConfig config = cluster.loadConfig();
      Amounts amounts = new Amounts(config.genesis().currency());
      try (Connection connection = Connection.open(config)) {
        NetworkClient network = connection.getNetwork();
        ServiceClient client = new ServiceClient(network, key);
        connection.await(() -> network.getTopologyFollower().discoverZone(channel.zone(), timeout));
        connection.await(() -> changePolicy(client, channel, amounts));
        PolicyView view = connection.await(() -> client.readPolicy(channel, timeout));
        output.printResult(view, describePolicy(view.policy(), amounts));
      }
      return 0;
    }

    private static String describePolicy(@Nullable ActivePolicy policy, Amounts amounts) {
      if (policy == null) {
        return "Not frozen, and no limits.";
      }
      Limits limits = policy.terms().limits();
      return (policy.terms().frozen() ? "Frozen" : "Not frozen")
          + (limits == null
              ? ", and no limits."
              : "; %s; %s spent in this period."
                  .formatted(
                      LimitsText.format(amounts, limits), amounts.format(policy.usage().spent())));
    }
  }

  @Command(name = "show", description = "Prints a channel's policy.")
  static final class Show extends Action {
    @Override
    CompletableFuture<?> changePolicy(ServiceClient client, Address channel, Amounts amounts) {
      return CompletableFuture.completedFuture(null);
    }
  }

  @Command(name = "freeze", description = "Stops a channel's debits, from the moment this returns.")
  static final class Freeze extends Action {
    @Override
    CompletableFuture<?> changePolicy(ServiceClient client, Address channel, Amounts amounts) {
      return client.setFrozen(channel, true, timeout);
    }
  }

  @Command(name = "unfreeze", description = "Ends a freeze. The limits stay.")
  static final class Unfreeze extends Action {
    @Override
    CompletableFuture<?> changePolicy(ServiceClient client, Address channel, Amounts amounts) {
      return client.setFrozen(channel, false, timeout);
    }
  }

  @Command(name = "limit", description = "Limits all of a channel's debits together.")
  @SuppressWarnings("NullAway.Init")
  static final class Limit extends Action {
    @Option(
        names = "--payment-limit",
        paramLabel = "AMOUNT",
        description = "The largest debit. Default: the period's limit.")
    @Nullable String paymentLimit;

    @Option(
        names = "--period-limit",
        paramLabel = "AMOUNT",
        required = true,
        description = "The sum of the debits in one period.")
    String periodLimit;

    @Option(
        names = "--period",
        paramLabel = "DURATION",
        defaultValue = "1d",
        description = "Counted from the Unix epoch. Default: ${DEFAULT-VALUE}, a day in UTC.")
    Duration period;

    @Override
    CompletableFuture<?> changePolicy(ServiceClient client, Address channel, Amounts amounts) {
      return client.setLimits(
          channel, LimitsText.parse(amounts, paymentLimit, periodLimit, period), timeout);
    }
  }

  @Command(name = "unlimit", description = "Removes a channel's limits. A freeze stays.")
  static final class Unlimit extends Action {
    @Override
    CompletableFuture<?> changePolicy(ServiceClient client, Address channel, Amounts amounts) {
      return client.setLimits(channel, null, timeout);
    }
  }
}
