package io.nereid.peer.watchtower;

import io.nereid.peer.api.PageQuery;
import io.nereid.peer.watchtower.QueryTopics.Query;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's connection to watchtowers. Create one per process, since it is the only receiver of
 * their messages. Owned by the event loop; no callback runs inside the call that registers it.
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
  private final @Nullable ReleaseJournal journal;
  private final QueryDispatcher dispatcher;
  private final Map<Integer, BlockReleaser> releasers = new HashMap<>();

  public WatchtowerClient(Environment environment, Topology topology) {
    this(environment, topology, null);
  }

  /** {@code journal} receives the blocks that this client releases. */
  public WatchtowerClient(
      Environment environment, Topology topology, @Nullable ReleaseJournal journal) {
    this.journal = journal;
    this.environment = environment;
    this.topology = topology;
    this.dispatcher = new QueryDispatcher(environment.loop(), environment.network(), topology);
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
            journal,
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

  /** Adds released {@code blocks} to the journal, and runs {@code onDurable} once it is synced. */
  public void journalBlocks(List<SignedBlock> blocks, Runnable onDurable) {
    if (journal == null || blocks.isEmpty()) {
      environment.loop().execute(onDurable);
    } else {
      environment
          .loop()
          .compute(
              () -> blocks.stream().map(BlockReleaser::encodeBlock).toList(),
              payloads -> journal.appendAndSync(payloads, onDurable));
    }
  }

  /**
   * Reads a state chain as of {@code head} or later. A short page counts as no answer. Nothing
   * checks an empty search for a payment, after which a wallet pays, so that takes two watchtowers'
   * indexes.
   */
  public void queryStates(
      PageQuery query,
      KnownHead head,
      ReadPriority priority,
      Consumer<@Nullable StatePage> callback) {
    sendQuery(
        query.channel().zone(),
        new QueryTopics.States(query, head.blockHeight()),
        priority,
        createStateDecoder(query, head),
        page -> isEmptyPaymentSearch(query, page),
        callback);
  }

  /** Repeats at another watchtower the search whose answer at this one is {@code page}. */
  public void repeatSearch(
      PageQuery query, StatePage page, Consumer<@Nullable StatePage> callback) {
    int zone = query.channel().zone();
    Network network = environment.network();
    List<NodeId> peers =
        topology.getWatchtowers(zone).stream()
            .filter(peer -> !peer.equals(network.getLocalNode()))
            .toList();
    dispatcher.send(
        peers,
        zone,
        new QueryTopics.States(query, 0),
        ReadPriority.ofQuery(query),
        createStateDecoder(query, new KnownHead(0, page.headSequence())),
        QUERY_TIMEOUT,
        callback);
  }

  public static boolean isEmptyPaymentSearch(PageQuery query, StatePage page) {
    return query.recipient() != null && page.states().isEmpty();
  }

  private static Function<byte[], StatePage> createStateDecoder(PageQuery query, KnownHead head) {
    return body -> {
      StatePage page = QueryTopics.STATE_PAGE.decode(body);
      head.verifyPage(
          query,
          page.states().stream().map(it -> it.terms().sequence()).toList(),
          page.headSequence());
      return page;
    };
  }

  /** Like {@link #queryStates}, for a credit chain. */
  public void queryCredits(
      PageQuery query, KnownHead head, Consumer<@Nullable CreditPage> callback) {
    Function<byte[], CreditPage> decoder =
        body -> {
          CreditPage page = QueryTopics.CREDIT_PAGE.decode(body);
          head.verifyPage(
              query,
              page.credits().stream().map(CreditRecord::getCreditSequence).toList(),
              page.headSequence());
          return page;
        };
    sendQuery(
        query.channel().zone(),
        new QueryTopics.Credits(query, head.blockHeight()),
        ReadPriority.HISTORY,
        decoder,
        callback);
  }

  /**
   * Reads whether a revocation with {@code terms} is in the blocks up to at least {@code height}.
   */
  public void queryRevocation(
      Revocation.Terms terms, long height, Consumer<@Nullable Boolean> callback) {
    sendQuery(
        terms.channel().zone(),
        new QueryTopics.FindRevocation(terms, height),
        ReadPriority.HISTORY,
        QueryTopics.IS_REVOKED::decode,
        callback);
  }

  /**
   * Reads what {@code zone} has credited at {@code linkSequences} of its link from {@code
   * peerZone}.
   */
  void queryCountersignatures(
      int zone,
      int peerZone,
      List<Long> linkSequences,
      ReadPriority priority,
      Consumer<QueryTopics.@Nullable LinkCredits> callback) {
    sendQuery(
        zone,
        new QueryTopics.Countersignatures(peerZone, linkSequences),
        priority,
        QueryTopics.LINK_CREDITS::decode,
        callback);
  }

  /** Passes on the first answer of any of {@code watchtowers}. */
  public <T> void queryAny(
      List<NodeId> watchtowers,
      int zone,
      Query query,
      Codec<T> answerCodec,
      Consumer<@Nullable T> callback) {
    dispatcher.send(
        watchtowers,
        zone,
        query,
        ReadPriority.RESUBMISSION,
        answerCodec::decode,
        QUERY_TIMEOUT,
        callback);
  }

  /** Reads the {@link QueryTopics.RecoveredHead} of {@code zone} at one watchtower. */
  public void queryRecoveredHead(
      NodeId watchtower, int zone, Consumer<@Nullable WitnessHead> callback) {
    dispatcher.send(
        List.of(watchtower),
        zone,
        new QueryTopics.RecoveredHead(0),
        ReadPriority.SETTLEMENT,
        QueryTopics.WITNESS_HEAD::decode,
        QUERY_TIMEOUT,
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
        ReadPriority.LINK_RECOVERY,
        QueryTopics.DEBIT_SEGMENTS::decode,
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
        ReadPriority.LINK_RECOVERY,
        QueryTopics.CREDIT_SEGMENTS::decode,
        callback);
  }

  /** Reads a few MiB of consecutive released blocks; none if {@code fromHeight} is not released. */
  public void queryBlocks(
      int zone, long fromHeight, Consumer<@Nullable List<SignedBlock>> callback) {
    sendQuery(
        zone,
        new QueryTopics.Blocks(fromHeight),
        ReadPriority.SETTLEMENT,
        WatchtowerClient::decodeBlocks,
        callback);
  }

  /** Like {@link #queryBlocks}, without decoding them. */
  void queryEncodedBlocks(int zone, long fromHeight, Consumer<@Nullable List<Bytes>> callback) {
    sendQuery(
        zone,
        new QueryTopics.Blocks(fromHeight),
        ReadPriority.SETTLEMENT,
        QueryTopics.ENCODED_BLOCKS::decode,
        callback);
  }

  /**
   * Reads the last stored blocks of at least two recovered watchtowers, or null if fewer answer.
   * Every released block is in the chain of one of them.
   */
  public void queryRecoveredHeads(
      int zone, int generation, Consumer<@Nullable List<BlockId>> callback) {
    Consumer<List<WitnessHead>> onHeads =
        answers -> {
          List<BlockId> heads = WitnessHead.listCurrentBlocks(answers);
          callback.accept(heads.size() < Topology.WATCHTOWER_QUORUM ? null : heads);
        };
    new QuorumQuery<>(environment.loop(), LAST_HEIGHT_TIMEOUT, onHeads)
        .send(
            dispatcher,
            topology.getWatchtowers(zone),
            zone,
            new QueryTopics.RecoveredHead(generation),
            QueryTopics.WITNESS_HEAD);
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

  /**
   * Passes the chunks of the newest snapshot of {@code sources} to {@code sink}, which reports for
   * each whether it needs the next. {@code onDone} also follows a failure.
   */
  public void copySnapshot(
      int zone,
      List<NodeId> sources,
      BiConsumer<QueryTopics.PutChunk, Consumer<Boolean>> sink,
      Runnable onDone) {
    new SnapshotTransfer(environment.loop(), dispatcher, zone, sources).copyNewest(sink, onDone);
  }

  private SnapshotTransfer createTransfer(int zone) {
    return new SnapshotTransfer(
        environment.loop(), dispatcher, zone, topology.getWatchtowers(zone));
  }

  private <T> void sendQuery(
      int zone,
      Query query,
      ReadPriority priority,
      Function<byte[], T> decoder,
      Consumer<@Nullable T> callback) {
    sendQuery(zone, query, priority, decoder, _ -> false, callback);
  }

  private <T> void sendQuery(
      int zone,
      Query query,
      ReadPriority priority,
      Function<byte[], T> decoder,
      Predicate<T> needsTwoSenders,
      Consumer<@Nullable T> callback) {
    BlockReleaser releaser = releasers.get(zone);
    if (releaser != null) {
      releaser.sendPendingNotice(); // The query may name a height that was just released.
    }
    // Segments and blocks are signed evidence, which is useful however late it arrives.
    Duration timeout = priority.isClientDriven() ? QUERY_TIMEOUT : BULK_TIMEOUT;
    dispatcher.send(
        topology.getWatchtowers(zone),
        zone,
        query,
        priority,
        decoder,
        needsTwoSenders,
        timeout,
        callback);
  }

  private static List<SignedBlock> decodeBlocks(byte[] body) {
    return QueryTopics.ENCODED_BLOCKS.decode(body).stream()
        .map(block -> ReleaseTopics.BLOCKS.codec().decode(block.array()))
        .toList();
  }
}
