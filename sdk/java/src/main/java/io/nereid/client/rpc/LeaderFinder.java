package io.nereid.client.rpc;

import io.nereid.protocol.api.ReplicaStatus;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Remembers a zone's leader. A paused or disconnected leader looks like a busy one, so a slow
 * request is not abandoned: the other replicas are asked whether one of them leads now.
 */
public final class LeaderFinder extends ServerSelector {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(40).toNanos();

  private final EventLoop loop;
  private final HttpClient http;
  private final Set<String> probedUrls = new HashSet<>();
  private long nextProbeTime;

  LeaderFinder(EventLoop loop, HttpClient http, int zone, UrlSource replicaUrls) {
    super("zone " + zone, replicaUrls, 0);
    this.loop = loop;
    this.http = http;
    this.nextProbeTime = loop.nanoTime();
  }

  /** Probes the other replicas, at a rate that does not depend on the number of slow requests. */
  @Override
  public void reportSlow(String slowUrl) {
    if (loop.nanoTime() - nextProbeTime < 0 || !slowUrl.equals(getUrl())) {
      return;
    }
    nextProbeTime = loop.nanoTime() + PROBE_INTERVAL_NANOS;
    for (String url : getUrls()) {
      if (!url.equals(slowUrl) && probedUrls.add(url)) {
        probeReplica(url);
      }
    }
  }

  private void probeReplica(String url) {
    Futures.observe(
        loop,
        ServerGroup.ofUrl(loop, http, url)
            .getJson("/v1/status", Map.of(), ReplicaStatus.class, PROBE_TIMEOUT),
        status -> {
          probedUrls.remove(url);
          if (status.leader()) {
            select(url);
          }
        },
        unused -> probedUrls.remove(url));
  }
}
