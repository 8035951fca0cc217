package io.nereid.cli;

import picocli.CommandLine.Command;

/** {@code nereid operator}. */
@Command(
    name = "operator",
    description = "Tops up bonds, rebuilds zones, rotates keys and replaces nodes.",
    subcommands = {
      TopUpBondCommand.class,
      ReplaceKeyCommand.Rebuild.class,
      ReplaceKeyCommand.Rotate.class,
      ReplaceNodeCommand.class
    })
final class OperatorCommand {}
