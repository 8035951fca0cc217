package io.nereid.testkit.load;

import io.nereid.client.gateway.Gateway;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.runtime.EventLoop;
import java.util.List;

/**
 * What the parts of a {@link LoadEngine} share.
 *
 * @param gateways zone {@code z} uses element {@code z mod size}. The first one's event loop is the
 *     engine's; the others may have their own.
 */
record LoadContext(
    List<Gateway> gateways, AccountKeys keys, AccountTable accounts, LoadObserver observer) {
  NetworkClient getNetwork() {
    return gateways.getFirst().getNetwork();
  }

  EventLoop getLoop() {
    return getNetwork().getLoop();
  }

  int getZoneCount() {
    return getNetwork().getGenesis().zones().size();
  }
}
