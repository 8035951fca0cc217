package io.nereid.console;

import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.HealthProbe;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Scrapes every node, so that the cost does not grow with the viewers. Owned by the event loop. */
final class Monitor {
  private static final Logger LOG = LoggerFactory.getLogger(Monitor.class);
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofMillis(1_800);

  /** Ten minutes. */
  private static final int MAX_SAMPLES = 300;

  /** A zone server reports these only on the port of its first group. */
  private static final Pattern PROCESS_GAUGES =
      Pattern.compile(
          "process_start_time_seconds|nereid_(heap_.*|disk_.*|(gateway_)?certificate_.*)");

  /** The series that the page shows. */
  private static final Pattern GAUGES =
      Pattern.compile(
          PROCESS_GAUGES.pattern()
              + "|nereid_(ledger_(leader|queue_depth.*)|zone_(serving|height|released_height|channels|pending_transfers|unsettled_outflow))");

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
      return new Overview.Node(node.name(), node.server(), error, gauges);
    }
  }

  private final EventLoop loop;
  private final HttpClient http;
  private final Topology topology;
  private final List<Target> targets;
  private final Deque<Overview.Sample> history = new ArrayDeque<>();
  private @Nullable LedgerHead head;
  private @Nullable NetworkHealth health;
  private List<Overview.Node> nodes = List.of();
  private List<Traffic.Summary> zoneTraffic = List.of();
  private int openRequestCount;

  private Monitor(EventLoop loop, HttpClient http, Topology topology) {
    this.loop = loop;
    this.http = http;
    this.topology = topology;
    this.targets = topology.nodes().stream().map(Target::new).toList();
  }

  static Monitor start(EventLoop loop, HttpClient http, Genesis genesis, Topology topology) {
    Monitor monitor = new Monitor(loop, http, topology);
    monitor.assessHealth(new HealthProbe(loop, http, genesis, topology, TIMEOUT));
    monitor.startRound();
    loop.scheduleRepeating(PERIOD, monitor::startRound);
    return monitor;
  }

  /** Returns the last complete round. It has no nodes until they are both scraped and assessed. */
  Overview getOverview() {
    NetworkHealth known =
        Objects.requireNonNullElse(
            health, new NetworkHealth(List.of(), List.of(), List.of(), List.of()));
    return new Overview(
        loop.currentTimeMillis(),
        known.problems(),
        known.warnings(),
        known.sealedZones(),
        head,
        health == null ? List.of() : nodes,
        zoneTraffic,
        List.copyOf(history));
  }

  /** Runs beside the scrapes, since an assessment gives a lagging node seconds to catch up. */
  private void assessHealth(HealthProbe probe) {
    var _ =
        probe
            .assessNetwork()
            .whenComplete(
                (result, failure) -> {
                  if (failure != null) {
                    LOG.warn("The health assessment failed", failure);
                  }
                  health =
                      failure == null
                          ? UnknownHealth.addMissingReports(result)
                          : UnknownHealth.ofFailure(topology.listNames(), failure);
                  loop.schedule(PERIOD, () -> assessHealth(probe));
                });
  }

  private void startRound() {
    if (openRequestCount > 0) {
      return;
    }
    List<NodeId> ledgers = topology.listNames(NodeId.Role.LEDGER);
    // The zones of a group share their ports, and each answer has all their series.
    Collection<List<Target>> groups =
        targets.stream()
            .collect(
                Collectors.groupingBy(
                    target -> target.node.host() + ":" + target.node.peerPort(),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values();
    openRequestCount = groups.size() + ledgers.size();
    for (List<Target> group : groups) {
      fetchBody(
          group.getFirst().node,
          "/metrics",
          body -> recordScrapes(group, body),
          error -> group.forEach(target -> target.recordScrape(null, error)));
    }
    // The ledger's scrape reports the failure.
    for (NodeId ledger : ledgers) {
      fetchBody(
          topology.getNode(ledger),
          "/v1/ledger/head",
          body -> head = Json.decode(body, LedgerHead.class),
          _ -> {});
    }
  }

  private void recordScrapes(List<Target> group, byte[] body) {
    Scrape scrape = Scrape.parse(loop.nanoTime(), new String(body, StandardCharsets.UTF_8));
    if (group.getFirst().node.name().role() != NodeId.Role.ZONE) {
      group.forEach(target -> target.recordScrape(scrape, null));
      return;
    }
    IntFunction<Scrape> scrapeOfZone = scrape.splitByZone();
    group.forEach(
        target -> target.recordScrape(scrapeOfZone.apply(target.node.name().zone()), null));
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

  /** Gives each replica that has answered the gauges of its server's process. */
  private static void shareProcessGauges(List<Overview.Node> nodes) {
    Map<String, Map<String, Double>> gaugesByServer = new HashMap<>();
    List<Overview.Node> replicas =
        nodes.stream().filter(node -> node.server() != null && node.error() == null).toList();
    for (Overview.Node replica : replicas) {
      Map<String, Double> shared =
          gaugesByServer.computeIfAbsent(replica.server(), _ -> new HashMap<>());
      shared.putAll(replica.gauges());
      shared.keySet().removeIf(PROCESS_GAUGES.asMatchPredicate().negate());
    }
    replicas.forEach(
        replica ->
            gaugesByServer
                .getOrDefault(replica.server(), Map.of())
                .forEach(replica.gauges()::putIfAbsent));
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
    nodes = targets.stream().map(Target::describeNode).toList();
    shareProcessGauges(nodes);
    zoneTraffic = zones.stream().map(Traffic::summarize).toList();
  }
}
