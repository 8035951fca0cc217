package io.nereid.watchtower.history.repair;

import io.nereid.peer.watchtower.BlockTopics;
import io.nereid.peer.watchtower.BlockTopics.Request;
import io.nereid.peer.watchtower.BlockTopics.Response;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.PublicKey;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.acceptor.ZoneFence;
import io.nereid.watchtower.block.BlockVerifier;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Fetches released blocks from a zone's other watchtowers, or else from its replicas. Each caller
 * has one fetch in flight. Owned by the event loop.
 */
public final class BlockFetcher {
  private final StoreContext context;
  private final EventLoop loop;
  private final BlockVerifier verifier;
  private final IntFunction<@Nullable ZoneFence> fenceOfZone;
  private final Map<Long, Fetch> fetches = new HashMap<>();

  /** By zone, the node that last supplied a block, which is asked first. */
  private final Map<Integer, NodeId> lastSources = new HashMap<>();

  private long nextRequestId;

  /** For one source. It rises when blocks arrive too late, or a slow source would never count. */
  private long timeoutNanos = WatchtowerLimits.MIN_FETCH_TIMEOUT_NANOS;

  public BlockFetcher(StoreContext context, IntFunction<@Nullable ZoneFence> fenceOfZone) {
    this.context = context;
    this.loop = context.environment().loop();
    this.verifier = new BlockVerifier(loop, context.topology().getZoneCount());
    this.fenceOfZone = fenceOfZone;
    // Random, so that a response to an earlier process matches nothing.
    this.nextRequestId = loop.getRandom().nextLong(Long.MAX_VALUE / 2);
    context.getNetwork().subscribe(BlockTopics.RESPONSES, this::receiveResponse);
  }

  /**
   * Passes verified blocks from {@code fromHeight} on to {@code callback}; none if no node has
   * them.
   */
  public void fetchBlocks(
      int zone, long fromHeight, long toHeight, Consumer<List<DecodedBlock>> callback) {
    List<NodeId> sources = new ArrayList<>(context.listPeers(zone));
    for (int index = 0; index < NodeId.REPLICAS_PER_ZONE; index++) {
      sources.add(NodeId.ofReplica(zone, index));
    }
    Collections.rotate(sources, -Math.max(0, sources.indexOf(lastSources.get(zone))));
    Fetch fetch =
        new Fetch(new Request(nextRequestId++, zone, fromHeight, toHeight), sources, callback);
    fetches.put(fetch.request.requestId(), fetch);
    fetch.askNextSource();
  }

  private void receiveResponse(NodeId sender, Response response) {
    Fetch fetch = fetches.get(response.requestId());
    if (fetch != null && fetch.sources.contains(sender)) {
      fetch.verifyBlocks(sender, response.blocks());
    } else if (fetch == null && !response.blocks().isEmpty()) {
      raiseTimeout();
    }
  }

  /** Both groups answer for a moving zone, and the one without the blocks is the faster. */
  private int countReceivers(NodeId source) {
    return source.role() == NodeId.Role.ZONE
        ? context
            .getNetwork()
            .getTopology(context.topology())
            .listServingGroups(source.zone())
            .size()
        : 1;
  }

  private void raiseTimeout() {
    timeoutNanos = Math.min(2 * timeoutNanos, WatchtowerLimits.MAX_FETCH_TIMEOUT_NANOS);
  }

  /** A late answer to an earlier attempt still completes it. */
  private final class Fetch {
    final Request request;
    final List<NodeId> sources;
    private final Consumer<List<DecodedBlock>> callback;
    private final long startNanos = loop.nanoTime();
    private int attemptCount;
    private int awaitedAnswerCount;
    private Cancellable timer = () -> {};

    Fetch(Request request, List<NodeId> sources, Consumer<List<DecodedBlock>> callback) {
      this.request = request;
      this.sources = sources;
      this.callback = callback;
    }

    void askNextSource() {
      timer.cancel();
      if (attemptCount == sources.size()) {
        fetches.remove(request.requestId());
        callback.accept(List.of());
      } else {
        NodeId source = sources.get(attemptCount++);
        awaitedAnswerCount = countReceivers(source);
        context.getNetwork().send(source, BlockTopics.REQUESTS, request);
        timer = loop.schedule(Duration.ofNanos(timeoutNanos), this::askNextSource);
      }
    }

    void verifyBlocks(NodeId source, List<Bytes> payloads) {
      List<PublicKey> keys = listKeys(payloads);
      if (keys.isEmpty()) {
        finishAttempt(source, List.of());
      }
      Map<Integer, Optional<DecodedBlock>> results = new TreeMap<>();
      for (int i = 0; i < keys.size(); i++) {
        int index = i;
        verifier.verify(
            payloads.get(i).array(),
            keys.get(i),
            block -> {
              results.put(index, Optional.ofNullable(block));
              if (results.size() == keys.size()) {
                finishAttempt(
                    source,
                    results.values().stream()
                        .takeWhile(Optional::isPresent)
                        .flatMap(Optional::stream)
                        .toList());
              }
            });
      }
    }

    /**
     * Returns the signing keys of the longest prefix of {@code payloads} that answers the request.
     */
    private List<PublicKey> listKeys(List<Bytes> payloads) {
      ZoneFence fence = fenceOfZone.apply(request.zone());
      List<PublicKey> keys = new ArrayList<>();
      for (Bytes payload : payloads) {
        SignedHeader signed = DecodedBlock.findZoneHeader(payload.array(), request.zone());
        long height = request.fromHeight() + keys.size();
        PublicKey key =
            fence == null || signed == null || signed.header().height() != height
                ? null
                : fence.findKey(signed.header());
        if (key == null || height > request.toHeight()) {
          break;
        }
        keys.add(key);
      }
      return keys;
    }

    private void finishAttempt(NodeId source, List<DecodedBlock> blocks) {
      if (!fetches.containsKey(request.requestId())) {
        if (!blocks.isEmpty()) {
          raiseTimeout();
        }
        return;
      }
      if (!blocks.isEmpty()) {
        timeoutNanos =
            Math.clamp(
                2 * (loop.nanoTime() - startNanos),
                WatchtowerLimits.MIN_FETCH_TIMEOUT_NANOS,
                timeoutNanos);
        timer.cancel();
        fetches.remove(request.requestId());
        lastSources.put(request.zone(), source);
        callback.accept(blocks);
      } else if (source.equals(sources.get(attemptCount - 1)) && --awaitedAnswerCount == 0) {
        askNextSource();
      }
    }
  }
}
