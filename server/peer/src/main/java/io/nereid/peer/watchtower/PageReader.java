package io.nereid.peer.watchtower;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.PageQuery;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads a gateway's pages straight from the watchtowers. Owned by the event loop.
 *
 * <p>A page is linearizable because its chain's head is: the leader read that after the request
 * arrived, the page ends there at the latest, and each record is final. The leader answers whenever
 * this class cannot show that, but never after an overload.
 */
public final class PageReader {
  private static final ApiError OVERLOADED =
      ApiError.ofRetryable(
          ErrorCode.OVERLOADED, "the zone's watchtowers cannot read this page now", 500);

  /** How long the leader answers for watchtowers that this gateway does not reach. */
  private static final Duration BYPASS_PERIOD = Duration.ofSeconds(5);

  /**
   * A watchtower hears of a release with the next block, and most pages need no recent block. One
   * that lags further refuses the read, so that another takes its load.
   */
  private static final int MAX_LAG_BLOCKS = 32;

  /** What became of a read. All but the first three are the leader's to answer. */
  private enum Result {
    DIRECT,
    EMPTY,
    OVERLOADED,
    /** The page has a debit whose status may have changed. */
    PENDING,
    /** The watchtower lacks a record, or rejects a token that the leader has accepted. */
    DECLINED,
    UNREACHABLE
  }

  private record Answer(Result result, Bytes page) {}

  private final EventLoop loop;
  private final Topology topology;
  private final QueryDispatcher dispatcher;
  private final Map<List<NodeId>, Long> bypassEndNanos = new HashMap<>();
  private final Map<Result, Long> resultCounts = new EnumMap<>(Result.class);

  public PageReader(Environment environment, Topology topology) {
    this.loop = environment.loop();
    this.topology = topology;
    this.dispatcher = new QueryDispatcher(loop, environment.network(), topology);
    for (Result result : Result.values()) {
      environment
          .metrics()
          .registerCounter(
              "nereid_gateway_pages_total",
              "Pages for which the leader supplied the head, by what happened next.",
              () -> resultCounts.getOrDefault(result, 0L),
              "result",
              result.name().toLowerCase(Locale.ROOT));
    }
  }

  /**
   * Replies the encoded {@link StatePage} or {@link CreditPage}, or runs {@code readAtLeader}.
   *
   * @param query has no filter, since a head cannot show that a search is complete
   * @param head the leader's view of the channel, read with {@code token} for this request
   */
  public void readPage(
      ChainName chain,
      PageQuery query,
      ReadAuthorization token,
      ChannelView head,
      Reply<Bytes> reply,
      Runnable readAtLeader) {
    long headSequence = chain == ChainName.STATES ? head.sequence() : head.creditSequence();
    List<NodeId> watchtowers = topology.getWatchtowers(query.channel().zone());
    long startNanos = loop.nanoTime();
    if (query.from() > headSequence) {
      complete(new Answer(Result.EMPTY, encodeEmptyPage(chain, headSequence)), reply, readAtLeader);
    } else if (bypassEndNanos.getOrDefault(watchtowers, startNanos) - startNanos > 0) {
      complete(new Answer(Result.UNREACHABLE, Bytes.EMPTY), reply, readAtLeader);
    } else {
      dispatcher.send(
          watchtowers,
          query.channel().zone(),
          new QueryTopics.OwnerPage(
              token,
              chain,
              query.from(),
              query.limit(),
              headSequence,
              Math.max(0, head.blockHeight() - MAX_LAG_BLOCKS)),
          ReadPriority.HISTORY,
          body -> new Answer(checkPage(chain, query, head, body), new Bytes(body)),
          WatchtowerClient.QUERY_TIMEOUT,
          answer -> complete(resolveAnswer(answer, watchtowers, startNanos), reply, readAtLeader));
    }
  }

  private Answer resolveAnswer(@Nullable Answer answer, List<NodeId> watchtowers, long startNanos) {
    if (answer != null) {
      return answer;
    }
    if (dispatcher.hasResponseSince(watchtowers, startNanos)) {
      return new Answer(Result.OVERLOADED, Bytes.EMPTY);
    }
    bypassEndNanos.put(watchtowers, loop.nanoTime() + BYPASS_PERIOD.toNanos());
    return new Answer(Result.UNREACHABLE, Bytes.EMPTY);
  }

  private void complete(Answer answer, Reply<Bytes> reply, Runnable readAtLeader) {
    resultCounts.merge(answer.result, 1L, Long::sum);
    switch (answer.result) {
      case DIRECT, EMPTY -> reply.succeed(answer.page);
      case OVERLOADED -> reply.fail(OVERLOADED);
      case PENDING, DECLINED, UNREACHABLE -> readAtLeader.run();
    }
  }

  private static Bytes encodeEmptyPage(ChainName chain, long headSequence) {
    return new Bytes(
        chain == ChainName.STATES
            ? QueryTopics.STATE_PAGE.encode(new StatePage(List.of(), headSequence))
            : QueryTopics.CREDIT_PAGE.encode(new CreditPage(List.of(), headSequence)));
  }

  /** Throws if the page contradicts {@code head}, so that the next watchtower is asked. */
  private static Result checkPage(ChainName chain, PageQuery query, ChannelView head, byte[] body) {
    if (body.length == 0) {
      return Result.DECLINED;
    }
    if (chain == ChainName.CREDITS) {
      CreditPage page = QueryTopics.CREDIT_PAGE.decode(body);
      List<Long> sequences = page.credits().stream().map(CreditRecord::getCreditSequence).toList();
      verifySequences(query, sequences, page.headSequence(), head.creditSequence());
      if (sequences.getLast() == head.creditSequence()) {
        verifyHash(
            query, page.credits().getLast().credit().state().computeHash(), head.creditHash());
      }
      return Result.DIRECT;
    }
    StatePage page = QueryTopics.STATE_PAGE.decode(body);
    List<Long> sequences = page.states().stream().map(it -> it.terms().sequence()).toList();
    verifySequences(query, sequences, page.headSequence(), head.sequence());
    if (sequences.getLast() == head.sequence()) {
      verifyHash(query, page.states().getLast().terms().nextStateHash(), head.stateHash());
    }
    return page.states().stream().allMatch(PageReader::isSettled) ? Result.DIRECT : Result.PENDING;
  }

  /** A late confirmation also changes a debit that a seal has interrupted. */
  private static boolean isSettled(StateRecord record) {
    return record.status() == StateRecord.Status.FINAL
        || record.status() == StateRecord.Status.WITHDRAWAL;
  }

  private static void verifySequences(
      PageQuery query, List<Long> sequences, long pageHead, long leaderHead) {
    new KnownHead(0, leaderHead).verifyPage(query, sequences, pageHead);
    VerificationException.require(
        pageHead == leaderHead && sequences.getLast() <= leaderHead,
        "the page of channel %s extends beyond the leader's head %s",
        query.channel(),
        leaderHead);
  }

  private static void verifyHash(PageQuery query, Hash actual, Hash expected) {
    VerificationException.require(
        actual.equals(expected),
        "the head of channel %s has hash %s, expected %s",
        query.channel(),
        actual,
        expected);
  }
}
