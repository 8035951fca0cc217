package io.nereid.peer.api;

import io.nereid.peer.api.Operation.NoArguments;
import io.nereid.peer.api.Operation.Priority;
import io.nereid.peer.api.Route.Renderer;
import io.nereid.protocol.api.AccountView;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ClaimBatchFormat;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.api.DepositView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ExitPage;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.IncomingTransfer;
import io.nereid.protocol.api.LedgerBlockPage;
import io.nereid.protocol.api.LedgerStatus;
import io.nereid.protocol.api.WithdrawalView;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.http.HttpRequest;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ledger's operations, with the ids 50 to 79. */
public final class LedgerOperations {
  /** The largest claim in JSON, of 64 receipts with the longest paths and references, is less. */
  private static final int MAX_CLAIM_BYTES = 1 << 20;

  private static final int DEFAULT_PAGE_SIZE = 100;

  public static final Operation<Claim, ClaimResult> SUBMIT_CLAIM =
      Operation.ofDocument(50, Priority.WRITE, Claim.class, ClaimResult.class)
          .withRoute("POST", "/v1/claims", Renderer.DOCUMENT, (request, _) -> parseClaim(request));

  public static final Operation<List<Claim>, List<ClaimResult>> SUBMIT_CLAIMS =
      new Operation<>(51, Priority.WRITE, ClaimBatchFormat.CLAIMS, ClaimBatchFormat.RESULTS, null)
          .withRoute(
              "POST",
              "/v1/claims/batch",
              Renderer.BINARY,
              (request, _) -> ClaimBatchFormat.CLAIMS.decode(request.body().array()));

  /** Every node that follows the ledger serves it too. */
  public static final Operation<NoArguments, LedgerHead> READ_HEAD =
      createRead(52, "/v1/ledger/head", LedgerHead.class);

  public static final Operation<NoArguments, LedgerStatus> READ_STATUS =
      createRead(53, "/v1/status", LedgerStatus.class);

  public static final Operation<NoArguments, Genesis> READ_GENESIS =
      createRead(54, "/v1/genesis", Genesis.class);

  public static final Operation<Range, LedgerBlockPage> READ_BLOCKS =
      createRead(
          55,
          "/v1/ledger/blocks",
          Range.class,
          LedgerBlockPage.class,
          (request, _) -> Range.parse(request, 1));

  public static final Operation<PublicKey, AccountView> READ_ACCOUNT =
      createRead(
          56,
          "/v1/accounts/{key}",
          PublicKey.class,
          AccountView.class,
          (_, path) -> PublicKey.parse(path.getFirst()));

  public static final Operation<DepositRead, DepositView> READ_DEPOSIT =
      createRead(57, "/v1/deposits/{id}", DepositRead.class, DepositView.class, DepositRead::parse);

  public static final Operation<WithdrawalRead, WithdrawalView> READ_WITHDRAWAL =
      createRead(
          58,
          "/v1/withdrawals/{zone}/{link_sequence}",
          WithdrawalRead.class,
          WithdrawalView.class,
          WithdrawalRead::parse);

  public static final Operation<Address, ExitView> READ_EXIT =
      createRead(
          59,
          "/v1/exits/{address}",
          Address.class,
          ExitView.class,
          (_, path) -> Address.parse(path.getFirst()));

  /** Its argument is the zone. */
  public static final Operation<Integer, CursorView> READ_CURSORS =
      createRead(
          60,
          "/v1/zones/{zone}/cursors",
          Integer.class,
          CursorView.class,
          (_, path) -> WatchtowerOperations.parseZone(path.getFirst()));

  public static final Operation<ExitsRead, ExitPage> READ_EXITS =
      createRead(61, "/v1/zones/{zone}/exits", ExitsRead.class, ExitPage.class, ExitsRead::parse);

  public static final Operation<TransfersRead, IncomingTransfer.Matches> READ_INCOMING_TRANSFERS =
      createRead(
          62,
          "/v1/incoming-transfers/{address}",
          TransfersRead.class,
          IncomingTransfer.Matches.class,
          TransfersRead::parse);

