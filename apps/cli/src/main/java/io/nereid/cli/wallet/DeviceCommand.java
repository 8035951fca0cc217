package io.nereid.cli.wallet;

import io.nereid.cli.Output;
import io.nereid.cli.OutputFile;
import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.client.Wallet;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.wallet.DeviceOptions;
import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.grant.ActiveGrant;
import io.nereid.protocol.grant.DeviceAuthorization;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.Limits;
import io.nereid.runtime.config.JsonFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid wallet device}. */
@Command(
    description =
        "Lets other wallets pay from this channel within limits, so that its key can stay offline.",
    subcommands = {
      DeviceCommand.Add.class,
      DeviceCommand.Install.class,
      DeviceCommand.ListDevices.class,
      RevokeCommand.class
    })
final class DeviceCommand {
  @Command(
      name = "add",
      description = "Authorizes a new wallet as a device. A repeat writes the same grant.")
  @SuppressWarnings("NullAway.Init")
  static final class Add implements Callable<Integer> {
    @Mixin Output output;
    @Mixin WalletOptions options;

    @Parameters(paramLabel = "ADDRESS", description = "The address of the device's new wallet.")
    String device;

    @Option(
        names = "--payment-limit",
        paramLabel = "AMOUNT",
        description = "The largest payment. Default: the period's limit.")
    @Nullable String paymentLimit;

    @Option(
        names = "--period-limit",
        paramLabel = "AMOUNT",
        required = true,
        description = "The most that it pays in one period.")
    String periodLimit;

    @Option(
        names = "--period",
        paramLabel = "DURATION",
        defaultValue = "1d",
        description = "Counted from now. Default: ${DEFAULT-VALUE}.")
    Duration period;

    @Option(
        names = "--expires-in",
        paramLabel = "DURATION",
        defaultValue = "365d",
        description = "Default: ${DEFAULT-VALUE}.")
    Duration lifetime;

    @Option(
        names = "--label",
        paramLabel = "TEXT",
        defaultValue = "",
        description = "Its name in the list. Payees see it too.")
    String label;

    @Option(
        names = {"-o", "--output"},
        paramLabel = "FILE",
        required = true,
        description = "The file for 'device install'. It holds no secret.")
    Path file;

    @Override
    public Integer call() throws IOException {
      OutputFile target = OutputFile.check("--output", file, OutputFile.Kind.DEVICE_AUTHORIZATION);
      PublicKey key = Address.parse(device).key();
      Amounts amounts = options.readAmounts();
      Limits limits = LimitsText.parse(amounts, paymentLimit, periodLimit, period);
      DeviceOptions deviceOptions = new DeviceOptions(limits, lifetime, label);
      DeviceAuthorization authorization;
      try (Wallet wallet = options.open()) {
        authorization = wallet.addDevice(key, deviceOptions);
      }
      JsonFiles.write(target.path(), authorization);
      output.printResult(
          authorization,
          "The device pays %s, until %s. Give it %s."
              .formatted(
                  LimitsText.format(amounts, limits),
                  Instant.ofEpochMilli(authorization.grant().terms().expiresAt()),
                  file));
      return 0;
    }
  }

  @Command(
      name = "install",
      description = "Makes this new wallet a device of the channel that has authorized it.")
  @SuppressWarnings("NullAway.Init")
  static final class Install implements Callable<Integer> {
    @Mixin Output output;
    @Mixin WalletOptions options;

    @Parameters(paramLabel = "FILE", description = "From 'device add'.")
    Path file;

    @Override
    public Integer call() {
      DeviceAuthorization authorization = JsonFiles.read(file, DeviceAuthorization.class);
      options.getDirectory().installDevice(authorization);
      Grant.Terms terms = authorization.grant().terms();
      output.printResult(
          terms,
          "This wallet now pays from %s, %s."
              .formatted(
                  terms.channel(), LimitsText.format(options.readAmounts(), terms.limits())));
      return 0;
    }
  }

  @Command(
      name = "list",
      description = "Lists the channel's devices, with what each has paid in its current period.")
  @SuppressWarnings("NullAway.Init")
  static final class ListDevices implements Callable<Integer> {
    @Mixin Output output;
    @Mixin WalletOptions options;

    @Override
    public Integer call() {
      ReadCredentials credentials = options.unlock().toCredentials();
      GrantList list;
      try (Connection connection = options.connect()) {
        list =
            connection.await(
                () ->
                    connection.getNetwork().createReader(credentials).listGrants(options.timeout));
      }
      Amounts amounts = options.readAmounts();
      String lines =
          list.grants().stream()
              .filter(it -> it.terms().kind() == Grant.Kind.DEVICE)
              .map(it -> describeDevice(it, amounts))
              .collect(Collectors.joining("\n"));
      output.printResult(list, lines.isEmpty() ? "No devices." : lines);
      return 0;
    }

    private static String describeDevice(ActiveGrant device, Amounts amounts) {
      Grant.Terms terms = device.terms();
      return "%s  '%s'  %s; %s left; until %s"
          .formatted(
              terms.grantee(),
              Terminal.sanitize(terms.label()),
              LimitsText.format(amounts, terms.limits()),
              amounts.format(device.computeRemainder()),
              Instant.ofEpochMilli(terms.expiresAt()));
    }
  }
}
