package io.nereid.peer.api;

import io.nereid.peer.api.Operation.Priority;
import io.nereid.peer.api.Route.Renderer;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.FeedPage;
import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.PolicyView;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.ServiceToken;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.grant.Draw;
import io.nereid.protocol.grant.DrawRequest;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.GrantQuery;
import io.nereid.protocol.grant.GrantRevocation;
import io.nereid.protocol.grant.PolicyOrder;
import io.nereid.protocol.grant.PreparedDraw;
import io.nereid.protocol.grant.SignedGrantStatus;
import io.nereid.protocol.json.JsonTranscoder;
import io.nereid.runtime.http.HttpRequest;

/** The operations on grants and policies, and the feed, with the ids 215 to 234. */
public final class GrantOperations {
  /** An order is below 2 KiB of JSON. */
  private static final int MAX_JSON_BYTES = 16_384;

  public static final Operation<GrantChain, GrantEvidence> LOG_GRANT =
      createOrder(215, "/v1/grants", GrantChain.class, GrantEvidence.class);

  public static final Operation<GrantRevocation, Inclusion> REVOKE_GRANT =
      createOrder(216, "/v1/grant-revocations", GrantRevocation.class, Inclusion.class);
  public static final Operation<Revocation, Inclusion> REVOKE_KEY =
      createOrder(221, "/v1/key-revocations", Revocation.class, Inclusion.class);

  public static final Operation<PolicyOrder, Inclusion> SET_POLICY =
      createOrder(217, "/v1/policy-orders", PolicyOrder.class, Inclusion.class);

  public static final Operation<ChannelRead, GrantList> LIST_GRANTS =
      Operation.of(218, Priority.READ, ChannelRead.class, GrantList.class)
          .withRoute(
              "GET",
              "/v1/channels/{address}/grants",
              Renderer.ofRead(GrantList.class),
              ChannelRead::parse);

  public static final Operation<PolicyRead, PolicyView> READ_POLICY =
      Operation.of(219, Priority.READ, PolicyRead.class, PolicyView.class)
          .withRoute(
              "GET",
              "/v1/channels/{address}/policy",
              Renderer.ofRead(PolicyView.class),
              (request, path) ->
                  new PolicyRead(Address.parse(path.getFirst()), parseToken(request)));

  /** Only watchtowers serve it, so that no gateway carries every block. */
  public static final Operation<FeedRead, FeedPage> READ_FEED =
      Operation.of(220, Priority.HISTORY, FeedRead.class, FeedPage.class)
          .withRoute(
              "GET",
              "/v1/zones/{zone}/blocks",
              Renderer.ofRead(FeedPage.class),
              (request, path) ->
                  new FeedRead(
                      WatchtowerOperations.parseZone(path.getFirst()),
                      PageQuery.parsePositive(request, "from", 1, StatePage.MAX_SEQUENCE),
                      parseToken(request)));

  public static final Operation<DrawRequest, PreparedDraw> PREPARE_DRAW =
      createPost(225, Priority.READ, "/v1/draws/prepare", DrawRequest.class, PreparedDraw.class);

  public static final Operation<Draw, Outcome> SUBMIT_DRAW =
      createPost(226, Priority.WRITE, "/v1/draws", Draw.class, Outcome.class);

  public static final Operation<GrantQuery, SignedGrantStatus> READ_GRANT_STATUS =
      createPost(227, Priority.READ, "/v1/grant-status", GrantQuery.class, SignedGrantStatus.class);

  public record PolicyRead(Address channel, ServiceToken token) {}

  public record FeedRead(int zone, long from, ServiceToken token) {
    public FeedRead {
      Ranges.require("from", from, 1, StatePage.MAX_SEQUENCE);
    }
  }

  private GrantOperations() {}

  private static ServiceToken parseToken(HttpRequest request) {
    return ServiceToken.fromHeader(request.headers().get("authorization"));
  }

  private static <A, R> Operation<A, R> createOrder(
      int id, String path, Class<A> orderType, Class<R> resultType) {
    return createPost(id, Priority.WRITE, path, orderType, resultType);
  }

  private static <A, R> Operation<A, R> createPost(
      int id, Priority priority, String path, Class<A> bodyType, Class<R> resultType) {
    return Operation.of(id, priority, bodyType, resultType)
        .withRoute(
            "POST",
            path,
            Renderer.ofJson(resultType),
            (request, _) -> {
              if (request.body().size() > MAX_JSON_BYTES) {
                throw new ApiException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "the body has "
                        + request.body().size()
                        + " bytes, and the limit is "
                        + MAX_JSON_BYTES);
              }
              return JsonTranscoder.decode(request.body().array(), bodyType);
            });
  }
}
