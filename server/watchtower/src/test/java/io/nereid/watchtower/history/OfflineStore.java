package io.nereid.watchtower.history;

import io.nereid.peer.api.Route;
import io.nereid.peer.ledger.LedgerClient;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Genesis;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.PrometheusMetrics;
import io.nereid.runtime.net.MultiplexedNetwork;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Topologies;
import io.nereid.watchtower.acceptor.AcceptorEnvironment;
import io.nereid.watchtower.acceptor.AcceptorState;
import io.nereid.watchtower.acceptor.BlockAcceptor;
import io.nereid.watchtower.acceptor.History;
import io.nereid.watchtower.acceptor.LogEvent;
import io.nereid.watchtower.acceptor.ZoneChain;
import io.nereid.watchtower.block.BlockLocation;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.history.log.HistoryStore;
import io.nereid.watchtower.history.log.StoreOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A watchtower's files without peers, to which a test adds blocks directly. Owned by its loop. */
final class OfflineStore implements History {
  final List<ZoneChain> chains = new ArrayList<>();
  final HistoryStore store;

  OfflineStore(EventLoop loop, Disk disk, Genesis genesis, StoreOptions options) {
    Network network =
        new MultiplexedNetwork(NodeId.ofWatchtower(0)) {
          @Override
          protected void transmit(Route route, byte[] payload) {}
        };
    Topology topology = Topologies.create(genesis.zones().size(), 3);
    store =
        new HistoryStore(
            new Environment(loop, network, disk, new Router(), new PrometheusMetrics()),
            loop,
            genesis,
            topology.listAssignedZones(network.getLocalNode()),
            options,
            (log, replayed) -> {
              chains.addAll(replayed);
              return new BlockAcceptor(
                  new AcceptorEnvironment(loop, network, loop),
                  this,
                  new PrometheusMetrics(),
                  topology,
                  log,
                  replayed,
                  new AtomicFile(disk, "process-numbers"),
                  1);
            });
  }

  /** Appends and indexes the next block of its zone. */
  void releaseBlock(DecodedBlock block) {
    ZoneChain chain = chains.get(block.proven().getHeader().zone());
    byte[] record = block.record().array();
    BlockLocation location = BlockLocation.of(store.getLog().append(record), record);
    chain.append(
        new ZoneChain.StoredBlock(block, chain.computeBooks(block.proven().getBlock()), location));
    chain.markSynced(block.id());
    store.applyEvents(List.of(new LogEvent.BlockReleased(chain.releaseNext())));
  }

  @Override
  public void applyUpdate(List<LogEvent> events, List<AcceptorState> states) {
    store.applyEvents(events);
  }

  @Override
  public void reportEquivocation(SignedHeader stored, SignedHeader other) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void readHeader(int zone, long height, Consumer<@Nullable SignedHeader> callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void readPayloads(
      int zone, long fromHeight, long toHeight, Consumer<List<Bytes>> callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void fetchBlocks(
      int zone, long fromHeight, long toHeight, Consumer<List<DecodedBlock>> callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void discardLease() {}

  @Override
  public LedgerClient getLedger() {
    throw new UnsupportedOperationException();
  }
}
