package io.nereid.cluster.node;

import io.nereid.cluster.deploy.NodeDirectory;
import io.nereid.ledger.LedgerNode;
import io.nereid.protocol.core.Genesis;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.watchtower.WatchtowerNode;
import io.nereid.watchtower.store.StoreOptions;
import io.nereid.zone.ZoneNode;
import io.nereid.zone.leader.ZoneOptions;
import java.util.Objects;

/** Starts the server of a node's role. */
final class Servers {
  /** A running server. */
  interface Server {
    /** Hands over any leadership, then runs {@code onDone}. */
    void stop(Runnable onDone);
  }

  private Servers() {}

  /** Runs on the event loop. */
  static Server start(Environment environment, ClientConfig network, NodeDirectory config) {
    Genesis genesis = network.genesis();
    Topology topology = network.topology();
    NodeDirectory.Settings settings = config.readSettings();
    return switch (environment.network().getLocalNode().role()) {
      case LEDGER -> {
        LedgerNode.start(
            environment, genesis, topology, KeyFiles.read(config.getSigningKeyFile(0)));
        yield Runnable::run;
      }
      case WATCHTOWER -> {
        WatchtowerNode.start(
            environment,
            genesis,
            topology,
            Objects.requireNonNullElse(settings.store(), StoreOptions.DEFAULT));
        yield Runnable::run;
      }
      case ZONE ->
          ZoneNode.start(
                  environment,
                  genesis,
                  topology,
                  Objects.requireNonNullElse(settings.zone(), ZoneOptions.DEFAULT),
                  config::findSigningKey)
              ::prepareShutdown;
    };
  }
}
