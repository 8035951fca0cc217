package io.nereid.testkit.load;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.submit.Submitter;
import io.nereid.runtime.EventLoop;
import java.util.List;

/**
 * What the parts of a {@link LoadEngine} share.
 *
 * @param submitters see {@link LoadEngine#LoadEngine}
 */
record LoadContext(
    List<Submitter> submitters, AccountKeys keys, AccountTable accounts, LoadObserver observer) {
  NetworkClient getNetwork() {
    return submitters.getFirst().getNetwork();
  }

  EventLoop getLoop() {
    return getNetwork().getLoop();
  }

  List<Submitter> listLoadSubmitters() {
    return submitters.size() == 1 ? submitters : submitters.subList(1, submitters.size());
  }

  /** Returns the index, in {@link #listLoadSubmitters}, of the submitter for {@code zone}. */
  int getSubmitterIndex(int zone) {
    return zone % Math.max(1, submitters.size() - 1);
  }

  boolean isBacklogged(int account) {
    int zone = keys.getZone(account);
    return listLoadSubmitters().get(getSubmitterIndex(zone)).isBacklogged(zone);
  }

  int getZoneCount() {
    return getNetwork().getGenesis().zones().size();
  }
}
