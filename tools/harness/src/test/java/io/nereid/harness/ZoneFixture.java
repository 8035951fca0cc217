package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.peer.watchtower.CheckpointBooks;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.BooksAccumulator;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedNetwork;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.leader.ZoneOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Two zones with three watchtowers each, and a record of every block that leaves zone 0. */
abstract class ZoneFixture {
  static final int WINDOW = 40;

  final Simulation simulation = new Simulation(1);
  final SimulatedNetwork network = simulation.getNetwork();

  /** By height, the first block that a replica of zone 0 sent. */
  final NavigableMap<Long, SignedBlock> sentBlocks = new TreeMap<>();

  /** The headers that differ from an earlier one of the same generation and height. */
  final List<BlockHeader> conflictingHeaders = new ArrayList<>();

  final SimulatedCluster cluster = createCluster();
  final LedgerView ledger = new LedgerView(cluster);
  final List<Host> replicas = cluster.listReplicas(0);
  final List<Host> watchtowers = cluster.listWatchtowers(0);
  final Account alice = new Account(cluster, 0, 10_000);
  final Account bob = new Account(cluster, 0, 0);
  final Account carol = new Account(cluster, 1, 0);

  /** Called during construction, so an override must not read fields. */
  ZoneOptions getZoneOptions() {
    return ZoneOptions.DEFAULT;
  }

  int getChallengeWindow() {
    return WINDOW;
  }

  int getGatewayCount() {
    return 0;
  }

  boolean hasLedgerCopies() {
    return false;
  }

  void pay(Account sender, Account recipient, long amount) {
    assertThat(sender.submit(sender.sign(recipient, amount))).isInstanceOf(Outcome.Final.class);
  }

  /**
   * Pays 600 from Alice to Bob and stops zone 0. Returns the payment's block, which the first
   * watchtower has synced without learning of its release.
   */
  BlockId payWithoutReleaseNotice() {
    network.partition(watchtowers.subList(0, 1), watchtowers.subList(1, 3));
    network.dropMessages(
        message ->
            message
                .decode(ReleaseTopics.NOTICES)
                .filter(ReleaseTopics.Released.class::isInstance)
                .isPresent());
    Outcome.Final outcome = (Outcome.Final) alice.submit(alice.sign(bob, 600));
    replicas.forEach(Host::crash);
    ledger.runForBlocks(1);
    return BlockId.of(outcome.receipt().debit().inclusion().header());
  }

  Host waitForLeader(int zone) {
    return simulation.getHost(cluster.waitForLeader(zone));
  }

  static boolean failsCheck(Host host, String check) {
    return host.getMetrics().getHealthChecks().listFailures().stream()
        .anyMatch(failure -> failure.check().equals(check));
  }

  static void wipeDisk(Host host) {
    host.losePower();
    host.getDrive().wipe();
  }

  /** Does what a watchtower does with a checkpoint whose books the leader has omitted. */
  private SignedBlock restoreBooks(SignedBlock block) {
    if (block.entries().size() != 1
        || !(block.entries().getFirst() instanceof Entry.Checkpoint checkpoint)
        || !checkpoint.books().equals(CheckpointBooks.OMITTED)) {
      return block;
    }
    BooksAccumulator books =
        new BooksAccumulator(Books.createEmpty(cluster.getGenesis().zones().size()));
    sentBlocks
        .headMap(block.header().height())
        .values()
        .forEach(prior -> prior.entries().forEach(books::apply));
    return new SignedBlock(
        block.signedHeader(), List.of(CheckpointBooks.withBooks(checkpoint, books.toBooks())));
  }

  private SimulatedCluster createCluster() {
    network.addMessageObserver(
        message ->
            message
                .decode(ReleaseTopics.BLOCKS)
                .filter(block -> block.header().zone() == 0)
                .ifPresent(this::recordBlock));
    return new SimulatedCluster(
        simulation,
        SimulatedCluster.Options.ofZones(2)
            .withWatchtowers(6)
            .withGateways(getGatewayCount())
            .withLedgerCopies(hasLedgerCopies())
            .withBlockIntervalMillis(250)
            .withChallengeWindow(getChallengeWindow()),
        getZoneOptions(),
        StoreOptions.DEFAULT);
  }

  private void recordBlock(SignedBlock block) {
    BlockHeader header = block.header();
    BlockHeader first =
        sentBlocks.computeIfAbsent(header.height(), _ -> restoreBooks(block)).header();
    if (first.generation() == header.generation() && !first.equals(header)) {
      conflictingHeaders.add(header);
    }
  }

  /** Replaces the key of zone 0, whose replicas then load their state from the watchtowers. */
  void rebuildZone() {
    submitOrder(new OperatorOrder.RetireKey(0));
    ledger.runForBlocks(4);
    long cutHeight =
        watchtowers.stream()
            .mapToLong(
                host -> host.getMetrics().getValue("nereid_watchtower_synced_height", "zone", "0"))
            .max()
            .orElseThrow();
    Hash cutHash = sentBlocks.get(cutHeight).header().computeHash();
    SigningKey key = SigningKey.generate(simulation.getRandom());
    cluster.installZoneKey(0, 1, key);
    replicas.forEach(Host::crash);
    sentBlocks.tailMap(cutHeight, false).clear();
    submitOrder(new OperatorOrder.RegisterKey(1, key.getPublicKey(), cutHeight, cutHash));
    replicas.forEach(Host::start);
    ledger.runForBlocks(8);
  }

  void submitOrder(OperatorOrder.Action action) {
    cluster.submitClaim(
        new OperatorOrder(cluster.getGenesis().computeNetworkId(), 0, action)
            .sign(cluster.getOperatorKey()));
  }
}
