package io.nereid.merchant;

import io.nereid.client.ChannelViewer;
import io.nereid.client.Connection;
import io.nereid.client.Signer;
import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.merchant.api.ApiRouter;
import io.nereid.merchant.api.ChannelRoutes;
import io.nereid.merchant.api.EventRoutes;
import io.nereid.merchant.api.GrantIntake;
import io.nereid.merchant.api.GrantRoutes;
import io.nereid.merchant.api.InvoiceRoutes;
import io.nereid.merchant.api.LimitCharges;
import io.nereid.merchant.api.ListRoutes;
import io.nereid.merchant.api.PayoutRoutes;
import io.nereid.merchant.api.RefundRoutes;
import io.nereid.merchant.leader.LeaderElection;
import io.nereid.merchant.leader.Monitors;
import io.nereid.merchant.leader.ZoneMonitor;
import io.nereid.merchant.store.ChargeReferences;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.RestoreGuard;
import io.nereid.merchant.store.Schema;
import io.nereid.merchant.store.StartupQueue;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.netty.HttpLimits;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpServer;
import io.nereid.runtime.netty.ServerTls;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A merchant's server. Every server on a database serves the API. One, the leader, also follows the
 * channel, pays and sends webhooks.
 */
public final class MerchantServer implements AutoCloseable {
  private static final Duration ZONE_TIMEOUT = Duration.ofSeconds(5);

  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final NettyEventLoop loop;
  private final WalletDirectory.Lock walletLock;
  private final Connection connection;
  private final Monitors monitors;
  private final LeaderElection election;
  private final String url;

  /**
   * Starts a server. Without {@code tls}, {@code address} must be loopback. The caller closes
   * {@code database}.
   */
  public MerchantServer(
      MerchantConfig config,
      Database database,
      InetSocketAddress address,
      @Nullable ServerTls tls) {
    Signer signer = config.signer();
    signer.requireOwnerKey("a merchant server");
    Schema.migrate(database, signer.networkId(), signer.address());
    // A standby must learn now, not at a takeover, that its wallet is in use or damaged.
    Wallet.open(config.wallet(), signer).close();
    RestoreGuard guard = new RestoreGuard(database, config.wallet().path());
    guard.checkDatabase();
    StartupQueue startupQueue = new StartupQueue(database);
    this.walletLock = config.wallet().lockStore();
    this.connection = config.wallet().connect();
    this.monitors = new Monitors(config, database, guard, startupQueue);
    ZoneMonitor zone = monitors.getZone();
    this.loop = NettyEventLoop.start("merchant-api", 1, failure::complete);
    this.election =
        new LeaderElection(
            config, database, monitors, guard, startupQueue, walletLock.disk(), failure::complete);
    try {
      ChannelViewer viewer = new ChannelViewer(connection, signer.toCredentials(), ZONE_TIMEOUT);
      Router router = new Router();
      ApiRouter api = new ApiRouter(loop, router, database, monitors.getHealth());
      new InvoiceRoutes(database, signer, zone).addRoutes(api);
      LimitCharges charges =
          new LimitCharges(database, connection, signer.toCredentials(), monitors.getSpending());
      new RefundRoutes(database, viewer, zone, charges).addRoutes(api);
      new PayoutRoutes(
              database, signer.address(), connection, zone, charges, monitors.getCancellations())
          .addRoutes(api);
      new GrantRoutes(
              database,
              new GrantIntake(database, connection, signer, zone),
              new ChargeReferences(signer.key()),
              zone)
          .addRoutes(api);
      new ListRoutes(database, viewer).addRoutes(api);
      new EventRoutes(database).addRoutes(api);
      new ChannelRoutes(database, viewer, election::isLeader).addRoutes(api);
      int port =
          new NettyHttpServer(loop, router, HttpLimits.DEFAULT, tls, new AtomicInteger())
              .listen(address)
              .getPort();
      String host = address.getHostString();
      this.url =
          (tls == null ? "http://" : "https://")
              + (host.contains(":") ? "[" + host + "]" : host)
              + ":"
              + port;
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    if (tls != null) {
      loop.execute(() -> loop.scheduleRepeating(Duration.ofHours(1), tls::rotateTicketKeys));
    }
    election.start();
  }

  public String getUrl() {
    return url;
  }

  public boolean isLeader() {
    return election.isLeader();
  }

  /** Blocks until the server has a failure that it cannot recover from. */
  public Throwable waitForFailure() {
    return failure.join();
  }

  /** Stops, and releases the lease. */
  @Override
  public void close() {
    loop.close();
    election.close();
    monitors.close();
    connection.close();
    walletLock.close();
  }
}
