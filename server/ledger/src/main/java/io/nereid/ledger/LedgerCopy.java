package io.nereid.ledger;

import io.nereid.ledger.contract.Contract;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.replication.CommandLog;
import io.nereid.replication.LogId;
import io.nereid.replication.RaftLog;
import io.nereid.replication.ReplicatedLog;
import io.nereid.replication.ServerLatency;
import io.nereid.replication.SingleMemberLog;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.metrics.LabeledMetrics;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This process as a member of the ledger's log, of one or of three. It applies the committed
 * updates to the chain, and has a {@link LedgerLeader} while it leads. Owned by the event loop.
 *
 * <p>The blocks are never deleted, so a snapshot of the log holds only a {@link Position} in the
 * chain's files, and a copy that lacks records fetches them with a {@link CatchUp}.
 */
final class LedgerCopy {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerCopy.class);
  private static final String LOG_DIRECTORY = "replicated-log";
  private static final String MARKER_NAME = "has-copies";

  private static final Codec<Fragment> FRAGMENT_CODEC = Codec.of(Fragment.class).withVersion(1);
  private static final Codec<Checkpoint> CHECKPOINT_CODEC =
      Codec.of(Checkpoint.class).withVersion(1);

  /** A part of an encoded {@link Update}, which may exceed one command. */
  record Fragment(boolean isFirst, boolean isLast, Bytes content) {}

  /**
   * A snapshot's first chunk. The fragments of an incomplete update follow it.
   *
   * @param appliedHeight of the log's last block, which {@code files} may exceed
   */
  record Checkpoint(Position files, long appliedHeight) {}

  private record Offer(NodeId leader, long index) {}

  private final Environment env;
  private final Genesis genesis;
  private final Chain chain;
  private final LedgerOptions options;
  private final boolean hasPeers;
  private final LongConsumer blockTimer;
  private final List<Runnable> leadershipListeners = new ArrayList<>();
  private final CatchUp catchUp;

  /** Null while this copy catches up before it joins. */
  private @Nullable CommandLog log;

  private @Nullable LedgerLeader leader;

  LedgerCopy(
      Environment env, Genesis genesis, boolean hasPeers, Chain chain, LedgerOptions options) {
    this.env = env;
    this.genesis = genesis;
    this.hasPeers = hasPeers;
    this.chain = chain;
    this.options = options;
    this.blockTimer =
        env.metrics()
            .registerTimer("nereid_ledger_block_seconds", "Time to build and commit a block");
    this.catchUp = new CatchUp(env, chain);
    recordMembership();
  }

  /**
   * A peer that has heard from this copy relies on it never to make a block alone again, even if
   * the log never starts. So the marker is durable before the first answer.
   */
  private void recordMembership() {
    Disk disk = env.disk();
    boolean hasMarker = disk.listFiles().contains(MARKER_NAME);
    if (hasPeers && !hasMarker) {
      new AtomicFile(disk, MARKER_NAME).write(new byte[0]);
    } else if (!hasPeers && hasMarker) {
      throw new IllegalStateException(
          "%s belongs to a ledger of three copies, but %s lists one; install the current file"
              .formatted(disk, ClientConfig.FILE_NAME));
    }
    // An earlier process may have ended between the marker's rename and its sync.
    disk.syncDirectory();
  }

  void start() {
    new RecordServer(env, chain, this::getMembership).start();
    if (hasPeers) {
      joinAfterCatchUp();
    } else {
      log = new SingleMemberLog(env, new Machine());
    }
  }

  /** Runs {@code listener} whenever {@link #getLeader} has changed. */
  void addLeadershipListener(Runnable listener) {
    leadershipListeners.add(listener);
  }

  boolean hasPeers() {
    return hasPeers;
  }

  /** Returns null unless this copy leads. */
  @Nullable LedgerLeader getLeader() {
    return leader;
  }

  /** Returns the copy that this one believes to lead, which may be itself. */
  @Nullable NodeId findLeaderNode() {
    return log == null ? null : log.getLeader();
  }

  boolean isCaughtUp() {
    return log != null && log.isCaughtUp() && log.getLeader() != null;
  }

  /** See {@link CommandLog#reportReadiness}. */
  void reportReadiness(int readiness) {
    if (log != null) {
      log.reportReadiness(readiness);
    }
  }

  void prepareShutdown(Runnable onDone) {
    if (log == null) {
      catchUp.cancel();
      onDone.run();
    } else {
      log.prepareShutdown(onDone);
    }
  }

  private CopyTopics.Membership getMembership() {
    if (!hasPeers) {
      return CopyTopics.Membership.SINGLE;
    }
    return log == null ? CopyTopics.Membership.STARTING : CopyTopics.Membership.JOINED;
  }

  /**
   * The blocks that precede the log, from the time without copies, are in no entry. So the log
   * cannot keep a copy that lacks them from leading, and each first fetches them: from a peer that
   * has joined, or from both peers once neither is a single ledger that still makes blocks.
   */
  private void joinAfterCatchUp() {
    log = null;
    catchUp.start(
        null,
        sources ->
            sources.containsValue(CopyTopics.Membership.JOINED)
                || (sources.size() == NodeId.LEDGER_COPIES.size() - 1
                    && !sources.containsValue(CopyTopics.Membership.SINGLE)),
        () -> {
          LOG.info("Joins the ledger's copies at block {}", chain.getHeight());
          // The label keeps the log's health checks from replacing the chain's.
          Metrics metrics = new LabeledMetrics(env.metrics(), "log", "ledger");
          ReplicatedLog joined =
              RaftLog.start(
                  new Environment(
                      env.loop(),
                      env.network(),
                      env.disk().openDirectory(LOG_DIRECTORY),
                      env.router(),
                      metrics),
                  new LogId(genesis.computeNetworkId(), "ledger/" + LOG_DIRECTORY),
                  new Machine(),
                  options.getLogSnapshotPolicy(),
                  new ServerLatency());
          joined.avoidElections(options.leaderTimeout());
          log = joined;
        });
  }

  private void proposeUpdate(Update update) {
    byte[] encoded = Update.CODEC.encode(update);
    for (int start = 0; start < encoded.length; start += LedgerLimits.MAX_FRAGMENT_BYTES) {
      int end = Math.min(encoded.length, start + LedgerLimits.MAX_FRAGMENT_BYTES);
      Bytes content = new Bytes(Arrays.copyOfRange(encoded, start, end));
      Objects.requireNonNull(log)
          .propose(FRAGMENT_CODEC.encode(new Fragment(start == 0, end == encoded.length, content)));
    }
  }

  private void setLeader(@Nullable LedgerLeader next) {
    LedgerLeader prior = leader;
    leader = next;
    if (prior != null) {
      prior.stop();
    }
    leadershipListeners.forEach(Runnable::run);
  }

  /** The state machine of one start of the log. */
  private final class Machine implements ReplicatedLog.StateMachine {
    private final List<byte[]> fragments = new ArrayList<>();
    private long appliedHeight;
    private long leadershipChangeCount;

    /** The snapshot that this copy catches up with, if any. */
    private @Nullable Offer pendingOffer;

    /** The files cover this snapshot. Another leader's may name a later position in them. */
    private @Nullable Offer restorableOffer;

    @Override
    public int getSupportedVersion() {
      return Contract.RULES_VERSION;
    }

    @Override
    public void apply(byte[] command) {
      Fragment fragment = FRAGMENT_CODEC.decode(command);
      if (fragment.isFirst) {
        fragments.clear(); // An earlier leader's update may have remained incomplete.
      }
      fragments.add(fragment.content.array());
      if (fragment.isLast) {
        byte[] encoded = Encoder.collectBytes(out -> fragments.forEach(out::writeRaw));
        fragments.clear();
        applyUpdate(Update.CODEC.decode(encoded));
      }
    }

    private void applyUpdate(Update update) {
      chain.applyUpdate(update);
      if (update.block() != null) {
        appliedHeight = update.block().header().height();
      }
      if (leader != null) {
        leader.onApplied();
      }
    }

    /** Each block's header commits to the contract, and the chain has compared it. */
    @Override
    public Hash computeDigest() {
      return Domain.hashUntagged(out -> out.writeLong(appliedHeight).writeInt(fragments.size()));
    }

    @Override
    public ReplicatedLog.Snapshot takeSnapshot() {
      List<byte[]> chunks = new ArrayList<>(fragments);
      chunks.addFirst(CHECKPOINT_CODEC.encode(new Checkpoint(chain.getPosition(), appliedHeight)));
      return new ReplicatedLog.Snapshot() {
        @Override
        public void writeChunks(Consumer<byte[]> sink) {
          chunks.forEach(sink);
        }

        @Override
        public void runWhenDurable(Runnable task) {
          chain.runWhenDurable(task);
        }
      };
    }

    /** The leader's files cover its snapshot, so a catch-up that starts after the offer does. */
    @Override
    public boolean prepareRestore(NodeId source, long index) {
      Offer offer = new Offer(source, index);
      if (!offer.equals(restorableOffer) && !offer.equals(pendingOffer)) {
        pendingOffer = offer;
        catchUp.start(
            source, sources -> sources.containsKey(source), () -> restorableOffer = offer);
      }
      return offer.equals(restorableOffer);
    }

    @Override
    public void restoreSnapshot(Iterator<byte[]> chunks) {
      Checkpoint checkpoint = CHECKPOINT_CODEC.decode(chunks.next());
      if (!chain.getPosition().covers(checkpoint.files)) {
        throw new CorruptDataException(
            "the snapshot needs the files at %s, but they end at %s"
                .formatted(checkpoint.files, chain.getPosition()));
      }
      appliedHeight = checkpoint.appliedHeight;
      fragments.clear();
      chunks.forEachRemaining(fragments::add);
    }

    @Override
    public void onLeadershipGained() {
      catchUp.cancel();
      pendingOffer = null;
      long changeCount = ++leadershipChangeCount;
      chain.runWhenDurable(
          () -> {
            if (changeCount == leadershipChangeCount) {
              setLeader(
                  new LedgerLeader(
                      env.loop(), chain, genesis, blockTimer, LedgerCopy.this::proposeUpdate));
            }
          });
    }

    @Override
    public void onLeadershipLost() {
      leadershipChangeCount++;
      setLeader(null);
    }

    @Override
    public void onDiscarded() {
      onLeadershipLost();
      joinAfterCatchUp();
    }
  }
}
