package io.nereid.peer.api;

import io.nereid.peer.api.Operation.Priority;
import io.nereid.peer.api.Route.Renderer;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.CompactPage;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.http.HttpRequest;
import java.util.List;

/** The reads of a channel's history, which leaders and watchtowers serve, with the ids 20 to 39. */
public final class HistoryOperations {
  public static final Operation<PageRead, StatePage> READ_STATES =
      Operation.of(20, Priority.READ, PageRead.class, StatePage.class)
          .withRoute(
              "GET",
              "/v1/channels/{address}/states",
              createRenderer(StatePage.class, CompactPage.STATES),
              PageRead::parseStates);

  public static final Operation<PageRead, CreditPage> READ_CREDITS =
      Operation.of(21, Priority.READ, PageRead.class, CreditPage.class)
          .withRoute(
              "GET",
              "/v1/channels/{address}/credits",
              createRenderer(CreditPage.class, CompactPage.CREDITS),
              PageRead::parseCredits);

  public static final Operation<HistoryRead, ChannelEvidence> READ_EVIDENCE =
      Operation.of(22, Priority.READ, HistoryRead.class, ChannelEvidence.class)
          .withRoute(
              "GET",
              "/v1/channels/{address}/evidence",
              Renderer.ofRead(ChannelEvidence.class),
              HistoryRead::parse);

  /** The read of the channel that precedes a page, which an overloaded leader refuses first. */
  public static final Operation<ChannelRead, ChannelView> READ_HEAD =
      Operation.of(23, Priority.HISTORY, ChannelRead.class, ChannelView.class);

  /** A read that a watchtower may answer from its own copy if {@code acceptsStale}. */
  public record HistoryRead(ChannelRead read, boolean acceptsStale) {
    static HistoryRead parse(HttpRequest request, List<String> path) {
      String consistency = request.query().getOrDefault("consistency", "current");
      if (!consistency.equals("current") && !consistency.equals("stale")) {
        throw new MalformedException(
            "consistency is '" + consistency + "', expected current or stale");
      }
      return new HistoryRead(ChannelRead.parse(request, path), consistency.equals("stale"));
    }
  }

  /** A read of one page. See {@link PaymentSearch} for {@code isExact}. */
  public record PageRead(HistoryRead history, PageQuery query, boolean isExact) {
    public PageRead {
      Ranges.require("from", query.from(), 1, StatePage.MAX_SEQUENCE);
      Ranges.require("limit", query.limit(), 1, PageQuery.MAX_LIMIT);
      if (!query.channel().equals(history.read.channel())) {
        throw new MalformedException(
            "the query's channel is " + query.channel() + ", expected " + history.read.channel());
      }
      if (query.reference() != null) {
        Transfer.requireValidReference(query.reference());
      } else if (query.recipient() != null) {
        throw new MalformedException("recipient is " + query.recipient() + ", without a reference");
      }
    }

    private static PageRead parseStates(HttpRequest request, List<String> path) {
      PageQuery query = PageQuery.parseStates(Address.parse(path.getFirst()), request);
      boolean isExact = PaymentSearch.parse(query, request).isExact();
      return new PageRead(HistoryRead.parse(request, path), query, isExact);
    }

    private static PageRead parseCredits(HttpRequest request, List<String> path) {
      PageQuery query = PageQuery.parseCredits(Address.parse(path.getFirst()), request);
      return new PageRead(HistoryRead.parse(request, path), query, true);
    }
  }

  private HistoryOperations() {}

  private static <P> Renderer createRenderer(Class<P> type, CompactPage<P> compact) {
    Renderer other = Renderer.ofRead(type);
    return (request, page) ->
        CompactPage.CONTENT_TYPE.equals(request.headers().get("accept"))
            ? new Route.Content(CompactPage.CONTENT_TYPE, new Bytes(compact.compress(page.array())))
            : other.render(request, page);
  }
}
