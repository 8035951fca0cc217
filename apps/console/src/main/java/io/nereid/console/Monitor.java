package io.nereid.console;

import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Scrapes every node, so that the cost does not grow with the viewers. Owned by the event loop. */
final class Monitor {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofMillis(1_800);

  /** Ten minutes. */
  private static final int MAX_SAMPLES = 300;

  /** The series that the page shows. */
  private static final Pattern GAUGES =
      Pattern.compile(
          "process_start_time_seconds|nereid_(heap_.*|disk_.*|certificate_.*|ledger_queue_depth.*|watchtower_active.*"
              + "|zone_(serving|caught_up|height|released_height|channels|pending_transfers|links_down|unsettled_outflow))");

  /** The last two scrapes of one node. */
  private static final class Target {
    final Topology.Node node;
    @Nullable Scrape previous;
    @Nullable Scrape current;
    @Nullable String error;

    Target(Topology.Node node) {
      this.node = node;
    }

    void recordScrape(@Nullable Scrape scrape, @Nullable String failure) {
      previous = current;
      current = scrape;
      error = failure;
    }

    Overview.Node describeNode() {
      Map<String, Double> gauges = new TreeMap<>(current == null ? Map.of() : current.series());
      gauges.keySet().removeIf(name -> !GAUGES.matcher(name).matches());
      return new Overview.Node(node.name(), error, gauges);
    }
  }

  private final EventLoop loop;
  private final HttpClient http;
  private final Topology topology;
  private final List<Target> targets;
  private final Deque<Overview.Sample> history = new ArrayDeque<>();
  private @Nullable LedgerHead head;
  private Overview overview = new Overview(null, List.of(), List.of(), List.of());
  private int openRequestCount;

  private Monitor(EventLoop loop, HttpClient http, Topology topology) {
    this.loop = loop;
    this.http = http;
    this.topology = topology;
    this.targets = topology.nodes().stream().map(Target::new).toList();
  }

  static Monitor start(EventLoop loop, HttpClient http, Topology topology) {
    Monitor monitor = new Monitor(loop, http, topology);
    monitor.startRound();
    loop.scheduleRepeating(PERIOD, monitor::startRound);
    return monitor;
  }

  /** Returns the last complete round, which has no nodes until the first one ends. */
  Overview getOverview() {
    return overview;
  }

  private void startRound() {
    if (openRequestCount > 0) {
      return;
    }
    openRequestCount = targets.size() + 1;
    for (Target target : targets) {
      fetchBody(
          target.node,
          "/metrics",
          body ->
              target.recordScrape(
                  Scrape.parse(loop.nanoTime(), new String(body, StandardCharsets.UTF_8)), null),
          error -> target.recordScrape(null, error));
    }
    // The ledger's scrape reports the failure.
    fetchBody(
        topology.getNode(NodeId.LEDGER),
        "/v1/ledger/head",
        body -> head = Json.decode(body, LedgerHead.class),
        _ -> {});
  }

  private void fetchBody(
      Topology.Node node, String path, Consumer<byte[]> onBody, Consumer<String> onError) {
    http.fetch(
        node.url(),
        HttpRequest.ofGet(path),
        TIMEOUT,
        response -> {
          try {
            Ranges.require("HTTP status", response.status(), 200, 200);
            onBody.accept(response.body().array());
          } catch (IllegalArgumentException e) {
            onError.accept(String.valueOf(e.getMessage()));
          }
          finishRequest();
        },
        failure -> {
          onError.accept(String.valueOf(failure.getMessage()));
          finishRequest();
        });
  }

  private void finishRequest() {
    if (--openRequestCount > 0) {
      return;
    }
    Traffic total = new Traffic();
    List<Traffic> zones = topology.zoneWatchtowers().stream().map(_ -> new Traffic()).toList();
    for (Target target : targets) {
      NodeId name = target.node.name();
      if (name.role() == NodeId.Role.ZONE && target.previous != null && target.current != null) {
        total.addInterval(target.previous, target.current);
        zones.get(name.zone()).addInterval(target.previous, target.current);
      }
    }
    history.add(new Overview.Sample(loop.currentTimeMillis(), total.summarize()));
    if (history.size() > MAX_SAMPLES) {
      history.removeFirst();
    }
    overview =
        new Overview(
            head,
            targets.stream().map(Target::describeNode).toList(),
            zones.stream().map(Traffic::summarize).toList(),
            List.copyOf(history));
  }
}
