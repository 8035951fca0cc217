package io.nereid.watchtower;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.peer.watchtower.RoutePings;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.api.SupportAgents;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.ledger.WatchtowerCredentials;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.watchtower.acceptor.AcceptorEnvironment;
import io.nereid.watchtower.api.WatchtowerServices;
import io.nereid.watchtower.history.WatchtowerStore;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.watchtower.history.read.ZoneArchive;
import java.util.List;
import java.util.function.Supplier;

/** A watchtower: it stores its zones' blocks before their release, and acts on them. */
public final class WatchtowerNode {
  private final List<ZoneArchive> archives;

  private WatchtowerNode(List<ZoneArchive> archives) {
    this.archives = archives;
  }

  /**
   * Starts the watchtower that {@code environment} names. Call on its event loop, which becomes
   * that of history.
   */
  public static WatchtowerNode start(
      Environment environment,
      AcceptorEnvironment acceptorEnvironment,
      Genesis genesis,
      Topology topology,
      StoreOptions options,
      WatchtowerCredentials credentials,
      Supplier<SupportAgents> supportAgents,
      Supplier<Permissions> permissions) {
    LedgerClient ledger = new LedgerClient(environment, genesis);
    ledger.followHead(topology::requireZones);
    WatchtowerStore store =
        new WatchtowerStore(
            environment,
            acceptorEnvironment,
            genesis,
            topology,
            ledger,
            options,
            credentials.generation());
    WatchtowerServices.start(
        environment, genesis, topology, ledger, store, credentials, supportAgents, permissions);
    RoutePings.start(environment, topology);
    return new WatchtowerNode(store.listArchives());
  }

  /** Returns the archives of the assigned zones, in zone order. */
  public List<ZoneArchive> listArchives() {
    return archives;
  }
}
