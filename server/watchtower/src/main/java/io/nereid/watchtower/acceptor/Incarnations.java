package io.nereid.watchtower.acceptor;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.membership.ProcessNumbers;
import io.nereid.runtime.membership.ProcessRegistry;
import io.nereid.runtime.net.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the newest process of this watchtower and of each peer, in a {@link ProcessRegistry} whose
 * members are the watchtowers' indexes. Owned by the acceptor's loop.
 *
 * <p>A process with a replaced key may still run. Its successor's key is <i>established</i> once
 * both peers of a zone have synced a number of it, and so refuse the old one for good. Until then
 * the successor must not count: it could form a quorum with one peer, and the old process with the
 * other.
 */
final class Incarnations implements ProcessRegistry.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Incarnations.class);

  private final int localMember;
  private final NumberFile file;
  private final ProcessRegistry registry;

  /** By peer, the third watchtowers of the zones that it shares with this one. */
  private final Map<Integer, Set<Integer>> thirdMembers = new TreeMap<>();

  /** By peer, what it has synced according to its last heartbeat. */
  private final Map<Integer, ProcessNumbers> reportedNumbers = new HashMap<>();

  /** By peer, a number of its newest key that is established. The first known key always is. */
  private ProcessNumbers establishedNumbers;

  private ProcessNumbers storedNumbers;
  private Consumer<NodeId> restartListener = _ -> {};
  private Runnable supersessionListener = () -> {};

  /** Blocks to read {@code atomicFile}. */
  Incarnations(
      EventLoop loop,
      AtomicFile atomicFile,
      Topology topology,
      NodeId localNode,
      int keyGeneration) {
    localMember = localNode.index();
    for (int zone : topology.listAssignedZones(localNode)) {
      List<Integer> peers =
          topology.getWatchtowers(zone).stream()
              .map(NodeId::index)
              .filter(member -> member != localMember)
              .toList();
      for (List<Integer> order : List.of(peers, peers.reversed())) {
        thirdMembers.computeIfAbsent(order.getFirst(), _ -> new HashSet<>()).add(order.getLast());
      }
    }
    file = new NumberFile(loop, atomicFile);
    NumberFile.Content content = file.read();
    storedNumbers = retainPeers(content.numbers());
    establishedNumbers = retainPeers(content.establishedNumbers());
    registry =
        new ProcessRegistry(localMember, keyGeneration, storedNumbers, loop.getRandom(), this);
  }

  /** {@code onSuperseded} runs before this process takes a further number. */
  void start(Consumer<NodeId> onPeerRestarted, Runnable onSuperseded) {
    restartListener = onPeerRestarted;
    supersessionListener = onSuperseded;
    takeNumber();
  }

  /** While this is false, the process must send nothing that names it. */
  boolean hasNumber() {
    return registry.hasNumber();
  }

  ProcessNumbers getNumbers() {
    return registry.getNumbers();
  }

  /**
   * Returns the number of the process on {@code watchtower}, or 0 if none is known or its key is
   * older than {@code slotGeneration}. The slot's generation applies only to the slot's zone: after
   * a move, the ledger has the key of another watchtower there.
   */
  long getIncarnation(NodeId watchtower, int slotGeneration) {
    if (watchtower.index() == localMember) {
      return hasNumber() ? getNumbers().get(localMember) : 0;
    }
    long number = getNumbers().get(watchtower.index());
    return ProcessNumbers.getKeyGeneration(number) >= slotGeneration ? number : 0;
  }

  int getLocalKeyGeneration() {
    return registry.getKeyGeneration();
  }

  boolean isKeyEstablished(NodeId peer) {
    return hasKeyOf(establishedNumbers, peer.index());
  }

  /** Runs {@code action} if the newest process of {@code sender} has sent these to this one. */
  void runIfCurrent(NodeId sender, ProcessNumbers sentNumbers, Runnable action) {
    ProcessNumbers numbers = retainPeers(sentNumbers);
    registry.runWhenKnown(
        numbers,
        () -> {
          if (registry.isCurrent(sender.index(), numbers)) {
            reportedNumbers.put(sender.index(), numbers);
            establishKeys();
            action.run();
          }
        });
  }

  /** Takes a number that a leader has seen. */
  void learnNumber(NodeId watchtower, long number) {
    if (isRelevant(watchtower.index())) {
      registry.runWhenKnown(ProcessNumbers.NONE.with(watchtower.index(), number), () -> {});
    }
  }

  @Override
  public void storeNumbers(ProcessNumbers numbers, Runnable onDurable) {
    storedNumbers = numbers;
    establishedNumbers =
        establishedNumbers.merge(numbers.retainMembers(it -> establishedNumbers.get(it) == 0));
    file.write(new NumberFile.Content(numbers, establishedNumbers), onDurable);
  }

  @Override
  public void onNumbersChanged(ProcessNumbers prior) {
    for (int member : thirdMembers.keySet()) {
      if (getNumbers().get(member) != prior.get(member)) {
        restartListener.accept(NodeId.ofWatchtower(member));
      }
    }
  }

  @Override
  public void onSuperseded() {
    supersessionListener.run();
    takeNumber();
  }

  private void takeNumber() {
    if (!registry.takeNumber()) {
      LOG.error(
          "watchtower-{} takes no part: its key of generation {} has been replaced",
          localMember,
          getLocalKeyGeneration());
    }
  }

  private void establishKeys() {
    thirdMembers.forEach(
        (peer, thirds) -> {
          if (!hasKeyOf(establishedNumbers, peer)
              && thirds.stream()
                  .map(third -> reportedNumbers.getOrDefault(third, ProcessNumbers.NONE))
                  .allMatch(reported -> hasKeyOf(reported, peer))) {
            establishedNumbers = establishedNumbers.with(peer, getNumbers().get(peer));
            file.write(new NumberFile.Content(storedNumbers, establishedNumbers), () -> {});
          }
        });
  }

  /** Returns whether {@code numbers} has one of the newest known key of {@code member}. */
  private boolean hasKeyOf(ProcessNumbers numbers, int member) {
    return ProcessNumbers.getKeyGeneration(numbers.get(member))
        >= ProcessNumbers.getKeyGeneration(getNumbers().get(member));
  }

  /** The name of a watchtower that is no longer a peer may be reused, with any key generation. */
  private ProcessNumbers retainPeers(ProcessNumbers numbers) {
    return numbers.retainMembers(this::isRelevant);
  }

  private boolean isRelevant(int member) {
    return member == localMember || thirdMembers.containsKey(member);
  }
}
