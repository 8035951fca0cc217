package io.nereid.ledger;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the {@link CatchUp} of another copy. The files hold only what is committed, so a copy in
 * any state may serve them. Owned by the event loop.
 */
final class RecordServer {
  private static final Logger LOG = LoggerFactory.getLogger(RecordServer.class);

  private final EventLoop loop;
  private final Network network;
  private final Chain chain;
  private final Supplier<CopyTopics.Membership> membershipSource;
  private final Set<NodeId> servedPeers = new HashSet<>();

  RecordServer(Environment env, Chain chain, Supplier<CopyTopics.Membership> membershipSource) {
    this.loop = env.loop();
    this.network = env.network();
    this.chain = chain;
    this.membershipSource = membershipSource;
  }

  void start() {
    network.subscribe(
        CopyTopics.FETCHES,
        (peer, request) -> {
          if (peer.role() == NodeId.Role.LEDGER
              && network.getQueuedBytes(peer) < LedgerLimits.MAX_CATCH_UP_REPLY_BYTES
              && servedPeers.add(peer)) {
            Read read = new Read(request);
            chain.runWhenDurable(
                () -> loop.runBlocking(read::readRecords, () -> sendReply(peer, read)));
          }
        });
  }

  private void sendReply(NodeId peer, Read read) {
    servedPeers.remove(peer);
    if (read.reply != null) {
      network.send(peer, CopyTopics.RECORDS, read.reply);
    }
  }

  /** Covers the records that the chain had at its creation. */
  private final class Read {
    private final CopyTopics.FetchRecords request;
    private final CopyTopics.Membership membership = membershipSource.get();
    private final Iterator<TransferStore.Entry> transfers;
    private final Iterator<ZoneBlockStore.StoredBlock> zoneBlocks;
    private final Iterator<BlockStore.StoredBlock> blocks;
    private long byteCount;

    /** Null if a record is unreadable. The requester then asks the other copy. */
    private CopyTopics.@Nullable Records reply;

    Read(CopyTopics.FetchRecords request) {
      this.request = request;
      Position from = request.from();
      IntConsumer onBytesRead = count -> byteCount += count;
      transfers = chain.getTransfers().openReader(from.transferCount(), onBytesRead);
      zoneBlocks = chain.getZoneBlocks().openReader(from.zoneBlockCount(), onBytesRead);
      blocks = chain.openBlockReader(from.height() + 1, onBytesRead);
    }

    /** Blocks. */
    void readRecords() {
      try {
        reply =
            new CopyTopics.Records(
                request,
                membership,
                takeRecords(transfers),
                takeRecords(zoneBlocks),
                takeRecords(blocks),
                byteCount < LedgerLimits.MAX_CATCH_UP_REPLY_BYTES);
      } catch (UncheckedIOException | MalformedException e) {
        LOG.error("A record after {} is unreadable: {}", request.from(), e.getMessage());
      }
    }

    private <T> List<T> takeRecords(Iterator<T> source) {
      List<T> records = new ArrayList<>();
      while (byteCount < LedgerLimits.MAX_CATCH_UP_REPLY_BYTES && source.hasNext()) {
        records.add(source.next());
      }
      return records;
    }
  }
}
