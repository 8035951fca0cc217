package io.nereid.runtime.netty;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Looks up host names with the system's resolver, which blocks while DNS is silent. So a name has
 * one lookup at a time, on a thread that no disk operation shares. Thread-safe.
 */
final class HostResolver {
  /** The blocking call. */
  interface NameService {
    InetAddress[] lookUpAddresses(String host) throws UnknownHostException;
  }

  /** A client that opens many connections would otherwise wake a thread for each. */
  private static final Duration REUSE_TIME = Duration.ofSeconds(1);

  /** For hosts that may not be authenticated, so an address that DNS has withdrawn is not used. */
  static final HostResolver SYSTEM = new HostResolver(InetAddress::getAllByName, REUSE_TIME, false);

  /** A certificate identifies a peer, so its last addresses are safe to use while DNS fails. */
  static final HostResolver PEERS = new HostResolver(InetAddress::getAllByName, REUSE_TIME, true);

  /** Beyond this, the names that were used longest ago are forgotten. */
  private static final int MAX_HOSTS = 4_096;

  private static final Executor THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("dns", true));

  private static final class Host {
    List<InetAddress> addresses = List.of();
    long lookupNanos;
    int lookupCount;
  }

  private final NameService nameService;
  private final long reuseNanos;
  private final boolean keepsStaleAddresses;
  private final Map<String, CompletableFuture<List<InetAddress>>> lookups = new HashMap<>();
  private final Map<String, Host> hosts = new LinkedHashMap<>(16, 0.75f, true);

  HostResolver(NameService nameService, Duration reuseTime, boolean keepsStaleAddresses) {
    this.reuseNanos = reuseTime.toNanos();
    this.nameService = nameService;
    this.keepsStaleAddresses = keepsStaleAddresses;
  }

  /**
   * Returns the addresses in the order in which to try them. The order rotates with each call, so
   * that a retry gets past a host that accepts connections and then does not answer.
   */
  synchronized CompletableFuture<List<InetAddress>> resolveHost(String name) {
    Host host = getHost(name);
    int rotation = host.lookupCount++;
    if (!host.addresses.isEmpty() && System.nanoTime() - host.lookupNanos < reuseNanos) {
      return CompletableFuture.completedFuture(orderAddresses(host.addresses, rotation));
    }
    return lookups
        .computeIfAbsent(name, this::startLookup)
        .thenApply(addresses -> orderAddresses(addresses, rotation));
  }

  /** Updates the stale addresses of {@code name}, unless it is an IP address. */
  synchronized void refreshHost(String name) {
    if (NetUtil.createByteArrayFromIpAddressString(name) == null) {
      var unused = lookups.computeIfAbsent(name, this::startLookup);
    }
  }

  /** Returns the result of the last successful lookup, or no address. */
  synchronized List<InetAddress> listStaleAddresses(String name) {
    Host host = getHost(name);
    return keepsStaleAddresses ? orderAddresses(host.addresses, host.lookupCount) : List.of();
  }

  private CompletableFuture<List<InetAddress>> startLookup(String name) {
    CompletableFuture<List<InetAddress>> lookup = new CompletableFuture<>();
    THREADS.execute(
        () -> {
          try {
            List<InetAddress> addresses = List.of(nameService.lookUpAddresses(name));
            finishLookup(name, addresses);
            lookup.complete(addresses);
          } catch (UnknownHostException | RuntimeException e) {
            finishLookup(name, List.of());
            lookup.completeExceptionally(e);
          }
        });
    return lookup;
  }

  private synchronized void finishLookup(String name, List<InetAddress> addresses) {
    lookups.remove(name);
    if (!addresses.isEmpty()) {
      Host host = getHost(name);
      host.addresses = addresses;
      host.lookupNanos = System.nanoTime();
    }
  }

  private Host getHost(String name) {
    Host host = hosts.computeIfAbsent(name, unused -> new Host());
    if (hosts.size() > MAX_HOSTS) {
      hosts.remove(hosts.keySet().iterator().next());
    }
    return host;
  }

  /** Alternates between IPv4 and IPv6, starting with the system's choice (RFC 8305, section 4). */
  private static List<InetAddress> orderAddresses(List<InetAddress> addresses, int rotation) {
    Map<Class<?>, List<InetAddress>> families = new LinkedHashMap<>();
    for (InetAddress address : addresses) {
      families.computeIfAbsent(address.getClass(), unused -> new ArrayList<>()).add(address);
    }
    families.values().forEach(family -> Collections.rotate(family, -rotation));
    List<InetAddress> ordered = new ArrayList<>();
    for (int index = 0; ordered.size() < addresses.size(); index++) {
      for (List<InetAddress> family : families.values()) {
        if (index < family.size()) {
          ordered.add(family.get(index));
        }
      }
    }
    return ordered;
  }
}
