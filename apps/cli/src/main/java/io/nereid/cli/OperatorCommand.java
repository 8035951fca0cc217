package io.nereid.cli;

import picocli.CommandLine.Command;

/** {@code nereid operator}. */
@Command(
    name = "operator",
    description =
        "Funds channels, tops up bonds, adds, moves or rebuilds zones, rotates keys and adds, moves, restarts, upgrades or replaces nodes.",
    subcommands = {
      TopUpBondCommand.class,
      FundCommand.class,
      ExportTitlesCommand.class,
      ReplaceKeyCommand.Rebuild.class,
      ReplaceKeyCommand.Rotate.class,
      AddZoneCommand.class,
      RegisterZoneCommand.class,
      AddWatchtowerCommand.class,
      AddLedgerCopiesCommand.class,
      DrainWatchtowerCommand.class,
      RemoveNodeCommand.Watchtower.class,
      AddGatewayCommand.class,
      RemoveNodeCommand.Gateway.class,
      MoveReplicaCommand.class,
      MoveZoneCommand.class,
      RebalanceCommand.class,
      ReplaceNodeCommand.class,
      SetSitesCommand.class,
      RestartCommand.class,
      UpgradeCommand.class,
      EnableGrantsCommand.class,
      ServiceKeyCommand.Issue.class,
      ServiceKeyCommand.Revoke.class,
      GrantSupportCommand.class,
      RevokeSupportCommand.class,
      DeclareLostCommand.class
    })
final class OperatorCommand {}
