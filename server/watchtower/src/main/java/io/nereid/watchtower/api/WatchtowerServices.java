package io.nereid.watchtower.api;

import io.nereid.peer.api.ChannelReads;
import io.nereid.peer.api.GrantOperations;
import io.nereid.peer.api.LedgerHeadRoute;
import io.nereid.peer.api.Service;
import io.nereid.peer.api.WatchtowerOperations;
import io.nereid.peer.api.ZoneOperations;
import io.nereid.peer.gateway.GatewayEndpoint;
import io.nereid.peer.ledger.DeliveryResolver;
import io.nereid.peer.ledger.LedgerClient;
import io.nereid.peer.watchtower.FinalityResolver;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.api.SupportAgents;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.ledger.WatchtowerCredentials;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.watchtower.audit.AuditService;
import io.nereid.watchtower.audit.ReportSource;
import io.nereid.watchtower.duty.Duties;
import io.nereid.watchtower.history.WatchtowerStore;
import io.nereid.watchtower.history.read.ZoneArchive;
import java.util.List;
import java.util.function.Supplier;

/** Starts everything that a watchtower does with its archives: duties, the audit and HTTP. */
public final class WatchtowerServices {
  private WatchtowerServices() {}

  public static void start(
      Environment env,
      Genesis genesis,
      Topology topology,
      LedgerClient ledger,
      WatchtowerStore store,
      WatchtowerCredentials credentials,
      Supplier<SupportAgents> supportAgents,
      Supplier<Permissions> permissions) {
    List<ZoneArchive> archives = store.listArchives();
    Duties duties = new Duties(env, genesis, topology, ledger, archives, credentials);
    AuditService audit =
        new AuditService(
            env,
            genesis,
            topology,
            ledger,
            new ReportSource(
                store.listReaders(),
                duties,
                genesis.computeNetworkId(),
                credentials.toSigningKey()));
    Service service = GatewayEndpoint.startService(env);
    service.addEncoded(WatchtowerOperations.READ_AUDIT, new AuditRoute(env.loop(), audit));
    LedgerHeadRoute.add(service, ledger);
    new StatusRoutes(env, ledger, archives, duties).addRoutes();
    ArchiveHistory history =
        new ArchiveHistory(
            store.listReaders(),
            topology.getZoneCount(),
            store.getWatchtowers(),
            new FinalityResolver(store.getWatchtowers(), new DeliveryResolver(ledger)::resolvePage),
            false);
    ChannelReads reads = new ChannelReads(env.loop(), service, genesis.computeNetworkId(), history);
    service.addEncoded(
        WatchtowerOperations.READ_INCOMING_DEBITS, new IncomingDebitsRoute(reads, history));
    service.add(
        ZoneOperations.REVOKE_DELEGATE,
        new RevocationRoute(env.loop(), genesis.computeNetworkId(), history));
    service.add(WatchtowerOperations.READ_BLOCK_HASH, new BlockHashRoute(env.loop(), history));
    service.addEncoded(
        GrantOperations.READ_FEED,
        new FeedRoute(env.loop(), genesis.computeNetworkId(), permissions, history));
    env.router()
        .addRoute(
            "POST",
            "/v1/support/lookups",
            new SupportRoute(env, genesis.computeNetworkId(), supportAgents, history));
  }
}
