package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.SignedSearch;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.grant.DrawRequest;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantQuery;
import io.nereid.protocol.grant.Limits;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Whoever relays a request cannot make a wallet miss an earlier payment, or end a grant. */
class LyingGatewayTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(2).withGateways(1));
  private final TestWallet alice = TestWallet.withHomeKey(cluster, 0).fund(1_000);
  private final TestWallet shop = TestWallet.withHomeKey(cluster, 1).fund(1_000);

  @ParameterizedTest
  @CsvSource({"reference,other", "from,2"})
  void answerToAnotherQueryPaysNothing(String parameter, String value) {
    alice.pay(shop, 70, "rent");
    alice.pay(shop, 1, "later");
    TestWallet restored =
        alice.restoreFromKey().rewriteRequests(replaceParameter(parameter, value));

    assertThatThrownBy(() -> restored.pay(shop, 70, "rent"))
        .isInstanceOf(VerificationException.class);
    assertThatThrownBy(() -> restored.getPayment(shop, "rent"))
        .isInstanceOf(VerificationException.class);
    assertThat(shop.getBalance()).isEqualTo(1_071);
  }

  @Test
  void endOfAnotherGrantDoesNotMakeAPaidChargeUnpaid() {
    Payee payee = shop.getCore().getPayee();
    GrantChain live = createMandate("live");
    GrantChain ended = createMandate("ended");
    shop.join(payee.charge(live, 10, "january", TIMEOUT)).toReceipt().orElseThrow();
    shop.join(payee.endMandate(ended, TIMEOUT));
    DrawRequest other = DrawRequest.sign(ended, 10, "other", Hash.ZERO, shop.getSigner().key());
    shop.rewriteRequests(replaceBody("/v1/draws/prepare", other));

    assertThat(shop.join(payee.charge(live, 10, "january", TIMEOUT)).status())
        .isEqualTo(Status.NOT_SENT);
    assertThat(shop.join(payee.getCharge(live, "january", TIMEOUT)).status())
        .isEqualTo(Status.UNKNOWN);
  }

  @Test
  void grantEndedErrorDoesNotMakeAPaidChargeUnpaid() {
    Payee payee = shop.getCore().getPayee();
    GrantChain live = createMandate("live");
    shop.join(payee.charge(live, 10, "january", TIMEOUT)).toReceipt().orElseThrow();
    HttpRequest failing = createGrantEndedRequest();
    shop.rewriteRequests(request -> request.path().equals("/v1/draws/prepare") ? failing : request);

    assertThatThrownBy(() -> shop.join(payee.charge(live, 10, "january", TIMEOUT)))
        .isInstanceOf(ApiException.class);
    assertThatThrownBy(() -> shop.join(payee.getCharge(live, "january", TIMEOUT)))
        .isInstanceOf(ApiException.class);
  }

  @Test
  void statusOfAnotherGrantOrAnEarlierQueryIsRejected() {
    Payee payee = shop.getCore().getPayee();
    GrantChain live = createMandate("live");
    GrantChain ended = createMandate("ended");
    shop.join(payee.endMandate(ended, TIMEOUT));

    for (GrantChain queried : List.of(ended, live)) {
      GrantQuery query = GrantQuery.sign(queried, Hash.ZERO, shop.getSigner().key());
      shop.rewriteRequests(replaceBody("/v1/grant-status", query));
      assertThatThrownBy(() -> shop.join(payee.getGrantStatus(live, TIMEOUT)))
          .isInstanceOf(VerificationException.class);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"GRANT_ENDED", "MALFORMED"})
  void errorDoesNotDecideADrawThatTheGatewayKeeps(ErrorCode code) {
    Payee payee = shop.getCore().getPayee();
    GrantChain live = createMandate("live");
    HttpRequest failing =
        code == ErrorCode.GRANT_ENDED
            ? createGrantEndedRequest()
            : SimulatedCluster.createPost("/v1/draws", "");
    List<HttpRequest> kept = keepDraws(failing);

    assertThat(shop.join(payee.charge(live, 10, "january", Duration.ofSeconds(2))).status())
        .isEqualTo(Status.UNKNOWN);
    assertThat(shop.join(payee.getCharge(live, "january", TIMEOUT)).status())
        .isEqualTo(Status.UNKNOWN);

    assertThat(kept).map(HttpRequest::body).containsOnly(kept.getFirst().body());
    cluster.fetch(cluster.waitForLeader(0), kept.getFirst());
    assertThat(shop.join(payee.getCharge(live, "january", TIMEOUT)).status())
        .isEqualTo(Status.FINAL);
  }

  @ParameterizedTest
  @CsvSource({"false,FINAL", "true,ABANDONED"})
  void keptDrawOfAnEndedGrantDelaysAnotherGrantOnlyUntilItExpires(
      boolean hasEnded, Status expected) {
    Payee payee = shop.getCore().getPayee();
    GrantChain first = createMandate("first");
    GrantChain second = createMandate("second");
    keepDraws(SimulatedCluster.createPost("/v1/draws", ""));
    shop.join(payee.charge(first, 10, "january", Duration.ofSeconds(1)));
    shop.rewriteRequests(request -> request).join(payee.endMandate(first, TIMEOUT));
    if (hasEnded) {
      shop.join(payee.endMandate(second, TIMEOUT));
    }

    assertThat(shop.join(payee.charge(second, 10, "january", Duration.ofSeconds(35))).status())
        .isEqualTo(expected);
  }

  /** Sends {@code replacement} in place of each draw, and collects the draws in the result. */
  private List<HttpRequest> keepDraws(HttpRequest replacement) {
    List<HttpRequest> kept = new ArrayList<>();
    shop.rewriteRequests(
        request -> {
          if (!request.path().equals("/v1/draws")) {
            return request;
          }
          kept.add(request);
          return replacement;
        });
    return kept;
  }

  /** Returns a request that the zone answers with the error {@code grant_ended}. */
  private HttpRequest createGrantEndedRequest() {
    GrantChain ended = createMandate("ended");
    shop.join(shop.getCore().getPayee().endMandate(ended, TIMEOUT));
    return SimulatedCluster.createPost("/v1/grants", ended);
  }

  private static UnaryOperator<HttpRequest> replaceBody(String path, Object body) {
    return request ->
        request.path().equals(path) ? SimulatedCluster.createPost(path, body) : request;
  }

  private GrantChain createMandate(String label) {
    MandateOptions options =
        new MandateOptions(shop.getAddress(), new Limits(60, 100, 0), Duration.ofHours(1), label);
    return alice.join(alice.getCore().createMandate(options, TIMEOUT)).grants();
  }

  @Test
  void omittedRefundAllowsNoSecondOne() {
    Receipt received = alice.pay(shop, 100, "order").toReceipt().orElseThrow();
    shop.join(shop.getCore().refund(received, 60, "first", TIMEOUT));
    shop.pay(alice, 1, "later");
    TestWallet restored =
        shop.restoreFromKey().rewriteRequests(replaceParameter("refunds_of", Hash.ZERO.toString()));

    assertThatThrownBy(
            () -> restored.join(restored.getCore().refund(received, 60, "second", TIMEOUT)))
        .isInstanceOf(VerificationException.class);
    assertThat(alice.getBalance()).isEqualTo(961);
  }

  @Test
  void signatureCoversTheMatchesTheHeadAndTheNonce() {
    alice.pay(shop, 70, "rent");
    StatePage page =
        new StatePage(
            alice
                .join(
                    alice.getCore().getReader().findPayment(shop.getAddress(), "rent", 1, TIMEOUT))
                .records(),
            1);
    StatePage empty = new StatePage(List.of(), 1);
    Hash networkId = alice.getNetwork().getNetworkId();
    PublicKey zoneKey = cluster.getZoneKey(0, 0).getPublicKey();
    SignedSearch.Query query = createQuery();
    SignedSearch match = SignedSearch.sign(networkId, query, page, 0, cluster.getZoneKey(0, 0));
    SignedSearch noMatch = SignedSearch.sign(networkId, query, empty, 0, cluster.getZoneKey(0, 0));

    noMatch.verify(networkId, query, zoneKey);
    assertThatThrownBy(() -> noMatch.verify(networkId, createQuery(), zoneKey))
        .isInstanceOf(VerificationException.class);
    for (SignedSearch forged :
        List.of(
            new SignedSearch(empty, null),
            new SignedSearch(empty, match.proof()),
            new SignedSearch(new StatePage(List.of(), 2), noMatch.proof()))) {
      assertThatThrownBy(() -> forged.verify(networkId, query, zoneKey))
          .isInstanceOf(VerificationException.class);
    }
  }

  @Test
  void watchtowersProveAPaymentWhileItsZoneIsSilent() {
    alice.pay(shop, 70, "rent");
    alice.pay(shop, 1, "later");
    cluster.listReplicas(0).forEach(Host::crash);
    simulation.runFor(Duration.ofSeconds(10));
    TestWallet restored = alice.restoreFromKey();

    assertThat(restored.pay(shop, 70, "rent").status()).isEqualTo(Status.FINAL);
    assertThat(restored.pay(shop, 5, "tea").status()).isEqualTo(Status.NOT_SENT);
  }

  private SignedSearch.Query createQuery() {
    return new SignedSearch.Query(
        alice.getAddress(),
        1,
        1,
        "rent",
        shop.getAddress(),
        null,
        Hash.generate(simulation.getRandom()));
  }

  private static UnaryOperator<HttpRequest> replaceParameter(String name, String value) {
    return request -> {
      Map<String, String> query = new TreeMap<>(request.query());
      query.replace(name, value);
      return new HttpRequest(
          request.method(), request.path(), query, request.headers(), request.body());
    };
  }
}
