package io.nereid.watchtower.api;

import io.nereid.peer.api.JsonReply;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.SupportAgents;
import io.nereid.protocol.api.SupportLookup;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Router;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes a support lookup, logs it durably, and only then searches. Owned by the event loop.
 */
final class SupportRoute implements Router.Handler {
  private record Request(SupportLookup lookup, Reply<SupportLookup.Answer> reply) {}

  private final EventLoop loop;
  private final Hash networkId;
  private final Supplier<SupportAgents> agents;
  private final SupportLog log;
  private final SupportSearch search;

  /** The first is being admitted, so that lookups take one blocking thread at most. */
  private final Deque<Request> queue = new ArrayDeque<>();

  /** {@code agents} may block. It is called for each lookup, so a revocation needs no restart. */
  SupportRoute(
      Environment env, Hash networkId, Supplier<SupportAgents> agents, ArchiveHistory history) {
    this.loop = env.loop();
    this.networkId = networkId;
    this.agents = agents;
    this.log = new SupportLog(env.disk());
    this.search = new SupportSearch(history);
  }

  @Override
  public void handle(HttpExchange exchange, List<String> path) {
    SupportLookup lookup = Json.decode(exchange.takeBody().array(), SupportLookup.class);
    SupportLookup.Terms terms = lookup.terms();
    long now = loop.currentTimeMillis();
    if (!terms.networkId().equals(networkId)) {
      throw new ApiException(
          ErrorCode.WRONG_NETWORK,
          "network_id is " + terms.networkId() + ", expected " + networkId);
    } else if (terms.expiresAt() < now
        || terms.expiresAt() - now > ReadAuthorization.MAX_LIFETIME_MILLIS) {
      throw new ApiException(
          ErrorCode.UNAUTHORIZED,
          "expires_at is %d, expected %d to %d; check the clock"
              .formatted(terms.expiresAt(), now, now + ReadAuthorization.MAX_LIFETIME_MILLIS));
    } else if (queue.size() == WatchtowerLimits.MAX_QUEUED_SUPPORT_LOOKUPS) {
      throw new ApiException(
          ApiError.ofRetryable(ErrorCode.OVERLOADED, "too many support lookups are waiting", 200));
    }
    if (terms.query() instanceof SupportLookup.ByChannel byChannel) {
      search.history().requireServing(byChannel.channel());
    } else if (terms.query() instanceof SupportLookup.ByChannelPage page) {
      search.history().requireServing(page.channel());
    }
    queue.add(new Request(lookup, new JsonReply<>(exchange)));
    if (queue.size() == 1) {
      admitNext();
    }
  }

  private void admitNext() {
    Request request = queue.getFirst();
    long now = loop.currentTimeMillis();
    AtomicReference<@Nullable ApiError> refusal = new AtomicReference<>();
    loop.runBlocking(
        () -> refusal.set(authorizeAndLog(request.lookup, now)),
        () -> {
          queue.removeFirst();
          if (!queue.isEmpty()) {
            admitNext();
          }
          ApiError error = refusal.get();
          if (error == null) {
            search.answerQuery(request.lookup.terms().query(), request.reply);
          } else {
            request.reply.fail(error);
          }
        });
  }

  /** A failure here refuses the lookup, and must not stop the watchtower. */
  private @Nullable ApiError authorizeAndLog(SupportLookup lookup, long now) {
    PublicKey key = lookup.terms().key();
    try {
      Optional<SupportAgents.Agent> agent = agents.get().findAgent(key);
      if (agent.isEmpty()
          || !key.verify(Domain.SUPPORT_LOOKUP, lookup.terms(), lookup.signature())) {
        return ApiError.of(
            ErrorCode.UNAUTHORIZED,
            "the lookup is not signed by a key in this watchtower's " + SupportAgents.FILE_NAME);
      }
      log.appendLookup(now, agent.get().name(), lookup);
      return null;
    } catch (UncheckedIOException | IllegalArgumentException e) {
      return ArchiveHistory.createUnavailableError(
          "the lookup cannot be authorized and logged: " + e.getMessage());
    }
  }
}
