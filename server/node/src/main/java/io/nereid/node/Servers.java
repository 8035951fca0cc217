package io.nereid.node;

import io.nereid.ledger.LedgerNode;
import io.nereid.node.config.NodeDirectory;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.ledger.DisputeSummary;
import io.nereid.replication.ServerLatency;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.watchtower.WatchtowerNode;
import io.nereid.watchtower.acceptor.AcceptorEnvironment;
import io.nereid.zone.GroupNode;
import io.nereid.zone.api.ClientEnvironment;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts the server of a node's role. */
final class Servers {
  /** A running server. */
  interface Server {
    /** Hands over any leadership, then runs {@code onDone}. */
    void stop(Runnable onDone);
  }

  private Servers() {}

  /**
   * Runs on the event loop. Only a watchtower has an {@code acceptor}, and only a replica {@code
   * clients}.
   */
  static Server start(
      Environment environment,
      @Nullable AcceptorEnvironment acceptor,
      @Nullable ClientEnvironment clients,
      ClientConfig network,
      NodeDirectory config,
      Supplier<Permissions> permissions,
      ServerLatency latency) {
    Genesis genesis = network.genesis();
    Topology topology = network.topology();
    NodeDirectory.Settings settings = config.readSettings();

    return switch (environment.network().getLocalNode().role()) {
      case LEDGER -> {
        LedgerNode ledger =
            LedgerNode.start(
                environment,
                genesis,
                topology,
                KeyFiles.read(config.getSigningKeyFile(0)),
                Objects.requireNonNullElse(
                    settings.fallbackWindow(), DisputeSummary.getDefaultFallbackWindow(genesis)));
        ledger.setMaxChannels(settings.resolveZoneOptions().maxChannels());
        yield ledger::prepareShutdown;
      }
      case WATCHTOWER -> {
        WatchtowerNode.start(
            environment,
            Objects.requireNonNull(acceptor),
            genesis,
            topology,
            config.readStoreOptions(),
            config.readWatchtowerCredentials(),
            config::readSupportAgents,
            permissions);
        yield Runnable::run;
      }
      // GatewayListeners starts it, with the loops that it needs.
      case GATEWAY -> Runnable::run;
      case ZONE ->
          GroupNode.start(
                  environment,
                  Objects.requireNonNull(clients),
                  genesis,
                  topology,
                  settings.resolveZoneOptions(),
                  config::findZoneKey,
                  permissions,
                  latency)
              ::prepareShutdown;
    };
  }
}
