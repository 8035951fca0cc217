package io.nereid.peer.api;

import io.nereid.peer.api.Operation.Priority;
import io.nereid.peer.api.Route.Renderer;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.SignedSearch;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.TitleList;
import io.nereid.protocol.evidence.TitleProof;
import io.nereid.runtime.http.HttpRequest;
import java.util.List;

/** The operations of a zone's leader, with the ids 1 to 19. */
public final class ZoneOperations {
  /** A gateway sends each item of a batch as one of these too. */
  public static final Operation<Submission, Outcome> SUBMIT =
      Operation.of(1, Priority.WRITE, Submission.class, Outcome.class)
          .withRoute(
              "POST",
              "/v1/transfers",
              Renderer.ofJson(Outcome.class),
              (request, _) -> Submission.parse(request.body()));

  public static final Operation<ChannelRead, ChannelView> READ_CHANNEL =
      createRead(2, "", ChannelView.class);

  public static final Operation<List<ReadAuthorization>, List<ChannelView>> READ_CHANNELS =
      new Operation<>(3, Priority.READ, BatchFormat.READS, BatchFormat.CHANNELS, null)
          .withRoute(
              "POST",
              "/v1/channels/batch",
              Renderer.BINARY,
              (request, _) -> requireTokenCount(BatchFormat.READS.decode(request.body().array())));

  public static final Operation<OutcomeRead, Outcome> READ_OUTCOME =
      Operation.of(4, Priority.READ, OutcomeRead.class, Outcome.class)
          .withRoute(
              "GET",
              "/v1/channels/{address}/transfers/{id}",
              Renderer.ofRead(Outcome.class),
              OutcomeRead::parse);

  public static final Operation<ChannelRead, TitleProof> READ_TITLE_PROOF =
      createRead(5, "/title-proof", TitleProof.class);

  public static final Operation<ChannelRead, TitleList> READ_TITLE_LIST =
      Operation.ofDocument(6, Priority.READ, ChannelRead.class, TitleList.class)
          .withRoute(
              "GET", "/v1/channels/{address}/title-list", Renderer.DOCUMENT, ChannelRead::parse);

  /** The watchtowers of a sealed zone serve it too. */
  public static final Operation<Revocation, Revocation> REVOKE_DELEGATE =
      Operation.ofDocument(7, Priority.WRITE, Revocation.class, Revocation.class)
          .withRoute(
              "POST",
              "/v1/revocations",
              Renderer.DOCUMENT,
              (request, _) -> Json.decode(request.body().array(), Revocation.class));

  public static final Operation<SearchRead, SignedSearch> SEARCH_STATES =
      Operation.of(19, Priority.READ, SearchRead.class, SignedSearch.class)
          .withRoute(
              "GET",
              "/v1/channels/{address}/search",
              Renderer.ofRead(SignedSearch.class),
              SearchRead::parse);

  /** Asks for the outcome of the transfer {@code transferId}, which names {@code sequence}. */
  public record OutcomeRead(ChannelRead read, Hash transferId, long sequence) {
    public OutcomeRead {
      Ranges.require("sequence", sequence, 1, StatePage.MAX_SEQUENCE);
    }

    private static OutcomeRead parse(HttpRequest request, List<String> path) {
      Hash transferId = Hash.parse(path.getLast());
      long sequence = PageQuery.parsePositive(request, "sequence", 0, StatePage.MAX_SEQUENCE);
      if (sequence == 0) {
        throw new MalformedException("the query parameter sequence is missing");
      }
      return new OutcomeRead(ChannelRead.parse(request, path), transferId, sequence);
    }
  }

  private ZoneOperations() {}

  static List<ReadAuthorization> requireTokenCount(List<ReadAuthorization> tokens) {
    Ranges.require("token count", tokens.size(), 1, BatchFormat.MAX_ITEMS);
    return tokens;
  }

  private static <R> Operation<ChannelRead, R> createRead(int id, String suffix, Class<R> type) {
    return Operation.of(id, Priority.READ, ChannelRead.class, type)
        .withRoute(
            "GET", "/v1/channels/{address}" + suffix, Renderer.ofRead(type), ChannelRead::parse);
  }
}
