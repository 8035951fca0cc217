package io.nereid.merchant.api;

import io.nereid.merchant.store.ApiKey;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.DeadLetters;
import io.nereid.merchant.store.Events;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.util.RawValue;

/** Reads the event log, and manages the dead letters. */
public record EventRoutes(Database database) {
  public void addRoutes(ApiRouter router) {
    router.addRoute("GET", "/v1/events", ApiKey.Scope.READ, this::listEvents, "after", "limit");
    router.addRoute(
        "GET", "/v1/dead-letters", ApiKey.Scope.READ, this::listDeadLetters, "after", "limit");
    router.addRoute(
        "POST",
        "/v1/dead-letters/replay",
        ApiKey.Scope.WEBHOOK,
        _ -> Map.of("count", database.call(sql -> new DeadLetters(sql).replayLetters())));
    router.addRoute(
        "DELETE",
        "/v1/dead-letters/{sequence}",
        ApiKey.Scope.WEBHOOK,
        request ->
            Map.of(
                "count",
                database.call(
                    sql -> new DeadLetters(sql).deleteLetter(request.getPathSequence()))));
  }

  private Map<String, ?> listEvents(ApiRequest request) {
    List<Events.Stored> events =
        database.call(
            sql -> new Events(sql).listEventsAfter(request.getPageStart(), request.getPageSize()));
    return Map.of("events", events.stream().map(event -> new RawValue(event.json())).toList());
  }

  private Map<String, ?> listDeadLetters(ApiRequest request) {
    List<DeadLetters.DeadLetter> letters =
        database.call(
            sql ->
                new DeadLetters(sql)
                    .listLettersAfter(request.getPageStart(), request.getPageSize()));
    return Map.of(
        "dead_letters",
        letters.stream()
            .map(
                letter ->
                    Map.of(
                        "event",
                        new RawValue(letter.event().json()),
                        "failure",
                        letter.failure(),
                        "retry_at",
                        Instant.ofEpochMilli(letter.retryAt()).toString()))
            .toList());
  }
}
