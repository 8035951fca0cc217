package io.nereid.testkit.chaos.exit;

import io.nereid.client.Wallet;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.disk.LocalDisk;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.NodeSettings;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.chaos.exit.CrowdWorkload.Crowd;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Makes every watchtower's archive fail after a payment has moved there. Payments go on; then the
 * zone is destroyed, and the payee, who never read the credit, exits.
 */
final class ArchiveOutage extends CrowdScenario {
  private static final long DEPOSIT = 100_000;
  private static final long PAYMENT = 30_000;
  private static final Duration OUTAGE_READ_TIMEOUT = Duration.ofSeconds(3);
  private static final Map<String, Number> STORE_SETTINGS =
      Map.of(
          "flush_log_bytes",
          256 << 10,
          "segment_bytes",
          256 << 10,
          "local_segments",
          2,
          "local_index_bytes",
          0);

  /** Where the watchtowers archive their history. */
  interface Archive {
    /** Runs before each watchtower is restarted with a small log. */
    default void configureNode(Deployment deployment, NodeId watchtower) {}

    /** Makes every read and write of {@code watchtower} fail from now on. */
    void beginOutage(ChaosRun run, NodeId watchtower);
  }

  private final ExitOptions options;
  private final Archive archive;

  /** Uses each watchtower's own directory. */
  ArchiveOutage(ExitOptions options) {
    this(options, ArchiveOutage::breakDirectory);
  }

  ArchiveOutage(ExitOptions options, Archive archive) {
    super(Crowd.NONE);
    this.options = options;
    this.archive = archive;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    return options.configureLedger(cluster, 100, 80);
  }

  @Override
  public boolean endsIdle() {
    return false;
  }

  @Override
  public void run(ChaosRun run) {
    List<NodeId> watchtowers = Zones.listWatchtowers(run, ZONE);
    writeSettings(run.getCluster().getDeployment(), STORE_SETTINGS, 100, archive::configureNode);
    restartNodes(run);
    SigningKey payeeKey = SigningKey.generate(run.getRandom());
    try (Wallet payer = createWallet(run, SigningKey.generate(run.getRandom()));
        Wallet payee = createWallet(run, payeeKey)) {
      Wallets.requireFinal(
          "the deposit",
          payer.deposit(run.getCluster().getTreasuryKey(), DEPOSIT, "funds").status());
      payPayee(payer, payee, "first");
      payPayee(payer, payee, "second");
      Bytes original =
          readReceipts(run, payeeKey, watchtowers.getFirst(), Waits.RECOVERY_TIMEOUT).join();
      waitForTrims(run, watchtowers);
      for (NodeId node : watchtowers) {
        run.require(
            readReceipts(run, payeeKey, node, Waits.RECOVERY_TIMEOUT).join().equals(original),
            "ArchivedReceipts",
            node + " returns other receipts from its archive than before");
      }

      // Only the restart, which empties the caches, counts as a fault. P4 holds during the rest of
      // the outage.
      try (var _ = run.beginFault("archive-outage", "every watchtower")) {
        watchtowers.forEach(node -> archive.beginOutage(run, node));
        watchtowers.forEach(run.getCluster()::kill);
        watchtowers.forEach(run.getCluster()::start);
        run.waitUntilHealthy();
      }
      run.require(
          readReceipts(run, payeeKey, watchtowers.getFirst(), OUTAGE_READ_TIMEOUT)
              .handle((_, failure) -> failure != null)
              .join(),
          "ArchiveIsDown",
          "an archived receipt was read during the outage");
      run.recordMeasurement(
          "payment_during_outage_ms", run.waitForPayment(System.nanoTime(), ZONE, ZONE + 1));
      Wallets.requireFinal(
          "a payment of a channel with archived states",
          payer
              .pay(
                  run.getClients().addChannel(ZONE, SigningKey.generate(run.getRandom())),
                  PAYMENT,
                  "third")
              .status());
      exitFromLostZone(run, payee);
    }
  }

  private static void payPayee(Wallet payer, Wallet payee, String reference) {
    Wallets.requireFinal(
        "payment " + reference, payer.pay(payee.getAddress(), PAYMENT, reference).status());
  }

