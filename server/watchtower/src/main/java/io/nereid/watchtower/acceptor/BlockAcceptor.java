package io.nereid.watchtower.acceptor;

import io.nereid.peer.watchtower.WitnessHead;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.runtime.net.Network;
import io.nereid.watchtower.block.BlockVerifier;
import io.nereid.watchtower.block.LogNote;
import java.util.Collection;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * History's handle on the acceptor. Its methods are called on history's loop, and take effect on
 * the acceptor's loop in the same order. A callback runs on history's loop, once {@link
 * History#applyUpdate} has received everything that the acceptor did before it answered. Callers
 * bound their open calls.
 */
public final class BlockAcceptor {
  private final EventLoop loop;
  private final HistoryFeed feed;
  private final BlockLog log;
  private final AcceptorZones zones;

  /**
   * Takes over the writes of {@code recordLog}, which was opened on the loop of {@code
   * environment}, and {@code chains}, which include those of the assigned zones.
   */
  public BlockAcceptor(
      AcceptorEnvironment environment,
      History history,
      Metrics metrics,
      Topology topology,
      RecordLog recordLog,
      Collection<ZoneChain> chains,
      AtomicFile numberFile,
      int keyGeneration) {
    this.loop = environment.loop();
    this.feed = new HistoryFeed(loop, environment.historyExecutor(), history, this::createState);
    this.log = new BlockLog(recordLog, chains, feed, loop);
    Network network = environment.network();
    this.zones =
        new AcceptorZones(
            new AcceptorContext(
                loop,
                network,
                topology,
                log,
                new BlockVerifier(loop, topology.getZoneCount()),
                new Incarnations(loop, numberFile, topology, network.getLocalNode(), keyGeneration),
                feed,
                new CatchUpBudget(feed),
                metrics.registerTimer(
                    "nereid_watchtower_store_seconds",
                    "Time from the arrival of a leader's block until it is checked and synced.")));
    metrics.registerGauge(
        "nereid_watchtower_history_lag_bytes",
        "Released blocks that history has not indexed yet.",
        feed::getLagBytes);
  }

  /** Returns the state after the replay. Must precede every other call. */
  public AcceptorState getInitialState(int zone) {
    return createState(zone);
  }

  /** Starts the zones, and has each loop watch the other. */
  public void start(EventLoop historyLoop) {
    loop.execute(
        () -> {
          zones.start();
          StallDetector.start(loop, "history", callback -> feed.post(_ -> loop.execute(callback)));
        });
    StallDetector.start(
        historyLoop,
        "the acceptor",
        callback -> loop.execute(() -> feed.post(_ -> callback.run())));
  }

  /**
   * Applies {@code head}, whose keys are {@code registry}, and which is fresh during {@code lease}.
   */
  public void applyLedgerHead(LedgerHead head, KeyRegistry registry, Lease lease) {
    loop.execute(() -> zones.applyLedgerHead(head, registry, lease));
  }

  /**
   * Appends {@code note}, and returns the size of its record. It is durable after the next flush.
   */
  public int appendNote(LogNote note) {
    byte[] record = note.encode();
    loop.execute(() -> log.appendNote(note, record));
    return record.length;
  }

  /** Runs {@code callback} once every earlier note and every released block is durable. */
  public void flushLog(Runnable callback) {
    loop.execute(() -> log.flush(() -> feed.post(_ -> callback.run())));
  }

  /** Runs {@code callback} once history has a state of {@code zone} from after this call. */
  public void awaitUpdate(int zone, Runnable callback) {
    loop.execute(
        () -> {
          feed.markChanged(zone);
          feed.post(_ -> callback.run());
        });
  }

  /** Causes one {@link LogEvent.CheckpointTaken}. */
  public void requestCheckpoint() {
    loop.execute(log::takeCheckpoint);
  }

  /** While {@code isFull}, no block is appended. */
  public void setIndexFull(boolean isFull) {
    loop.execute(() -> log.setIndexFull(isFull));
  }

  /**
   * Appends again the unreleased blocks of each chain that has one below {@code position}, so that
   * a dead zone does not hold the log's start back.
   */
  public void moveUnreleasedBlocks(long position) {
    loop.execute(() -> log.moveUnreleasedBlocks(position));
  }

  /** Deletes the log's segments that end at or before {@code position}. */
  public void deleteLogBefore(long position) {
    loop.execute(() -> log.deleteBefore(position));
  }

  /**
   * Passes on the header of the newest released block or a later one; null for any other height.
   */
  public void findHeader(int zone, long height, Consumer<@Nullable SignedHeader> callback) {
    queryZone(zone, store -> store.getChain().findHeader(height), callback);
  }

  /**
   * Passes on the last block, if the chain holds every block that this watchtower has acknowledged
   * and is valid under the cut of {@code generation}; otherwise null.
   */
  public void findWitnessHead(int zone, int generation, Consumer<@Nullable WitnessHead> callback) {
    queryZone(
        zone,
        store ->
            store.getTracker().isWitness(generation)
                ? store.getTracker().createWitnessHead()
                : null,
        callback);
  }

  /** Passes on the last block, if it may show a peer that its reads are current; otherwise null. */
  public void findReadWitnessHead(int zone, Consumer<@Nullable WitnessHead> callback) {
    queryZone(
        zone,
        store -> store.getTracker().isReadWitness() ? store.getTracker().createWitnessHead() : null,
        callback);
  }

  /** Takes a read witness's answer to a query that was sent in the state {@code recovery}. */
  public void receiveWitnessHead(int zone, WitnessHead head, AcceptorState.Recovery recovery) {
    loop.execute(
        () -> zones.getStore(zone).getTracker().receiveWitnessHead(head, recovery.incarnations()));
  }

  private <T> void queryZone(
      int zone, Function<ZoneStore, @Nullable T> query, Consumer<@Nullable T> callback) {
    loop.execute(
        () -> {
          T result = query.apply(zones.getStore(zone));
          feed.post(_ -> callback.accept(result));
        });
  }

  private AcceptorState createState(int zone) {
    return zones.createState(zone);
  }
}
