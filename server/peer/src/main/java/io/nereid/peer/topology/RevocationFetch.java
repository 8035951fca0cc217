package io.nereid.peer.topology;

import io.nereid.runtime.Environment;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Asks the watchtowers for their revisions until two of one zone have reported none above this
 * node's. At most one of the two has lost its disk. Owned by the event loop.
 */
final class RevocationFetch {
  private static final Duration QUERY_PERIOD = Duration.ofMillis(200);
  private static final int QUORUM_SIZE = 2;

  private final Environment env;
  private final Supplier<ClientConfig> network;
  private final Runnable onCurrent;
  private final long nonce;
  private final Set<NodeId> answeredNodes = new HashSet<>();
  private boolean isDone;

  private RevocationFetch(Environment env, Supplier<ClientConfig> network, Runnable onCurrent) {
    this.env = env;
    this.network = network;
    this.onCurrent = onCurrent;
    this.nonce = env.loop().getRandom().nextLong(Long.MAX_VALUE);
  }

  static RevocationFetch start(
      Environment env, Supplier<ClientConfig> network, Runnable onCurrent) {
    RevocationFetch fetch = new RevocationFetch(env, network, onCurrent);
    fetch.sendQueries();
    return fetch;
  }

  /** Counts an answer whose revision this node has applied. */
  void receiveAnswer(NodeId sender, long answeredNonce) {
    if (isDone || answeredNonce != nonce) {
      return;
    }
    answeredNodes.add(sender);
    if (listTriples().stream()
        .anyMatch(it -> it.stream().filter(answeredNodes::contains).count() >= QUORUM_SIZE)) {
      isDone = true;
      onCurrent.run();
    }
  }

  private void sendQueries() {
    if (isDone) {
      return;
    }
    listTriples().stream()
        .flatMap(List::stream)
        .distinct()
        .filter(watchtower -> !answeredNodes.contains(watchtower))
        .forEach(
            it -> env.network().send(it, TopologyGossip.TOPIC, new TopologyGossip.Query(nonce)));
    env.loop().schedule(QUERY_PERIOD, this::sendQueries);
  }

  private List<List<NodeId>> listTriples() {
    Topology topology = network.get().topology();
    return IntStream.range(0, topology.getZoneCount()).mapToObj(topology::getWatchtowers).toList();
  }
}
