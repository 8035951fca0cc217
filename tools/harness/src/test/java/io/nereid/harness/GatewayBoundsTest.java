package io.nereid.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.api.LedgerOperations;
import io.nereid.peer.api.Operation;
import io.nereid.peer.api.Reply;
import io.nereid.peer.api.Service;
import io.nereid.peer.gateway.GatewayEndpoint;
import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.Environment;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.net.Network;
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

  private static final HttpRequest GENESIS_READ = HttpRequest.ofGet("/v1/genesis");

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
    byte[] body = serveLargeResult();

    HttpResponse response = cluster.fetch(GATEWAY, GENESIS_READ);

    assertThat(Arrays.mismatch(response.body().array(), body)).isEqualTo(-1);
  }

  @Test
  void answersAnErrorIfAPartOfALargeResponseIsLost() {
    serveLargeResult();
    simulation
        .getNetwork()
        .dropMessages(
            message ->
                message.decode(GatewayTopics.RESPONSES).stream()
                    .flatMap(responses -> responses.items().stream())
                    .anyMatch(it -> it instanceof GatewayTopics.Part part && part.index() == 3));

    HttpResponse response =
        cluster.await(cluster.send(GATEWAY, GENESIS_READ, Duration.ofMinutes(1)));

    assertThat(response.status()).isEqualTo(ErrorCode.UNAVAILABLE.getHttpStatus());
  }

  @Test
  void executesASlowRequestOnce() {
    List<Reply<Bytes>> executions = new ArrayList<>();
    replaceGenesisHandler((_, reply) -> executions.add(reply));
    var _ = cluster.send(GATEWAY, GENESIS_READ, TIMEOUT);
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
  @ValueSource(booleans = {true, false})
  void failsOnlyTheRequestWhoseResponseIsUnreadable(boolean isError) {
    Network leader = simulation.getHost(cluster.waitForLeader(0)).getEnvironment().network();
    Bytes body = new Bytes("of a newer release".getBytes(UTF_8));
    leader.subscribe(
        GatewayTopics.REQUESTS,
        (gateway, requests) -> {
          List<GatewayTopics.Response> responses = new ArrayList<>();
          for (GatewayTopics.Request request : requests.items()) {
            if (request instanceof GatewayTopics.Call call) {
              responses.add(
                  isError
                      ? new GatewayTopics.Failure(call.id(), body)
                      : new GatewayTopics.Result(call.id(), List.of(), null, body));
            }
          }
          leader.send(gateway, GatewayTopics.RESPONSES, new GatewayTopics.Responses(responses));
        });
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
            message -> message.destination().zone() == 1 && !listCalls(message).isEmpty());
    openStreams(GATEWAY, merchant, 40);

    CreditStream stream = openStreams(GATEWAY, neighbor, 1).getFirst();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(stream.listAmounts()).containsExactly(1L);
  }

  /** Answers in a later task, as the route of the title list does. */
  private byte[] serveLargeResult() {
    byte[] body = new byte[TITLE_LIST_BYTES];
    new Random(1).nextBytes(body);
    replaceGenesisHandler(
        (_, reply) -> getLedger().loop().execute(() -> reply.succeed(new Bytes(body))));
    return body;
  }

  private void replaceGenesisHandler(Service.Handler<Operation.NoArguments, Bytes> handler) {
    new GatewayEndpoint(getLedger().loop(), getLedger().network())
        .createService(0, new Router())
        .addEncoded(LedgerOperations.READ_GENESIS, handler);
  }

  private Environment getLedger() {
    return simulation.getHost(NodeId.LEDGER).getEnvironment();
  }
}
