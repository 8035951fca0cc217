package io.nereid.client.store;

import static io.nereid.client.store.TrieNode.KEY_BITS;
import static io.nereid.client.store.TrieNode.NO_POSITION;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.RecordLog;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A durable map in one append-only log, with atomic commits. Owned by the event loop.
 *
 * <p>The log is its own index, a binary trie over the keys' bits. For each bit of its key, an entry
 * points to the newest earlier entry whose key first differs at that bit. A lookup starts at the
 * newest entry and follows about log2(n) / 2 pointers. So opening reads only the records after the
 * last checkpoint, and no second file can disagree with the log (journal/wallet-store.md).
 */
public final class KeyValueLog implements AutoCloseable {
  private static final int CHECKPOINT_INTERVAL_BYTES = 256 << 10;

  /** About 75 MB: the references of as many payments, and the upper levels of a larger trie. */
  private static final int MAX_CACHED_NAMED_NODES = 1 << 19;

  /** Sequences are used in order, so only the neighbors of the last ones are needed again. */
  private static final int MAX_CACHED_SEQUENCE_NODES = 1 << 13;

  private static final Codec<LogRecord> RECORD_CODEC = Codec.of(LogRecord.class).withVersion(2);
  private static final Codec<Long> CHECKPOINT_CODEC = Codec.of(Long.class).withVersion(1);

  /** A position in the trie. The first bit tells names from sequences. */
  public record TrieKey(Hash bits) {
    /**
     * Returns the key of any text. It is hashed, so that no choice of names unbalances the trie.
     */
    public static TrieKey ofName(String name) {
      Hash hash = Domain.hashEncoded(name.getBytes(StandardCharsets.UTF_8));
      return new TrieKey(
          new Hash(hash.word0() | Long.MIN_VALUE, hash.word1(), hash.word2(), hash.word3()));
    }

    /**
     * Returns a key that shares its path with its neighbors, so that appending takes O(1) steps.
     */
    public static TrieKey ofSequence(int table, long sequence) {
      return new TrieKey(new Hash(Integer.toUnsignedLong(table), sequence, 0, 0));
    }
  }

  sealed interface LogRecord {}

  @Variant(1)
  record Put(Node node, Bytes value) implements LogRecord {}

  /** Makes the entries that are reachable from {@code rootPosition} visible after a restart. */
  @Variant(2)
  record Commit(@Nullable Long rootPosition) implements LogRecord {}

  /** {@code branches} are sorted by bit index. */
  record Node(Hash keyBits, List<Branch> branches) {}

  record Branch(int bitIndex, long position) {}

  private final EventLoop loop;
  private final RecordLog log;
  private final AtomicFile checkpointFile;
  private final TrieNodeCache namedNodes = new TrieNodeCache(MAX_CACHED_NAMED_NODES);
  private final TrieNodeCache sequenceNodes = new TrieNodeCache(MAX_CACHED_SEQUENCE_NODES);
  private long rootPosition = NO_POSITION;
  private boolean dirty;
  private long checkpointPosition;
  private boolean checkpointInProgress;

  /** Opens or creates the map in {@code directory}, as of its last durable commit. */
  public KeyValueLog(EventLoop loop, Disk directory) {
    this.loop = loop;
    this.log = RecordLog.open(loop, directory.openDirectory("log"));
    this.checkpointFile = new AtomicFile(directory, "checkpoint");
    this.checkpointPosition = checkpointFile.read().map(CHECKPOINT_CODEC::decode).orElse(0L);
    log.replay(
        checkpointPosition,
        (unused, bytes) -> {
          if (RECORD_CODEC.decode(bytes) instanceof Commit commit) {
            rootPosition = Objects.requireNonNullElse(commit.rootPosition, NO_POSITION);
          }
        });
  }

  public <T> @Nullable T get(TrieKey key, Class<T> type) {
    Hash keyBits = key.bits;
    for (long position = rootPosition; position != NO_POSITION; ) {
      TrieNode node = getNode(position);
      int bitIndex = node.findFirstDifference(keyBits);
      if (bitIndex == KEY_BITS) {
        return Codec.of(type).decode(readEntry(position).value.array());
      }
      position = node.findBranch(bitIndex);
    }
    return null;
  }

  /** Sets {@code key} at once for readers, and on disk with the next {@link #commit}. */
  public <T> void put(TrieKey key, Class<T> type, T value) {
    Hash keyBits = key.bits;
    List<Branch> branches = new ArrayList<>();
    int firstUnvisitedBit = 0;
    for (long position = rootPosition; position != NO_POSITION; ) {
      TrieNode node = getNode(position);
      int bitIndex = node.findFirstDifference(keyBits);
      for (int i = 0; i < node.getBranchCount() && node.getBitIndex(i) < bitIndex; i++) {
        if (node.getBitIndex(i) >= firstUnvisitedBit) {
          branches.add(new Branch(node.getBitIndex(i), node.getPosition(i)));
        }
      }
      if (bitIndex < KEY_BITS) {
        branches.add(new Branch(bitIndex, position));
      }
      firstUnvisitedBit = bitIndex + 1;
      position = node.findBranch(bitIndex);
    }
    Node node = new Node(keyBits, branches);
    long position =
        log.append(RECORD_CODEC.encode(new Put(node, new Bytes(Codec.of(type).encode(value)))));
    cacheNode(position, node);
    rootPosition = position;
    dirty = true;
  }

  /** Runs {@code callback} once every earlier {@link #put} is durable. All survive, or none. */
  public void commit(Runnable callback) {
    if (dirty) {
      dirty = false;
      long position = log.append(RECORD_CODEC.encode(new Commit(rootPosition)));
      if (!checkpointInProgress && position - checkpointPosition >= CHECKPOINT_INTERVAL_BYTES) {
        startCheckpoint(position);
      }
    }
    log.flush(callback);
  }

  @Override
  public void close() {
    log.close();
  }

  /** One runs at a time, since its two syncs compete with those of the log. */
  private void startCheckpoint(long commitPosition) {
    checkpointInProgress = true;
    checkpointPosition = commitPosition;
    log.flush(
        () ->
            loop.runBlocking(
                () -> checkpointFile.write(CHECKPOINT_CODEC.encode(commitPosition)),
                () -> checkpointInProgress = false));
  }

  private TrieNode getNode(long position) {
    TrieNode node = sequenceNodes.findNode(position);
    if (node == null) {
      node = namedNodes.findNode(position);
    }
    return node != null ? node : cacheNode(position, readEntry(position).node);
  }

  private TrieNode cacheNode(long position, Node node) {
    TrieNode cached = new TrieNode(node);
    (node.keyBits.word0() < 0 ? namedNodes : sequenceNodes).addNode(position, cached);
    return cached;
  }

  private Put readEntry(long position) {
    return (Put) RECORD_CODEC.decode(log.read(position));
  }
}
