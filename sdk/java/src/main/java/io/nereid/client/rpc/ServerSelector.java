package io.nereid.client.rpc;

import io.nereid.protocol.api.ApiError;
import io.nereid.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses among servers that give equivalent answers. Owned by the event loop. */
public sealed class ServerSelector permits GatewaySelector, LeaderFinder {
  /** Far above a payment's latency even in an election, and leaves 0.6 s of 2 s for the hedge. */
  private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(1_400);

  private final String name;
  private final UrlSource source;

  /** Is empty until the first use, since a client uses few of its groups. */
  private List<String> urls = List.of();

  private int index;
  private Duration hedgeDelay = MIN_HEDGE_DELAY;
  private final List<Runnable> selectionListeners = new ArrayList<>();

  /** {@code name} identifies the group in error messages. */
  public ServerSelector(String name, List<String> urls, int initialIndex) {
    this(name, () -> urls, initialIndex);
  }

  ServerSelector(String name, UrlSource source, int initialIndex) {
    this.name = name;
    this.source = source;
    this.index = initialIndex;
  }

  /** Returns the base URL that the next request should go to. */
  public final String getUrl() {
    return getUrls().get(index);
  }

  /** Returns the group's current URLs. The selection survives a change if its server does. */
  @SuppressWarnings("ReferenceEquality") // A source keeps its list until the URLs change.
  public final List<String> getUrls() {
    List<String> current = source.getUrls();
    if (current != urls) {
      index =
          urls.isEmpty()
              ? Math.floorMod(index, current.size())
              : Math.max(0, current.indexOf(urls.get(index)));
      urls = current;
    }
    return urls;
  }

  /** Returns the base URL that serves the streams of the selected server. */
  public String getStreamUrl() {
    return getUrl();
  }

  /** Returns the silence after which a stream is lost: two missed keep-alives of a node. */
  public Duration getStreamTimeout() {
    return Duration.ofMillis(11_250);
  }

  /** Runs {@code listener} whenever a call selects another server. It must not call back. */
  final Cancellable addSelectionListener(Runnable listener) {
    selectionListeners.add(listener);
    return () -> selectionListeners.remove(listener);
  }

  private void setIndex(int selected) {
    if (selected != index) {
      index = selected;
      selectionListeners.forEach(Runnable::run);
    }
  }

  /** Returns the delays between the attempts of a call. */
  Backoff getBackoff() {
    return Backoff.DEFAULT;
  }

  /** Selects {@code url}. A URL outside the group is ignored: a hint cannot add a server. */
  public final boolean select(@Nullable String url) {
    int found = url == null ? -1 : getUrls().indexOf(url);
    if (found >= 0) {
      setIndex(found);
    }
    return found >= 0;
  }

  /** Reports a refused or broken connection to {@code url}, or a timeout. */
  public final void reportFailure(String url) {
    skipServer(url);
    source.reportUnreachable();
  }

  final void skipServer(String url) {
    if (url.equals(getUrl())) {
      setIndex((index + 1) % urls.size());
    }
  }

  /** Reports an error response from {@code url}; returns true if a retry may succeed. */
  public final boolean reportError(String url, ApiError error) {
    return switch (error.code()) {
      case OVERLOADED -> true;
      case NOT_LEADER, UNAVAILABLE -> {
        if (error.leaderUrl() != null && !getUrls().contains(error.leaderUrl())) {
          source.reportMoved();
        }
        if (url.equals(error.leaderUrl()) || !select(error.leaderUrl())) {
          skipServer(url);
        }
        yield true;
      }
      default -> false;
    };
  }

  /** Reports that a request to {@code url} is still unanswered; {@link #getUrl} may change. */
  public void reportSlow(String url) {
    skipServer(url);
  }

  /**
   * Reports whether the last answer was {@code unavailable}, or a connection that failed at once.
   */
  void setRefused(boolean isRefused) {}

  /** Returns false if an unanswered call more likely waits for a gateway than for its zone. */
  boolean isSilenceSignificant() {
    return true;
  }

  /** Returns whether a request that is slow here should also go to the next server. */
  boolean allowsHedging() {
    return false;
  }

  /** Returns how long a connected server may stay silent before a request is hedged. */
  final Duration getHedgeDelay() {
    return hedgeDelay;
  }

  /** A hedge that lost shows a slow zone or link, so the delay doubles until an answer is fast. */
  final void recordAnswer(Duration latency, boolean hasLostHedge) {
    if (hasLostHedge) {
      hedgeDelay = hedgeDelay.multipliedBy(2);
    } else if (latency.compareTo(MIN_HEDGE_DELAY) < 0) {
      hedgeDelay = MIN_HEDGE_DELAY;
    }
  }

  /** Reports that a call's timeout ended its unanswered request to {@code url}. */
  void reportTimeout(String url) {}

  @Override
  public final String toString() {
    return name;
  }
}
