package io.nereid.gateway;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.ChainStream;
import io.nereid.peer.api.Reply;
import io.nereid.peer.gateway.GatewayTopics.Event;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpExchange;
import java.time.Duration;
import java.util.List;

/** A client's stream, fed by a subscription at its zone's leader. Owned by the client's loop. */
final class GatewayStream implements ChainStream.Source {
  private final Front front;
  private final HistoryRoutes history;
  private final Backends.Zone zone;
  private final ChainName chain;
  private final ReadAuthorization token;
  private final ChainStream stream;
  private Cancellable subscription = () -> {};
  private Cancellable startTimer = () -> {};

  GatewayStream(
      ChainStream.Context context,
      HttpExchange exchange,
      Front front,
      HistoryRoutes history,
      Backends.Zone zone,
      ChainName chain,
      long from,
      ReadAuthorization token) {
    this.front = front;
    this.history = history;
    long now = front.getLoop().currentTimeMillis();
    this.zone = zone;
    this.chain = chain;
    this.token = token;
    this.stream =
        new ChainStream(context, exchange, chain, from, token, computeLifetime(token, now), this);
  }

  /** If this gateway's clock rejects the token, it may be wrong, so the leader ends the stream. */
  private static Duration computeLifetime(ReadAuthorization token, long now) {
    long maxMillis = ReadAuthorization.MAX_LIFETIME_MILLIS;
    long expiry = token.computeExpiry();
    return Duration.ofMillis(expiry > now ? Math.min(expiry - now, maxMillis) : maxMillis);
  }

  void start() {
    scheduleStartTimeout(front.getLoop());
    subscription = front.subscribe(zone.session(), token, chain, this::onEvent);
  }

  /**
   * After a restart of the whole network, every merchant waits here for its zone. Refusing them
   * would cost a handshake each, every few seconds, while the CPUs are needed for the recovery.
   */
  private void scheduleStartTimeout(EventLoop loop) {
    boolean isZoneAwaited = zone.leader().isStarting();
    startTimer =
        loop.schedule(
            GatewayLimits.ZONE_TIMING.timeout(),
            () -> {
              if (isZoneAwaited) {
                scheduleStartTimeout(loop);
              } else {
                stream.close(
                    ApiError.ofRetryable(
                        ErrorCode.UNAVAILABLE,
                        "zone " + token.request().channel().zone() + " has no reachable leader",
                        GatewayLimits.RETRY_AFTER_MILLIS));
              }
            });
  }

  private void onEvent(Event event) {
    startTimer.cancel();
    switch (event) {
      case Event.Advanced advanced -> stream.advance(advanced.sequence(), advanced.credit());
      case Event.Ended ended -> stream.close(ended.error());
    }
  }

  @Override
  public void readPage(long from, int limit, Reply<List<?>> reply) {
    history.readRecords(token, chain, from, limit, reply);
  }

  @Override
  public boolean isCurrent() {
    return zone.leader().isCurrent();
  }

  @Override
  public void unsubscribe() {
    subscription.cancel();
  }
}
