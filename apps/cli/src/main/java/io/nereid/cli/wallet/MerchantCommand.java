package io.nereid.cli.wallet;

import picocli.CommandLine.Command;

/** {@code nereid merchant}. */
@Command(
    name = "merchant",
    description = "Runs a merchant's server, and manages its API keys.",
    subcommands = {
      MerchantServeCommand.class,
      MerchantKeyCommand.Create.class,
      MerchantKeyCommand.Revoke.class,
      MerchantKeyCommand.ListAll.class
    })
public final class MerchantCommand {}
