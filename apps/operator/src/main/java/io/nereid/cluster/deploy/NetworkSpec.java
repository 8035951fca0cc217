package io.nereid.cluster.deploy;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.netty.util.NetUtil;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The topology file that {@code nereid init} reads. Amounts are in minor units.
 *
 * @param bond each zone's bond and net debit cap, unless the zone has its own
 * @param treasuryBalance the initial balance of the treasury's ledger account
 * @param httpsOnLoopback whether nodes on loopback serve HTTPS, as all other nodes do
 * @param ledger one machine, or a list of three for its copies
 * @param publicUrl the one name at which wallets reach all gateways, if there is one
 * @param publicStreamUrl the same for their stream listeners; by default {@code publicUrl}
 * @param zones may be omitted for {@code zoneCount}
 * @param servers the zone servers, in triples; without them each zone lists its replicas
 * @param hotZones the zones that get a group of their own
 */
public record NetworkSpec(
    String name,
    Genesis.Currency currency,
    long treasuryBalance,
    long bond,
    @Nullable Integer blockIntervalMillis,
    @Nullable Integer challengeWindow,
    @Nullable Long fallbackWindow,
    @Nullable Long minimumWithdrawal,
    @Nullable Boolean httpsOnLoopback,
    @JsonFormat(
            with = {
              JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY,
              JsonFormat.Feature.WRITE_SINGLE_ELEM_ARRAYS_UNWRAPPED
            })
        List<Machine> ledger,
    List<Machine> watchtowers,
    @Nullable List<Zone> zones,
    @Nullable List<Machine> gateways,
    @Nullable String publicUrl,
    @Nullable String publicStreamUrl,
    @Nullable List<Machine> servers,
    @Nullable Integer zoneCount,
    @Nullable List<Integer> hotZones) {
  private static final long DEFAULT_MINIMUM_WITHDRAWAL = 100;

  public NetworkSpec {
    if (name.isBlank()) {
      throw new MalformedException("name is '" + name + "', expected the network's name");
    } else if (ledger.size() != 1 && ledger.size() != NodeId.LEDGER_COPIES.size()) {
      throw new MalformedException("ledger has " + ledger.size() + " machines, expected 1 or 3");
    } else if ((zones == null) == (zoneCount == null)) {
      throw new MalformedException("expected either zones or zone_count");
    } else if (servers == null && (zoneCount != null || hotZones != null)) {
      throw new MalformedException("zone_count and hot_zones need servers");
    }
    Ranges.require("zone_count", Objects.requireNonNullElse(zoneCount, 1), 1, Genesis.MAX_ZONES);
    for (int zone = 0; zones != null && zone < zones.size(); zone++) {
      if ((zones.get(zone).replicas == null) == (servers == null)) {
        throw new MalformedException(
            "zones[" + zone + "] needs replicas if there are no servers, and only then");
      }
      rejectRegions("zones[" + zone + "].replicas", zones.get(zone).replicas);
    }
    rejectRegions("servers", servers);
    if (ledger.size() > 1) {
      rejectRegions("ledger", ledger);
    }
  }

  /** An operator who gives a replica a region expects the isolation that only a site provides. */
  private static void rejectRegions(String field, @Nullable List<Machine> machines) {
    for (int index = 0; machines != null && index < machines.size(); index++) {
      if (machines.get(index).region != null) {
        throw new MalformedException(
            "%s[%d].region is '%s', but only a watchtower has a region; use site to spread replicas"
                .formatted(field, index, machines.get(index).region));
      }
    }
  }

  /**
   * Where one node runs. Omitted ports are assigned; {@code region} applies to watchtowers, and
   * {@code streamPort} to gateways. The ports of a server are those of its first replica, and each
   * further one takes the next two. No quorum has two members in one {@code site}.
   */
  public record Machine(
      String host,
      @Nullable Integer peerPort,
      @Nullable Integer httpPort,
      @Nullable Integer streamPort,
      @Nullable String region,
      @Nullable String site) {
    public Machine(
        String host,
        @Nullable Integer peerPort,
        @Nullable Integer httpPort,
        @Nullable Integer streamPort) {
      this(host, peerPort, httpPort, streamPort, null, null);
    }

    public Machine {
      host = host.strip().toLowerCase(Locale.ROOT).replaceFirst("\\.$", "");
      if (!host.matches("[a-z0-9]([a-z0-9.-]{0,251}[a-z0-9])?") && !isIpv6Address(host)) {
        throw new MalformedException(
            "host is '" + host + "', expected a DNS name or an IP address");
      }
      site = site == null ? null : site.strip().toLowerCase(Locale.ROOT);
      if (site != null && !site.matches("[a-z0-9][a-z0-9._-]{0,62}")) {
        throw new MalformedException(
            "site is '" + site + "', expected 1 to 63 letters, digits, '.', '_' or '-'");
      }
      Ranges.require("peer_port", Objects.requireNonNullElse(peerPort, 1), 1, 65_535);
      Ranges.require("http_port", Objects.requireNonNullElse(httpPort, 1), 1, 65_535);
      Ranges.require("stream_port", Objects.requireNonNullElse(streamPort, 1), 1, 65_535);
    }

    public Machine shiftPorts(int offset) {
      return new Machine(
          host,
          peerPort == null ? null : peerPort + offset,
          httpPort == null ? null : httpPort + offset,
          streamPort,
          region,
          site);
    }

    public Machine withSite(@Nullable String replacement) {
      return new Machine(host, peerPort, httpPort, streamPort, region, replacement);
    }

    private static boolean isIpv6Address(String host) {
      return host.matches("[0-9a-f:]+") && NetUtil.isValidIpV6Address(host);
    }
  }

  /** A zone's replicas. With a {@code region}, it gets only watchtowers of that region. */
  public record Zone(
      @Nullable List<Machine> replicas, @Nullable String region, @Nullable Long bond) {
    public Zone {
      if (replicas != null) {
        Ranges.require(
            "replica count", replicas.size(), NodeId.REPLICAS_PER_ZONE, NodeId.REPLICAS_PER_ZONE);
      }
    }
  }

  public static NetworkSpec read(Path file) {
    return JsonFiles.readStrictly(file, NetworkSpec.class);
  }

  List<Zone> listZones() {
    return zones != null
        ? zones
        : Collections.nCopies(Objects.requireNonNull(zoneCount), new Zone(null, null, null));
  }

  @Nullable GroupLayout findGroupLayout() {
    return servers == null
        ? null
        : GroupLayout.create(
            listZones().size(), servers.size(), Objects.requireNonNullElse(hotZones, List.of()));
  }

  List<Machine> listGateways() {
    return gateways == null ? List.of() : gateways;
  }

  Topology.@Nullable Endpoint findPublicEndpoint() {
    if (publicUrl == null && publicStreamUrl == null) {
      return null;
    } else if (publicUrl == null || listGateways().isEmpty()) {
      throw new MalformedException("a public name needs public_url and at least one gateway");
    }
    return new Topology.Endpoint(
        checkUrl("public_url", publicUrl),
        checkUrl("public_stream_url", Objects.requireNonNullElse(publicStreamUrl, publicUrl)));
  }

  private static String checkUrl(String field, String url) {
    String base = url.strip().toLowerCase(Locale.ROOT).replaceFirst("/$", "");
    if (!base.matches("https://[a-z0-9.-]+(:\\d{1,5})?")) {
      throw new MalformedException(field + " is '" + url + "', expected https://HOST[:PORT]");
    }
    return base;
  }

  Genesis createGenesis(
      PublicKey ledgerKey, PublicKey operatorKey, PublicKey treasuryKey, List<PublicKey> zoneKeys) {
    return new Genesis(
        Genesis.VERSION,
        name,
        currency,
        ledgerKey,
        operatorKey,
        Objects.requireNonNullElse(blockIntervalMillis, Genesis.DEFAULT_BLOCK_INTERVAL_MILLIS),
        Objects.requireNonNullElse(challengeWindow, Genesis.DEFAULT_CHALLENGE_WINDOW),
        Objects.requireNonNullElse(minimumWithdrawal, DEFAULT_MINIMUM_WITHDRAWAL),
        IntStream.range(0, zoneKeys.size())
            .mapToObj(
                zone ->
                    new Genesis.Zone(
                        zoneKeys.get(zone),
                        Objects.requireNonNullElse(listZones().get(zone).bond, bond)))
            .toList(),
        List.of(new Genesis.Account(treasuryKey, treasuryBalance)));
  }
}
