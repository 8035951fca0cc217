package io.nereid.peer.watchtower;

import io.nereid.peer.api.PageQuery;
import io.nereid.peer.watchtower.QueryTopics.Query;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A zone replica's connection to watchtowers. Create one per process, since it is the only receiver
 * of their messages. Owned by the event loop; no callback runs inside the call that registers it.
 *
 * <p>A query tries each of the zone's watchtowers and yields null if none answers in time.
 */
public final class WatchtowerClient {
  static final Duration QUERY_TIMEOUT = Duration.ofMillis(1_200);
  static final Duration BULK_TIMEOUT = Duration.ofSeconds(6);

  /** A new leader waits this long for the third stored height. */
  private static final Duration LAST_HEIGHT_TIMEOUT = Duration.ofMillis(30);

  private final Environment environment;
  private final Topology topology;
  private final QueryDispatcher dispatcher;
  private final Map<Integer, BlockReleaser> releasers = new HashMap<>();

  public WatchtowerClient(Environment environment, Topology topology) {
    this.environment = environment;
    this.topology = topology;
    this.dispatcher = new QueryDispatcher(environment.loop(), environment.network());
    environment
        .network()
        .subscribe(
            ReleaseTopics.ACKNOWLEDGEMENTS,
            (sender, acknowledgement) -> {
              BlockReleaser releaser = releasers.get(acknowledgement.zone());
              if (releaser != null) {
                releaser.receiveAcknowledgement(sender, acknowledgement);
              }
            });
  }

  /**
   * Starts the releaser of one leadership, and stops the zone's previous one.
   *
   * @param onReleased receives each higher height that two watchtowers have synced
   * @param leadershipBarrier runs its argument once this replica is known to have led at some time
   *     after the call and has appended every block committed before it; it may drop the argument.
   *     A restarted watchtower needs this while one of its peers is down.
   */
  public BlockReleaser startReleasing(
      int zone,
      int generation,
      long releasedHeight,
      LongConsumer onReleased,
      Consumer<Runnable> leadershipBarrier) {
    BlockReleaser releaser =
        new BlockReleaser(
            environment,
            topology.getWatchtowers(zone),
            generation,
            releasedHeight,
            onReleased,
            leadershipBarrier);
    BlockReleaser previous = releasers.put(zone, releaser);
    if (previous != null) {
      previous.stop();
    }
    return releaser;
  }

  /** Reads a state chain as of the released block {@code minHeight} or a later one. */
  public void queryStates(
      Address channel,
      long fromSequence,
      int limit,
      @Nullable String reference,
      long minHeight,
      Consumer<@Nullable StatePage> callback) {
    PageQuery page = new PageQuery(channel, fromSequence, limit, reference);
    sendQuery(
        channel.zone(), new QueryTopics.States(page, minHeight), QueryTopics.STATE_PAGE, callback);
  }

  /** Reads a credit chain as of the released block {@code minHeight} or a later one. */
  public void queryCredits(
      Address channel,
      long fromSequence,
      int limit,
      @Nullable String reference,
      long minHeight,
      Consumer<@Nullable CreditPage> callback) {
    PageQuery page = new PageQuery(channel, fromSequence, limit, reference);
    sendQuery(
        channel.zone(),
        new QueryTopics.Credits(page, minHeight),
        QueryTopics.CREDIT_PAGE,
        callback);
  }

  /**
   * Reads what {@code zone} has released to {@code peerZone}, from the segment that contains {@code
   * fromLinkSequence}. The caller verifies the segments.
   */
  public void queryDebitSegments(
      int zone,
      int peerZone,
      long fromLinkSequence,
      Consumer<@Nullable List<DebitSegment>> callback) {
    sendQuery(
        zone,
        new QueryTopics.DebitSegments(peerZone, fromLinkSequence),
        QueryTopics.DEBIT_SEGMENTS,
        callback);
  }

  /** Like {@link #queryDebitSegments}, for the credits of {@code zone} from {@code peerZone}. */
  public void queryCreditSegments(
      int zone,
      int peerZone,
      long fromLinkSequence,
      Consumer<@Nullable List<CreditSegment>> callback) {
    sendQuery(
        zone,
        new QueryTopics.CreditSegments(peerZone, fromLinkSequence),
        QueryTopics.CREDIT_SEGMENTS,
        callback);
  }

  /** Reads a few MiB of consecutive released blocks; none if {@code fromHeight} is not released. */
  public void queryBlocks(
      int zone, long fromHeight, Consumer<@Nullable List<SignedBlock>> callback) {
    dispatcher.send(
        topology.getWatchtowers(zone),
        zone,
        new QueryTopics.Blocks(fromHeight),
        WatchtowerClient::decodeBlocks,
        BULK_TIMEOUT,
        callback);
  }

  /**
   * Reads the last stored blocks of at least two recovered watchtowers, or null if fewer answer.
   * Every released block is in the chain of one of them.
   */
  public void queryRecoveredHeads(
      int zone, int generation, Consumer<@Nullable List<BlockId>> callback) {
    Consumer<List<BlockId>> onHeads =
        heads -> callback.accept(heads.size() < Topology.WATCHTOWER_QUORUM ? null : heads);
    new QuorumQuery<>(environment.loop(), LAST_HEIGHT_TIMEOUT, onHeads)
        .send(
            dispatcher,
            topology.getWatchtowers(zone),
            zone,
            new QueryTopics.RecoveredHead(generation),
            QueryTopics.BLOCK_ID);
  }

  /**
   * Uploads the state after the released block {@code height}. {@code onDone} runs once each
   * watchtower has stored it or failed; a snapshot only shortens a rebuild.
   */
  public void uploadSnapshot(int zone, long height, List<byte[]> chunks, Runnable onDone) {
    createTransfer(zone).upload(new ZoneSnapshot(height, chunks), onDone);
  }

  /** Downloads the newest snapshot up to {@code maxHeight}, or {@link ZoneSnapshot#NONE}. */
  public void downloadSnapshot(
      int zone, long maxHeight, Consumer<@Nullable ZoneSnapshot> callback) {
    createTransfer(zone).download(maxHeight, callback);
  }

  private SnapshotTransfer createTransfer(int zone) {
    return new SnapshotTransfer(
        environment.loop(), dispatcher, zone, topology.getWatchtowers(zone));
  }

  private <T> void sendQuery(
      int zone, Query query, Codec<T> codec, Consumer<@Nullable T> callback) {
    BlockReleaser releaser = releasers.get(zone);
    if (releaser != null) {
      releaser.sendPendingNotice(); // The query may name a height that was just released.
    }
    dispatcher.send(
        topology.getWatchtowers(zone), zone, query, codec::decode, QUERY_TIMEOUT, callback);
  }

  private static List<SignedBlock> decodeBlocks(byte[] body) {
    return QueryTopics.ENCODED_BLOCKS.decode(body).stream()
        .map(block -> ReleaseTopics.BLOCKS.codec().decode(block.array()))
        .toList();
  }
}