  /**
   * Returns the encoding of both credits. The first is not its chain's last, so no watchtower
   * retains it.
   */
  private static CompletableFuture<Bytes> readReceipts(
      ChaosRun run, SigningKey key, NodeId watchtower, Duration timeout) {
    return run.getClients()
        .callAsync(
            network ->
                network
                    .createReader(ReadCredentials.ofOwner(ZONE, key), network.getServer(watchtower))
                    .readPage(Chain.CREDITS, 1, 2, timeout))
        .thenApply(
            page -> {
              run.require(
                  page.records().size() == 2,
                  "ArchivedReceipts",
                  watchtower + " returns " + page.records().size() + " credits, expected 2");
              return new Bytes(Codec.of(CreditRecord.class).toListCodec().encode(page.records()));
            });
  }

  private void exitFromLostZone(ChaosRun run, Wallet payee) {
    LedgerTally ledger = new LedgerTally(run);
    var _ = run.beginFault("destroy-zone", "zone " + ZONE);
    Zones.destroyReplicas(run, ZONE);
    silenceZone(ZONE);
    payee.exit();
    ledger.waitUntil("the exit", 0, _ -> ledger.getExits().size() == 1);
    ledger.waitForPayouts();
    run.recordMeasurement("exits_paid_exactly", WalletExit.countExact(run, payee, 2 * PAYMENT));
    ledger.waitForDeliveries(ZONE);
    Zones.waitForOtherZones(run, ledger, ZONE);
  }

  private static Wallet createWallet(ChaosRun run, SigningKey key) {
    return Wallets.openWallet(Wallets.createWallet(run, ZONE, key));
  }

  /**
   * Blocks leave a log only after a snapshot, which a zone uploads every {@code entriesPerUpload}.
   */
  static void writeSettings(
      Deployment deployment,
      Map<String, Number> store,
      int entriesPerUpload,
      BiConsumer<Deployment, NodeId> watchtowerConfigurer) {
    for (NodeId node : deployment.readNetwork().topology().listPeerNames()) {
      if (node.role() == NodeId.Role.WATCHTOWER) {
        NodeSettings.writeSettings(deployment, node, "store", store);
        watchtowerConfigurer.accept(deployment, node);
      } else if (node.role() == NodeId.Role.ZONE) {
        NodeSettings.writeSettings(
            deployment, node, "zone", Map.of("entries_per_upload", entriesPerUpload));
      }
    }
  }

  private static void restartNodes(ChaosRun run) {
    LocalCluster cluster = run.getCluster();
    List<NodeId> nodes =
        cluster.listProcesses().stream().filter(node -> !node.equals(NodeId.LEDGER)).toList();
    try (var _ = run.beginFault("restart", "every node but the ledger")) {
      nodes.forEach(cluster::kill);
      nodes.forEach(cluster::start);
      run.waitUntilHealthy();
    }
  }

  /**
   * Waits until each watchtower has deleted the segments that it has now, and then the index files
   * that it has by then.
   */
  private static void waitForTrims(ChaosRun run, List<NodeId> watchtowers) {
    waitForDeletion(run, watchtowers, "blocks", ".log");
    waitForDeletion(run, watchtowers, "index", ".run");
  }

  private static void waitForDeletion(
      ChaosRun run, List<NodeId> watchtowers, String directoryName, String suffix) {
    List<Path> files = new ArrayList<>();
    for (NodeId node : watchtowers) {
      Path directory =
          run.getCluster().getDataDirectory(node).resolve("state").resolve(directoryName);
      new LocalDisk(directory)
          .listFiles().stream()
              .filter(name -> name.endsWith(suffix))
              .forEach(name -> files.add(directory.resolve(name)));
    }
    Waits.waitUntil("the deletion of " + files, () -> files.stream().noneMatch(Files::exists));
  }

  /** Puts a file at the path of the packs' directory, which fails every read and write. */
  private static void breakDirectory(ChaosRun run, NodeId node) {
    Path archive = run.getCluster().getDataDirectory(node).resolve("state/archive");
    run.getCluster().pause(node);
    try (var directories = Files.newDirectoryStream(archive, "network-*")) {
      Path packs = directories.iterator().next();
      Files.move(packs, archive.resolve("unreachable"));
      Files.createFile(packs);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      run.getCluster().resume(node);
    }
  }
}
