package io.nereid.replication;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.RestartMemory;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a replica leaves in its host's {@link RestartMemory}, so that a start after a crash needs
 * only one peer: the bound of its promises, and its session tokens.
 *
 * <p>The bound shows whether the disk is current. A token that a peer still accepts shows that no
 * process without this record has joined since, on any host: that process would have probed both
 * peers, or the only one whose token a clean shutdown leaves here. See journal/startup-guard.md.
 */
final class RestartRecord {
  private static final Codec<Content> CODEC = Codec.of(Content.class).withVersion(1);

  /** {@code tokens} has one element for each peer, which is 0 if there is no token. */
  record Content(Hash logHash, Message.Shutdown bound, List<Long> tokens, List<Integer> flags) {}

  private final RestartMemory memory;
  private final Hash logHash;
  private final List<NodeId> peers;
  private final Set<Integer> flags = new TreeSet<>();

  /** What the previous process wrote last, unless the disk is behind it. */
  private final @Nullable Content prior;

  private boolean isResumed;

  /** {@code last} is the end of the log on the disk. */
  RestartRecord(RestartMemory memory, LogId logId, List<NodeId> peers, LogPosition last) {
    this.memory = memory;
    this.logHash = logId.computeHash();
    this.peers = peers;
    Content stored = decodeContent(memory.read());
    boolean isUsable =
        stored != null && stored.logHash.equals(logHash) && !last.isBehind(stored.bound.last());
    this.prior = isUsable ? stored : null;
  }

  private static @Nullable Content decodeContent(Bytes value) {
    try {
      return CODEC.decode(value.array());
    } catch (MalformedException e) {
      return null; // It is empty, or from another release.
    }
  }

  /** Returns the previous process's token for {@code peer}, or 0. */
  long getPriorToken(NodeId peer) {
    return prior == null ? 0 : prior.tokens.get(peers.indexOf(peer));
  }

  /** Returns the previous process's bound if {@code peer} has confirmed its token, or null. */
  Message.@Nullable Shutdown tryResume(NodeId peer, long confirmedToken) {
    if (prior == null || confirmedToken == 0 || confirmedToken != getPriorToken(peer)) {
      return null;
    }
    isResumed = true;
    flags.addAll(prior.flags);
    return prior.bound;
  }

  /** Returns whether the disk is known to hold all that the previous process promised. */
  boolean isResumed() {
    return isResumed;
  }

  /** Returns whether {@code flag} is new. The next {@link #write} stores it. */
  boolean addFlag(int flag) {
    return flags.add(flag);
  }

  boolean hasFlag(int flag) {
    return flags.contains(flag);
  }

  /** Must precede every promise beyond the last {@code bound}. */
  void write(Message.Shutdown bound, List<Long> tokens) {
    memory.write(new Bytes(CODEC.encode(new Content(logHash, bound, tokens, List.copyOf(flags)))));
  }

  void erase() {
    memory.write(Bytes.EMPTY);
  }
}
