package io.nereid.testkit.calls;

import io.nereid.client.Signer;
import io.nereid.client.wallet.Payment;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.grant.Draw;
import io.nereid.protocol.grant.DrawRequest;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.GrantQuery;
import io.nereid.protocol.grant.Limits;
import io.nereid.protocol.grant.PreparedDraw;
import io.nereid.protocol.grant.SignedGrantStatus;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.calls.CallFixture.Account;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The JSON API through the JDK's HTTP client, as a caller without an SDK uses it. */
final class HttpCalls implements AutoCloseable {
  private static final int SAMPLE_COUNT = 101;

  private final CallFixture fixture;
  private final CallTimer timer;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  HttpCalls(CallFixture fixture, CallTimer timer) {
    this.fixture = fixture;
    this.timer = timer;
  }

  /** Times a cross-zone payment, with its signing. */
  void timePayment(Address recipient) {
    Payer payer = fixture.payers.getLast();
    String url = findLeaderUrl(payer.getAddress().zone()) + "/v1/transfers";
    timeCall(
        "pay",
        0,
        SAMPLE_COUNT,
        index -> {
          Submission submission = payer.signPayment(new Payment(recipient, 1, "http-" + index));
          requireReceipt(fetchJson(createPost(url, submission), Outcome.class));
        });
  }

  /** Logs, lists and revokes devices of {@code owner}, which has had no grant. */
  void timeGrants(Account owner) {
    Signer signer = owner.signer();
    String leader = findLeaderUrl(CallFixture.ZONE);
    long expiresAt = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
    int count = GrantCalls.DEVICE_COUNT;
    IntFunction<Grant.Terms> terms =
        index ->
            new Grant.Terms(
                signer.networkId(),
                signer.address(),
                index + 1L,
                Grant.Kind.DEVICE,
                CallFixture.deriveAddress(CallFixture.ZONE, Integer.MIN_VALUE + index).key(),
                null,
                null,
                expiresAt,
                0,
                expiresAt,
                new Limits(1, 1, 0),
                "phone");
    timeCall(
        "add a device",
        0,
        count,
        index ->
            fetchJson(
                createPost(
                    leader + "/v1/grants",
                    new GrantChain(terms.apply(index).sign(signer.key()), null)),
                GrantEvidence.class));
    HttpRequest.Builder list = authorizeRequests(owner).apply("/grants");
    timeCall(
        "list devices",
        0,
        SAMPLE_COUNT,
        _ ->
            CallTimer.requireEqual(
                "the grant count", fetchJson(list, GrantList.class).grants().size(), count));
    timeCall(
        "revoke a device",
        0,
        count,
        index ->
            fetchJson(
                createPost(
                    leader + "/v1/key-revocations",
                    signer.signRevocation(terms.apply(index).grantee())),
                Inclusion.class));
  }

  /** Times a charge, with its two requests and its signing. A capture has the same ones. */
  void timeDraws(GrantChain mandate, SigningKey key, int size) {
    String leader = findLeaderUrl(CallFixture.ZONE);
    IntFunction<PreparedDraw> prepare =
        index ->
            fetchJson(
                createPost(
                    leader + "/v1/draws/prepare",
                    DrawRequest.sign(mandate, 1, "http-" + index, Hash.ZERO, key)),
                PreparedDraw.class);
    timeCall(
        "charge",
        size,
        SAMPLE_COUNT,
        index -> {
          PreparedDraw.Unpaid unpaid = (PreparedDraw.Unpaid) prepare.apply(index);
          Draw draw =
              new Draw(
                  SignedTransfer.sign(unpaid.terms(), key, mandate), unpaid.encryptedOpening());
          requireReceipt(fetchJson(createPost(leader + "/v1/draws", draw), Outcome.class));
        });
    timeCall(
        "repeat a charge",
        size,
        SAMPLE_COUNT,
        index -> requireReceipt(((PreparedDraw.Paid) prepare.apply(index)).outcome()));
    HttpRequest.Builder status =
        createPost(leader + "/v1/grant-status", GrantQuery.sign(mandate, Hash.ZERO, key));
    timeCall("grant status", size, SAMPLE_COUNT, _ -> fetchJson(status, SignedGrantStatus.class));
  }

