package io.nereid.cluster.deploy;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.netty.util.NetUtil;
import java.nio.file.Path;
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
 * @param publicUrl the one name at which wallets reach all gateways, if there is one
 * @param publicStreamUrl the same for their stream listeners; by default {@code publicUrl}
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
    Machine ledger,
    List<Machine> watchtowers,
    List<Zone> zones,
    @Nullable List<Machine> gateways,
    @Nullable String publicUrl,
    @Nullable String publicStreamUrl) {
  private static final long DEFAULT_MINIMUM_WITHDRAWAL = 100;

  public NetworkSpec {
    if (name.isBlank()) {
      throw new MalformedException("name is '" + name + "', expected the network's name");
    }
  }

  /**
   * Where one node runs. Omitted ports are assigned; {@code region} applies to watchtowers, and
   * {@code streamPort} to gateways.
   */
  public record Machine(
      String host,
      @Nullable Integer peerPort,
      @Nullable Integer httpPort,
      @Nullable Integer streamPort,
      @Nullable String region) {
    public Machine(
        String host,
        @Nullable Integer peerPort,
        @Nullable Integer httpPort,
        @Nullable String region) {
      this(host, peerPort, httpPort, null, region);
    }

    public Machine {
      host = host.strip().toLowerCase(Locale.ROOT).replaceFirst("\\.$", "");
      if (!host.matches("[a-z0-9]([a-z0-9.-]{0,251}[a-z0-9])?") && !isIpv6Address(host)) {
        throw new MalformedException(
            "host is '" + host + "', expected a DNS name or an IP address");
      }
      Ranges.require("peer_port", Objects.requireNonNullElse(peerPort, 1), 1, 65_535);
      Ranges.require("http_port", Objects.requireNonNullElse(httpPort, 1), 1, 65_535);
      Ranges.require("stream_port", Objects.requireNonNullElse(streamPort, 1), 1, 65_535);
    }

    private static boolean isIpv6Address(String host) {
      return host.matches("[0-9a-f:]+") && NetUtil.isValidIpV6Address(host);
    }
  }

  /** A zone's replicas. With a {@code region}, it gets only watchtowers of that region. */
  public record Zone(List<Machine> replicas, @Nullable String region, @Nullable Long bond) {
    public Zone {
      Ranges.require(
          "replica count", replicas.size(), NodeId.REPLICAS_PER_ZONE, NodeId.REPLICAS_PER_ZONE);
    }
  }

  public static NetworkSpec read(Path file) {
    return JsonFiles.readStrictly(file, NetworkSpec.class);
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
        IntStream.range(0, zones.size())
            .mapToObj(
                zone ->
                    new Genesis.Zone(
                        zoneKeys.get(zone), Objects.requireNonNullElse(zones.get(zone).bond, bond)))
            .toList(),
        List.of(new Genesis.Account(treasuryKey, treasuryBalance)));
  }
}
