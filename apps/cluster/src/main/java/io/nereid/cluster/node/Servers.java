package io.nereid.cluster.node;

import io.nereid.cluster.ClusterException;
import io.nereid.cluster.deploy.NodeDirectory;
import io.nereid.ledger.LedgerNode;
import io.nereid.peer.gateway.TunnelEndpoint;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.DisputeSummary;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.watchtower.WatchtowerNode;
import io.nereid.zone.GroupNode;
import io.nereid.zone.leader.ZoneOptions;
import io.nereid.zone.replica.ReplicaKey;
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
    TunnelEndpoint.start(environment);
    return switch (environment.network().getLocalNode().role()) {
      case LEDGER -> {
        LedgerNode.start(
            environment,
            genesis,
            topology,
            KeyFiles.read(config.getSigningKeyFile(0)),
            Objects.requireNonNullElse(
                settings.fallbackWindow(), DisputeSummary.getDefaultFallbackWindow(genesis)));
        yield Runnable::run;
      }
      case WATCHTOWER -> {
        WatchtowerNode.start(
            environment,
            genesis,
            topology,
            settings.resolveStoreOptions(),
            config.readWatchtowerCredentials());
        yield Runnable::run;
      }
      // GatewayListeners starts it, with the loops that it needs.
      case GATEWAY -> Runnable::run;
      case ZONE ->
          GroupNode.start(
                  environment,
                  genesis,
                  topology,
                  requireHeap(settings.resolveZoneOptions()),
                  (_, generation) -> {
                    SigningKey key = config.findSigningKey(generation);
                    return key == null ? null : new ReplicaKey(key, generation);
                  })
              ::prepareShutdown;
    };
  }

  /** A replica whose heap fills up before its zone does could not even restart. */
  private static ZoneOptions requireHeap(ZoneOptions options) {
    long requiredMib = Math.ceilDiv(options.computeRequiredHeapBytes(), 1 << 20);
    long heapMib = Runtime.getRuntime().maxMemory() >> 20;
    if (heapMib < requiredMib) {
      throw new ClusterException(
          "max_channels is %d, which needs -Xmx%dm in jvm.options, but the heap limit is %d MiB"
              .formatted(options.maxChannels(), requiredMib, heapMib));
    }
    return options;
  }
}