  private static void requireReceipt(Outcome outcome) {
    if (!(outcome instanceof Outcome.Final)) {
      throw new VerificationException("the outcome is " + outcome + ", expected a receipt");
    }
  }

  void timeAudit() {
    String watchtower = fixture.getCluster().getNode(NodeId.ofWatchtower(0)).url();
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(watchtower + "/v1/audit"));
    timeCall("audit", 0, SAMPLE_COUNT, _ -> fetchJson(request, AuditProof.class));
  }

  void timeReads(Account merchant) {
    Function<String, HttpRequest.Builder> get = authorizeRequests(merchant);
    int size = merchant.creditCount();
    RandomGenerator random = new SplittableRandom();
    timeCall(
        "balance",
        size,
        SAMPLE_COUNT,
        _ ->
            CallTimer.requireEqual(
                "balance",
                fetchJson(get.apply(""), ChannelView.class).balance().toLongExact(),
                size));
    timeCall(
        "exit evidence",
        size,
        SAMPLE_COUNT,
        _ -> fetchJson(get.apply("/evidence"), ChannelEvidence.class));
    timeCall(
        "history page",
        size,
        SAMPLE_COUNT,
        _ -> {
          int from = random.nextInt(1, size - CallBenchmark.PAGE_SIZE);
          requireCredits(get.apply("/credits?from=" + from), CallBenchmark.PAGE_SIZE);
        });
    timeCall(
        "lookup by reference",
        size,
        SAMPLE_COUNT,
        _ ->
            requireCredits(
                get.apply(
                    "/credits?reference=" + CallFixture.formatReference(random.nextInt(size))),
                1));
    int eventCount = size / CallBenchmark.SIZE_RATIO;
    timeCall(
        "stream catch-up",
        eventCount,
        1,
        _ -> {
          try (Stream<String> lines =
              sendRequest(get.apply("/credits/stream?from=1"), BodyHandlers.ofLines())) {
            long count = lines.filter(line -> !line.isBlank()).limit(eventCount).count();
            CallTimer.requireEqual("the event count", count, eventCount);
          }
        });
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private void timeCall(String call, int size, int sampleCount, IntConsumer operation) {
    timer.timeCall(call, Timing.Interface.HTTP, size, sampleCount, operation);
  }

  private void requireCredits(HttpRequest.Builder request, int expectedCount) {
    CallTimer.requireEqual(
        "the credit count", fetchJson(request, CreditPage.class).credits().size(), expectedCount);
  }

  /** Returns the requests of {@code account}'s channel, by the suffix of their URL. */
  private Function<String, HttpRequest.Builder> authorizeRequests(Account account) {
    Signer signer = account.signer();
    long expiresAt = System.currentTimeMillis() + ReadAuthorization.MAX_LIFETIME_MILLIS / 2;
    String token =
        ReadAuthorization.sign(
                new ReadAuthorization.Request(signer.networkId(), signer.address(), expiresAt),
                signer.key(),
                null)
            .toHeader();
    String url = findLeaderUrl(signer.address().zone()) + "/v1/channels/" + signer.address();
    return suffix ->
        HttpRequest.newBuilder(URI.create(url + suffix)).header("authorization", token);
  }

  private static HttpRequest.Builder createPost(String url, Object body) {
    return HttpRequest.newBuilder(URI.create(url))
        .header("content-type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofByteArray(Json.encode(body)));
  }

  private String findLeaderUrl(int zone) {
    return fixture.getCluster().getNode(fixture.getCluster().waitForLeader(zone)).url();
  }

  private <T> T fetchJson(HttpRequest.Builder request, Class<T> type) {
    return Json.decode(sendRequest(request, BodyHandlers.ofByteArray()), type);
  }

  private <T> T sendRequest(HttpRequest.Builder request, BodyHandler<T> handler) {
    HttpResponse<T> response =
        http.sendAsync(request.timeout(CallFixture.TIMEOUT).build(), handler).join();
    CallTimer.requireEqual("the status of " + response.uri(), response.statusCode(), 200);
    return response.body();
  }
}
