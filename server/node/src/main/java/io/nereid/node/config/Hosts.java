package io.nereid.node.config;

import io.netty.util.NetUtil;
import java.net.InetAddress;

/** Classifies host names without a DNS lookup. */
public final class Hosts {
  private Hosts() {}

  public static boolean isLoopback(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal == null ? host.equals("localhost") : literal.isLoopbackAddress();
  }
}