  /** Up to {@code limit} elements from the index {@code from}. */
  public record Range(long from, int limit) {
    public Range {
      Ranges.require("limit", limit, 1, ExitPage.MAX_EXITS);
    }

    private static Range parse(HttpRequest request, long firstIndex) {
      String from = request.query().getOrDefault("from", Long.toString(firstIndex));
      return new Range(
          Ranges.parse("from", from, firstIndex, Long.MAX_VALUE),
          (int) PageQuery.parsePositive(request, "limit", DEFAULT_PAGE_SIZE, ExitPage.MAX_EXITS));
    }
  }

  /** Only a client that names the account in {@code queuedBy} gets a deposit that is queued. */
  public record DepositRead(Hash id, @Nullable PublicKey queuedBy) {
    private static DepositRead parse(HttpRequest request, List<String> path) {
      String account = request.query().get("queued_by");
      return new DepositRead(
          Hash.parse(path.getFirst()), account == null ? null : PublicKey.parse(account));
    }
  }

  public record WithdrawalRead(int zone, long linkSequence) {
    public WithdrawalRead {
      Ranges.requirePositive("link_sequence", linkSequence);
    }

    private static WithdrawalRead parse(HttpRequest request, List<String> path) {
      return new WithdrawalRead(
          WatchtowerOperations.parseZone(path.getFirst()),
          Ranges.parse("link_sequence", path.get(1), 1, Long.MAX_VALUE));
    }
  }

  public record ExitsRead(int zone, Range range) {
    private static ExitsRead parse(HttpRequest request, List<String> path) {
      return new ExitsRead(
          WatchtowerOperations.parseZone(path.getFirst()), Range.parse(request, 0));
    }
  }

  /**
   * Asks for what the ledger holds for a payee, by one of the three filters.
   *
   * @param credit the zone's signature of the credit of {@code id}, which a delegate must show
   */
  public record TransfersRead(
      ChannelRead read,
      @Nullable Hash id,
      @Nullable String reference,
      @Nullable Integer receiptsFrom,
      @Nullable Integer transfersFrom,
      @Nullable Countersignature credit) {
    public TransfersRead {
      if (Stream.of(id, reference, receiptsFrom, transfersFrom).filter(Objects::nonNull).count()
          != 1) {
        throw new MalformedException(
            "the query needs exactly one of id, reference, receipts_from and transfers_from");
      }
    }

    private static @Nullable Integer parseIndex(HttpRequest request, String name) {
      String text = request.query().get(name);
      return text == null ? null : (int) Ranges.parse(name, text, 0, Integer.MAX_VALUE);
    }

    private static TransfersRead parse(HttpRequest request, List<String> path) {
      ChannelRead read = ChannelRead.parse(request, path);
      String id = request.query().get("id");
      String credit = request.query().get("credit");
      return new TransfersRead(
          read,
          id == null ? null : Hash.parse(id),
          request.query().get("reference"),
          parseIndex(request, "receipts_from"),
          parseIndex(request, "transfers_from"),
          credit == null
              ? null
              : Codec.of(Countersignature.class).decode(Bytes.parse(credit).array()));
    }
  }

  private LedgerOperations() {}

  private static Claim parseClaim(HttpRequest request) {
    if (request.body().size() > MAX_CLAIM_BYTES) {
      throw new ApiException(
          ErrorCode.REQUEST_TOO_LARGE,
          "the body has " + request.body().size() + " bytes, expected at most " + MAX_CLAIM_BYTES);
    }
    return Json.decode(request.body().array(), Claim.class);
  }

  private static <R> Operation<NoArguments, R> createRead(int id, String path, Class<R> type) {
    return createRead(id, path, NoArguments.class, type, (_, _) -> new NoArguments());
  }

  private static <A, R> Operation<A, R> createRead(
      int id, String path, Class<A> argumentType, Class<R> resultType, Route.Parser<A> parser) {
    return Operation.ofDocument(id, Priority.READ, argumentType, resultType)
        .withRoute("GET", path, Renderer.DOCUMENT, parser);
  }
}
