package io.nereid.gateway;

import io.nereid.protocol.codec.MalformedException;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/** A set of IP addresses. */
public final class AddressRanges {
  public static final AddressRanges NONE = parse("none", List.of());
  public static final AddressRanges PRIVATE =
      parse("private", List.of("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "fc00::/7"));

  private final List<IpSubnetFilterRule> ranges;

  private AddressRanges(List<IpSubnetFilterRule> ranges) {
    this.ranges = ranges;
  }

  /** Parses the setting {@code name}, whose entries are addresses or ranges like 10.0.0.0/8. */
  public static AddressRanges parse(String name, List<String> entries) {
    return new AddressRanges(entries.stream().map(entry -> parseRange(name, entry)).toList());
  }

  public boolean contains(InetAddress address) {
    for (IpSubnetFilterRule range : ranges) {
      if (range.matches(new InetSocketAddress(address, 0))) {
        return true;
      }
    }
    return false;
  }

  private static IpSubnetFilterRule parseRange(String name, String entry) {
    String[] parts = entry.strip().split("/", 2);
    try {
      InetAddress address = InetAddress.ofLiteral(parts[0]);
      int prefixLength =
          parts.length == 1 ? Byte.SIZE * address.getAddress().length : Integer.parseInt(parts[1]);
      return new IpSubnetFilterRule(address, prefixLength, IpFilterRuleType.ACCEPT);
    } catch (IllegalArgumentException e) {
      throw new MalformedException(
          name + " has '" + entry + "', expected an address or a range like 10.0.0.0/8");
    }
  }
}
