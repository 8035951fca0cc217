package io.nereid.testkit.simulation;

import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ApiException;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.testkit.check.HistoryChecker;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** What the parts of one run share. One thread owns it. */
record RunContext(
    Scenario scenario,
    SimulatedCluster cluster,
    HistoryChecker checker,
    Coverage coverage,
    Consumer<String> trace) {

  Simulation getSimulation() {
    return cluster.getSimulation();
  }

  RandomGenerator getRandom() {
    return getSimulation().getRandom();
  }

  int getZoneCount() {
    return scenario.cluster().zoneCount();
  }

  /** Returns the running copy of the ledger that has the most blocks, or else a stopped one. */
  Host getLedgerHost() {
    return Collections.max(
        cluster.listLedgerHosts(),
        Comparator.comparingLong(
            it -> it.isRunning() ? it.getMetrics().getValue("nereid_ledger_height") : -1));
  }

  boolean hasLedgerCopies() {
    return cluster.getTopology().hasLedgerCopies();
  }

  List<Host> listServers() {
    return cluster.listPeers().stream()
        .map(node -> getSimulation().getHost(node.toString()))
        .toList();
  }

  NetworkClient createClient(Host host) {
    return new NetworkClient(
        host.getLoop(), host.getHttpClient(), cluster.getGenesis(), cluster.getTopology());
  }

  /** Returns the labels of a replica's metrics of {@code zone}. */
  String[] getZoneLabels(int zone) {
    return cluster.getTopology().groups() == null
        ? new String[0]
        : new String[] {"zone", Integer.toString(zone)};
  }

  boolean isGaugeSet(Host host, String name) {
    return host.isRunning() && host.getMetrics().getValue(name) == 1;
  }

  boolean isGaugeSet(Host host, String name, int zone) {
    return host.isRunning()
        && host.getMetrics().getValue(name, "zone", Integer.toString(zone)) == 1;
  }

  <T> T drawElement(List<T> elements) {
    return Draws.drawElement(getRandom(), elements);
  }

  Duration drawDuration(Duration maximum) {
    return Draws.drawDuration(getRandom(), maximum);
  }

  void schedule(Duration delay, Runnable step) {
    getSimulation().schedule(delay, step);
  }

  /** Runs {@code step} at random times, until {@code condition} is false. */
  void repeatWhile(BooleanSupplier condition, int meanGapMillis, Runnable step) {
    schedule(
        Draws.drawGap(getRandom(), meanGapMillis),
        () -> {
          if (condition.getAsBoolean()) {
            step.run();
            repeatWhile(condition, meanGapMillis, step);
          }
        });
  }

  void traceEvent(String event) {
    double seconds = getSimulation().getElapsedTime().toNanos() / 1e9;
    trace.accept(String.format(Locale.ROOT, "%8.4f %s", seconds, event));
  }

  void reportViolation(String promise, String invariant, String description) {
    traceEvent("violation of " + invariant + ": " + description);
    checker.reportViolation(promise, invariant, description);
  }

  /** An API error is allowed during a fault; any other failure of a client's call is a bug. */
  void requireApiError(String call, Throwable failure) {
    if (!(failure instanceof ApiException
        || (failure instanceof ZoneSealedException && cluster.hasSignedSeal()))) {
      reportViolation("P4", "ClientCall", call + " failed with " + failure);
    }
  }
}
