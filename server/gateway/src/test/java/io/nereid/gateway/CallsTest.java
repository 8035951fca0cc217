package io.nereid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.api.BatchResponse;
import io.nereid.peer.api.Reply;
import io.nereid.peer.api.ZoneOperations;
import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Where a gateway sends a request, how often, and what it refuses. */
class CallsTest extends ScriptedNetwork {
  private static final ChannelView VIEW =
      new ChannelView(
          new Address(1, KEY.getPublicKey()),
          1,
          Hash.ZERO,
          1,
          Hash.ZERO,
          TOTALS,
          Int128.of(8),
          false,
          1,
          1);

  @Test
  void convertsARequestToACallAndItsResultToJson() {
    announce(LEADER, 1, 0, 1);
    CompletableFuture<HttpResponse> response = send(createRead(1, "", Map.of()));
    settle();
    GatewayTopics.Call call = listCalls(LEADER).getFirst();

    Bytes value = ZoneOperations.READ_CHANNEL.encodeResult(VIEW);
    respond(LEADER, new GatewayTopics.Result(call.id(), List.of(Reply.Label.STALE), null, value));

    assertThat(call.zone()).isEqualTo(1);
    assertThat(call.operationId()).isEqualTo(ZoneOperations.READ_CHANNEL.id());
    assertThat(response.join().decodeJson(ChannelView.class)).isEqualTo(VIEW);
    assertThat(response.join().headers()).containsEntry("nereid-consistency", "stale");
  }

  @Test
  void sendsTheTransfersOfAllOfAGroupsZonesInOneFrame() {
    announce(LEADER, 1, 0, 1);
    frames.clear();
    List<Submission> batch = List.of(createSubmission(0), createSubmission(1), createSubmission(0));

    var _ = send(createPost(BatchResponse.PATH, BatchFormat.SUBMISSIONS.encode(batch)));
    settle();

    assertThat(frames).hasSize(1);
    assertThat(listCalls(LEADER)).extracting(GatewayTopics.Call::zone).containsExactly(0, 1, 0);
  }

  @Test
  void refusesBadInputWithoutACall() {
    announce(LEADER, 1, 0, 1);

    List<CompletableFuture<HttpResponse>> responses =
        Stream.of(
                createPost("/v1/transfers", new byte[] {'{'}),
                createRead(2, "", Map.of()),
                createRead(0, "/states", Map.of("limit", "0")),
                HttpRequest.ofGet(createRead(0, "", Map.of()).path()),
                HttpRequest.ofGet("/v1/absent"))
            .map(this::send)
            .toList();
    settle();

    assertThat(responses)
        .extracting(it -> it.join().status())
        .containsExactly(400, 400, 400, 401, 404);
    assertThat(listItems(_ -> true, GatewayTopics.Call.class)).isEmpty();
  }

  @Test
  void sendsACallOnceToEachLeaderAndThenReportsATimeout() {
    announce(LEADER, 1, 0, 1);
    CompletableFuture<HttpResponse> response = send(createPayment(0));
    simulation.runFor(Duration.ofSeconds(2));
    announce(NEXT_LEADER, 2, 0, 1);
    announce(LEADER, 1, 0, 1); // It was delayed.
    simulation.runFor(Duration.ofMillis(2_200));

    assertThat(listCalls(LEADER)).hasSize(1).isEqualTo(listCalls(NEXT_LEADER));
    assertThat(response.join().status()).isEqualTo(503);
    assertThat(response.join().headers()).containsKey("retry-after");
  }

  @Test
  void repeatsACallWhenItsZoneHasALeaderAgainInTheSameTerm() {
    announce(LEADER, 1, 0, 1);
    CompletableFuture<HttpResponse> response = send(createPayment(1));
    var _ = send(createPayment(0));
    settle();
    GatewayTopics.Call call =
        listCalls(LEADER).stream().filter(it -> it.zone() == 1).findAny().orElseThrow();
    refuse(LEADER, call, ErrorCode.NOT_LEADER);
    announce(LEADER, 1, 0);
    frames.clear();

    announce(LEADER, 1, 0, 1);

    assertThat(response).isNotDone();
    assertThat(listCalls(LEADER)).containsExactly(call);
  }

  @Test
  void leavesTheRetryOfAnOverloadedCallToTheClient() {
    announce(LEADER, 1, 0, 1);
    CompletableFuture<HttpResponse> response = send(createPayment(0));
    settle();

    refuse(LEADER, listCalls(LEADER).getFirst(), ErrorCode.OVERLOADED);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(response.join().status()).isEqualTo(429);
    assertThat(response.join().headers()).containsEntry("retry-after", "1");
    assertThat(listItems(_ -> true, GatewayTopics.Call.class)).hasSize(1);
  }

  @Test
  void repeatsTheCallsOfASilentZoneWithinABudget() {
    int callCount = 1_000;
    HttpRequest payment = createPayment(0);
    for (int index = 0; index < callCount; index++) {
      var _ = send(payment);
    }
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(listItems(_ -> true, GatewayTopics.Call.class).size())
        .isBetween(callCount + 1, callCount * 3 / 2);
    frames.clear();
    announce(LEADER, 1, 0, 1);
    assertThat(listCalls(LEADER).stream().distinct()).hasSize(callCount);
  }

  @Test
  void shedsOnlyHistoryPagesWhileItIsBusy() {
    announce(LEADER, 1, 0, 1);
    isBusy = true;

    CompletableFuture<HttpResponse> page = send(createRead(0, "/states", Map.of("limit", "10")));
    List<CompletableFuture<HttpResponse>> others =
        List.of(
            send(createPayment(0)),
            send(createRead(0, "", Map.of())),
            send(createRead(0, "/states", Map.of("reference", "order-1"))));
    settle();

    assertThat(page.join().status()).isEqualTo(429);
    assertThat(page.join().headers()).containsEntry("retry-after", "1");
    assertThat(others).noneMatch(CompletableFuture::isDone);
    assertThat(listItems(_ -> true, GatewayTopics.Call.class)).hasSize(others.size());
  }
}
