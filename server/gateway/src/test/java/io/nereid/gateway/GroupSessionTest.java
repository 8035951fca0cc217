package io.nereid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway's subscriptions for two streams, one in each zone of a group. */
class GroupSessionTest extends ScriptedNetwork {
  private final List<StreamState> streams = List.of(new StreamState(), new StreamState());
  private long session;

  @BeforeEach
  void openStreams() {
    for (int zone = 0; zone < streams.size(); zone++) {
      send(createRead(zone, "/credits/stream", Map.of("from", "6")), streams.get(zone));
      settle();
    }
    announce(LEADER, 1, 0, 1);
    session = getLastUpdate(LEADER).session();
  }

  @Test
  void subscribesForAllZonesInOneSessionAndPassesOnEachOnesEvents() {
    List<GatewayTopics.Subscription> added = getLastUpdate(LEADER).added();
    ApiError error = ApiError.of(ErrorCode.UNAUTHORIZED, "scripted");

    sendEvents(
        0,
        new GatewayTopics.Event.Advanced(added.get(0).id(), 5, null),
        new GatewayTopics.Event.Ended(added.get(1).id(), error));

    assertThat(added).extracting(it -> it.token().request().channel().zone()).containsExactly(0, 1);
    assertThat(streams).extracting(stream -> stream.status).containsExactly(200, 401);
  }

  @Test
  void subscribesAgainFromItsPositionAfterALostNotice() {
    long id = getLastUpdate(LEADER).added().getFirst().id();
    sendEvents(0, new GatewayTopics.Event.Advanced(id, 5, null));

    sendEvents(2, new GatewayTopics.Event.Advanced(id, 7, null));

    GatewayTopics.Update update = getLastUpdate(LEADER);
    assertThat(update.session()).isNotEqualTo(session);
    assertThat(update.index()).isZero();
    assertThat(update.added())
        .extracting(GatewayTopics.Subscription::nextSequence)
        .containsExactly(6L, 0L);
  }

  @Test
  void repeatsItsOpenCallsOnlyAfterALostNotice() {
    var _ = send(createPayment(0));
    settle();
    sendEvents(0);
    assertThat(listCalls(LEADER)).hasSize(1);

    sendEvents(2);

    assertThat(listCalls(LEADER)).hasSize(2).containsOnly(listCalls(LEADER).getFirst());
  }

  @Test
  void movesItsSubscriptionsToANewLeader() {
    announce(NEXT_LEADER, 2, 0);

    assertThat(getLastUpdate(NEXT_LEADER).added()).isEqualTo(getLastUpdate(LEADER).added());
  }

  @Test
  void greetsEveryFollowerEachSecond() {
    frames.clear();

    simulation.runFor(Duration.ofMillis(2_100));

    assertThat(listItems(NEXT_LEADER::equals, GatewayTopics.Update.class))
        .containsExactly(GatewayTopics.Update.GREETING, GatewayTopics.Update.GREETING);
  }

  private void sendEvents(long index, GatewayTopics.Event... events) {
    sendNotice(LEADER, 1, session, index, List.of(events), 0, 1);
  }

  private GatewayTopics.Update getLastUpdate(NodeId node) {
    return listItems(node::equals, GatewayTopics.Update.class).stream()
        .filter(update -> !update.added().isEmpty())
        .toList()
        .getLast();
  }

  private static final class StreamState implements HttpClient.Listener {
    int status;

    @Override
    public void onHeaders(int code, Map<String, String> headers) {
      status = code;
    }

    @Override
    public void onData(byte[] data) {}

    @Override
    public void onEnd() {}

    @Override
    public void onFailure(IOException cause) {
      throw new UncheckedIOException(cause);
    }
  }
}
