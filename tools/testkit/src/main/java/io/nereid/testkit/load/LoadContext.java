package io.nereid.testkit.load;

import io.nereid.client.gateway.Gateway;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.runtime.EventLoop;
import java.util.List;

/**
 * What the parts of a {@link LoadEngine} share.
 *
 * @param gateways see {@link LoadEngine#LoadEngine}
 */
record LoadContext(
    List<Gateway> gateways, AccountKeys keys, AccountTable accounts, LoadObserver observer) {
  NetworkClient getNetwork() {
    return gateways.getFirst().getNetwork();
  }

  EventLoop getLoop() {
    return getNetwork().getLoop();
  }

  List<Gateway> listSubmittingGateways() {
    return gateways.size() == 1 ? gateways : gateways.subList(1, gateways.size());
  }

  /** Returns the index, in {@link #listSubmittingGateways}, of the gateway for {@code zone}. */
  int getGatewayIndex(int zone) {
    return zone % Math.max(1, gateways.size() - 1);
  }

  boolean isBacklogged(int account) {
    int zone = keys.getZone(account);
    return listSubmittingGateways().get(getGatewayIndex(zone)).isBacklogged(zone);
  }

  int getZoneCount() {
    return getNetwork().getGenesis().zones().size();
  }
}
