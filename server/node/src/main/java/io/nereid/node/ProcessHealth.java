package io.nereid.node;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NodeReport;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.logging.LogWriter;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.metrics.HealthChecks;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.runtime.net.VersionRange;
import io.nereid.runtime.netty.Descriptors;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The health checks that every role has, and the routes that report all of a node's checks. */
final class ProcessHealth {
  private static final Logger LOG = LoggerFactory.getLogger(ProcessHealth.class);
  private static final Duration SAMPLE_PERIOD = Duration.ofSeconds(5);
  private static final Duration MAX_STALL = Duration.ofSeconds(10);
  private static final long MIN_FREE_BYTES = 128 << 20;
  private static final long MIN_FREE_DESCRIPTORS = 32;

  private final EventLoop loop;
  private final HealthChecks checks;
  private final Path dataDirectory;
  private final Topology topology;
  private final Descriptors descriptors = Descriptors.ofProcess();
  private final long startTime = System.currentTimeMillis();
  private volatile long openDescriptorCount;
  private volatile long freeBytes = Long.MAX_VALUE;
  private Set<String> loggedChecks = Set.of();

  private ProcessHealth(Environment environment, Path dataDirectory, Topology topology) {
    this.topology = topology;
    this.loop = environment.loop();
    this.checks = environment.metrics().getHealthChecks();
    this.dataDirectory = dataDirectory;
  }

  /** Runs on the event loop. */
  static void start(
      Environment environment,
      MonitoredDisk disk,
      X509Certificate certificate,
      Path dataDirectory,
      Topology topology) {
    ProcessHealth health = new ProcessHealth(environment, dataDirectory, topology);
    Metrics metrics = environment.metrics();
    metrics.registerHealthCheck(HealthCheck.DISK_STALLED, () -> disk.findStall(MAX_STALL));
    metrics.registerHealthCheck(HealthCheck.DISK_FULL, health::findDiskShortage);
    metrics.registerHealthCheck(HealthCheck.CERTIFICATE_EXPIRED, () -> findExpiry(certificate));
    metrics.registerHealthCheck(HealthCheck.DESCRIPTORS_EXHAUSTED, health::findDescriptorShortage);
    metrics.registerHealthCheck(
        HealthCheck.LOG_BLOCKED, () -> LogWriter.STANDARD_ERROR.findStall(MAX_STALL));
    environment
        .router()
        .addRoute(
            "GET", "/v1/node", (exchange, _) -> Responses.sendJson(exchange, health.getReport()));
    environment.router().addPrecondition("/v1/ready", health::requirePassing);
    health.sampleResources();
    health.loop.scheduleRepeating(SAMPLE_PERIOD, health::logChanges);
  }

  static @Nullable String findExpiry(X509Certificate certificate) {
    Instant expiry = certificate.getNotAfter().toInstant();
    return expiry.isAfter(Instant.now())
        ? null
        : "tls.crt expired at " + expiry + "; run 'nereid init renew'";
  }

  private NodeReport getReport() {
    return new NodeReport(
        startTime,
        loop.currentTimeMillis(),
        VersionRange.SUPPORTED,
        topology.getZoneCount(),
        topology.computeAssignmentDigest(),
        checks.listFailures());
  }

  private void requirePassing() {
    List<String> messages =
        checks.listFailures().stream().map(HealthChecks.Failure::message).toList();
    if (!messages.isEmpty()) {
      throw new ApiException(ErrorCode.UNAVAILABLE, String.join("; ", messages));
    }
  }

  /** Both calls can be slow, so they run off the event loop. */
  private void sampleResources() {
    loop.runBlocking(
        () -> {
          openDescriptorCount = descriptors.countOpen();
          freeBytes = dataDirectory.toFile().getUsableSpace();
        },
        () -> loop.schedule(SAMPLE_PERIOD, this::sampleResources));
  }

  private @Nullable String findDiskShortage() {
    return freeBytes >= MIN_FREE_BYTES
        ? null
        : "%s has %d MiB free".formatted(dataDirectory, freeBytes >> 20);
  }

  private @Nullable String findDescriptorShortage() {
    return descriptors.limit() - openDescriptorCount >= MIN_FREE_DESCRIPTORS
        ? null
        : "%d file descriptors are open, and the limit is %d"
            .formatted(openDescriptorCount, descriptors.limit());
  }

  /** The log is the only report of a node that no client can reach. */
  private void logChanges() {
    List<HealthChecks.Failure> failures = checks.listFailures();
    failures.stream()
        .filter(failure -> !loggedChecks.contains(failure.check()))
        .forEach(failure -> LOG.error("Check {} failed: {}", failure.check(), failure.message()));
    if (failures.isEmpty() && !loggedChecks.isEmpty()) {
      LOG.info("Every check passes again");
    }
    loggedChecks = failures.stream().map(HealthChecks.Failure::check).collect(Collectors.toSet());
  }
}
