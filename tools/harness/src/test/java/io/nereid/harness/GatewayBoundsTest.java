package io.nereid.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.gateway.TunnelTopics;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.Environment;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No request through a gateway decides how much a node sends or repeats. */
class GatewayBoundsTest extends GatewayFixture {
  /** The size of the title list of 250,000 channels. */
  private static final int TITLE_LIST_BYTES = 43_000_000;

  @Test
  void deliversABurstOfCreditsToTheMostStreamsThatAChainMayHave() {
    List<CreditStream> streams = openStreams(GATEWAY, merchant, 256);
    int creditCount = 64;

    payInOneBatch(merchant, creditCount);
    simulation.runFor(Duration.ofSeconds(10));

    for (CreditStream stream : streams) {
      assertThat(stream.listAmounts()).hasSize(creditCount);
      assertThat(stream.text.toString().lines().distinct()).hasSize(creditCount);
    }
  }

  @Test
  void passesOnAResponseThatExceedsAPeerMessage() {
    byte[] body = addLargeRoute();

    HttpResponse response = cluster.fetch(GATEWAY, HttpRequest.ofGet("/v1/large"));

    assertThat(Arrays.mismatch(response.body().array(), body)).isEqualTo(-1);
  }

  @Test
  void answersAnErrorIfAPartOfALargeResponseIsLost() {
    addLargeRoute();
    simulation
        .getNetwork()
        .dropMessages(
            message ->
                message.decode(TunnelTopics.RESPONSES).filter(it -> it.index() == 3).isPresent());

    HttpResponse response =
        cluster.await(cluster.send(GATEWAY, HttpRequest.ofGet("/v1/large"), Duration.ofMinutes(1)));

    assertThat(response.status()).isEqualTo(ErrorCode.UNAVAILABLE.getHttpStatus());
  }

  @Test
  void executesASlowRequestOnce() {
    List<HttpExchange> executions = new ArrayList<>();
    getLedger().router().addRoute("GET", "/v1/slow", (exchange, _) -> executions.add(exchange));

    var _ = cluster.send(GATEWAY, HttpRequest.ofGet("/v1/slow"), TIMEOUT);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(executions).hasSize(1);
  }

  @Test
  void refusesTheExcessOfABurstOfBlockReads() {
    HttpRequest read = HttpRequest.ofGet("/v1/ledger/blocks");
    simulation.getHost(NodeId.LEDGER).pause();
    List<CompletableFuture<HttpResponse>> responses =
        Stream.generate(() -> cluster.send(GATEWAY, read, TIMEOUT)).limit(200).toList();
    simulation.runFor(Duration.ofMillis(100));
    simulation.getHost(NodeId.LEDGER).resume();

    assertThat(responses.stream().map(response -> cluster.await(response).status()))
        .containsOnly(200, ErrorCode.OVERLOADED.getHttpStatus());
    assertThat(cluster.fetch(GATEWAY, read).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400, 503})
  void failsOnlyTheRequestWhoseResponseIsUnreadable(int status) {
    Environment leader = simulation.getHost(cluster.waitForLeader(0)).getEnvironment();
    Bytes body = new Bytes("{\"code\": \"of_a_newer_release\"}".getBytes(UTF_8));
    leader
        .network()
        .subscribe(
            TunnelTopics.REQUESTS,
            (gateway, request) ->
                leader
                    .network()
                    .send(
                        gateway,
                        TunnelTopics.RESPONSES,
                        new TunnelTopics.ResponsePart(
                            request.id(), 0, 0, status, List.of(), body, true)));

    assertThat(shopper.readAt(GATEWAY, "", Map.of()).status()).isEqualTo(503);
    assertThat(merchant.readAt(GATEWAY, "", Map.of()).status()).isEqualTo(200);
  }

  @Test
  void streamsThatCatchUpOnADeadZoneDelayNoOtherZone() {
    Account neighbor = new Account(cluster, 0, 0);
    payInOneBatch(neighbor, 1);
    payInOneBatch(merchant, 500);
    simulation
        .getNetwork()
        .dropMessages(
            message ->
                message.destination().zone() == 1
                    && message.topicId() == TunnelTopics.REQUESTS.id());
    openStreams(GATEWAY, merchant, 40);

    CreditStream stream = openStreams(GATEWAY, neighbor, 1).getFirst();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(stream.listAmounts()).containsExactly(1L);
  }

  /** Answers in a later task, as the route of the title list does. */
  private byte[] addLargeRoute() {
    byte[] body = new byte[TITLE_LIST_BYTES];
    new Random(1).nextBytes(body);
    Environment ledger = getLedger();
    ledger
        .router()
        .addRoute(
            "GET",
            "/v1/large",
            (exchange, _) -> ledger.loop().execute(() -> exchange.respond(200, Map.of(), body)));
    return body;
  }

  private Environment getLedger() {
    return simulation.getHost(NodeId.LEDGER).getEnvironment();
  }
}
