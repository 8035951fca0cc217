package io.nereid.runtime.net;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.nereid.protocol.codec.MalformedException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The identity in a node's certificate. Its text is {@code ledger}, {@code ledger-1}, {@code
 * ledger-2}, {@code watchtower-INDEX}, {@code gateway-INDEX} or {@code zone-ZONE-INDEX}. {@code
 * zone} is 0 unless the role is {@code ZONE}.
 */
public record NodeId(Role role, int zone, int index) {
  public static final NodeId LEDGER = new NodeId(Role.LEDGER, 0, 0);
  public static final int REPLICAS_PER_ZONE = 3;

  /** The names of a ledger that has copies. A ledger of one process is the first. */
  public static final List<NodeId> LEDGER_COPIES =
      List.of(LEDGER, new NodeId(Role.LEDGER, 0, 1), new NodeId(Role.LEDGER, 0, 2));

  /** What a node does. */
  public enum Role {
    LEDGER,
    ZONE,
    WATCHTOWER,
    GATEWAY
  }

  public static NodeId ofReplica(int zone, int index) {
    return new NodeId(Role.ZONE, zone, index);
  }

  public static NodeId ofWatchtower(int index) {
    return new NodeId(Role.WATCHTOWER, 0, index);
  }

  public static NodeId ofGateway(int index) {
    return new NodeId(Role.GATEWAY, 0, index);
  }

  public static List<NodeId> listReplicas(int zone) {
    return IntStream.range(0, REPLICAS_PER_ZONE).mapToObj(index -> ofReplica(zone, index)).toList();
  }

  @JsonCreator
  public static NodeId parse(String name) {
    String[] parts = name.split("-", -1);
    if (name.equals("ledger")) {
      return LEDGER;
    } else if (name.matches("ledger-[12]")) {
      return LEDGER_COPIES.get(Integer.parseInt(parts[1]));
    } else if (name.matches("watchtower-\\d{1,5}")) {
      return ofWatchtower(Integer.parseInt(parts[1]));
    } else if (name.matches("gateway-\\d{1,5}")) {
      return ofGateway(Integer.parseInt(parts[1]));
    } else if (name.matches("zone-\\d{1,5}-[0-2]")) {
      return ofReplica(Integer.parseInt(parts[1]), Integer.parseInt(parts[2]));
    }
    throw new MalformedException(
        "node name is '"
            + name
            + "', expected ledger, ledger-1, ledger-2, watchtower-INDEX, gateway-INDEX or zone-ZONE-INDEX");
  }

  /** Returns the three nodes that share this node's replicated log, including it. */
  public List<NodeId> listQuorum() {
    return switch (role) {
      case LEDGER -> LEDGER_COPIES;
      case ZONE -> listReplicas(zone);
      case WATCHTOWER, GATEWAY ->
          throw new IllegalArgumentException(this + " has no replicated log");
    };
  }

  public boolean isReplicaOf(int otherZone) {
    return role == Role.ZONE && zone == otherZone;
  }

  /** Does not use the enum's identity hash, so that simulations replay in another JVM. */
  @Override
  public int hashCode() {
    return (role.name().hashCode() * 31 + zone) * 31 + index;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof NodeId that
        && role == that.role
        && zone == that.zone
        && index == that.index;
  }

  @JsonValue
  @Override
  public String toString() {
    return switch (role) {
      case LEDGER -> index == 0 ? "ledger" : "ledger-" + index;
      case ZONE -> "zone-" + zone + "-" + index;
      case WATCHTOWER -> "watchtower-" + index;
      case GATEWAY -> "gateway-" + index;
    };
  }
}
