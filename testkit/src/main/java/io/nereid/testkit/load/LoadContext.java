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

  int getZoneCount() {
    return getNetwork().getGenesis().zones().size();
  }
}
