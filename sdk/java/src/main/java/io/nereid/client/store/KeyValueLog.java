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
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.RecordLog;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A durable map in one append-only log, with atomic commits. Owned by the event loop.
 *
 * <p>The log is its own index, a binary trie over the keys' bits. For each bit of its key, an entry
 * points to the newest earlier entry whose key first differs at that bit. A lookup starts at the
 * newest entry and follows about log2(n) / 2 pointers. So opening reads only the records after the
 * last checkpoint, and no second file can disagree with the log (journal/wallet-store.md).
 *
 * <p>Compaction appends the live entries of the log's prefix again, compressed, and advances the
 * start position. A pointer names the newest entry of a subtree, so one below the start position
 * means that the subtree is empty.
 */
public final class KeyValueLog implements AutoCloseable {
  public static final String DIRECTORY_NAME = "log";
  public static final int DEFAULT_SEGMENT_BYTES = 16 << 20;

  /** Includes the first bit, which all names share. */
  private static final int NAME_RANGE_BITS = 13;

  static final int NAME_RANGE_COUNT = 1 << (NAME_RANGE_BITS - 1);

  private static final int PREFIX_BYTES = 64 << 10;

  /** The window of Deflate. */
  private static final int PACK_BYTES = 32 << 10;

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

    boolean isSequenceAtMost(int table, long maxSequence) {
      return bits.word0() == Integer.toUnsignedLong(table) && bits.word1() <= maxSequence;
    }
  }

  sealed interface LogRecord {}

  @Variant(1)
  record Put(Node node, Bytes value) implements LogRecord {}

  /** The first release's commit, which is only read. */
  @Variant(2)
  record Commit(@Nullable Long rootPosition) implements LogRecord {}

  /** Makes the entries that are reachable from {@code rootPosition} visible after a restart. */
  @Variant(3)
  record CompactedCommit(@Nullable Long rootPosition, Compaction compaction) implements LogRecord {}

  /** The {@link ValuePacks} values of the {@link PackedPut} records that directly follow. */
  @Variant(4)
  record Pack(Bytes compressedValues) implements LogRecord {}

  @Variant(5)
  record PackedPut(Node node, long packPosition, int valueIndex) implements LogRecord {}

  /**
   * The state of the current or the last pass.
   *
   * @param startPosition no record below it is read again
   * @param endPosition the pass ends when {@code startPosition} reaches it
   * @param writtenBytes what the pass has appended
   */
  record Compaction(long startPosition, long endPosition, long writtenBytes) {}

  /** The live entries between the start position and {@code endPosition}, in log order. */
  record Prefix(Map<Hash, Bytes> entries, long endPosition) {}

  /** {@code branches} are sorted by bit index. */
  record Node(Hash keyBits, List<Branch> branches) {}

  record Branch(int bitIndex, long position) {}

  private final EventLoop loop;
  private final RecordLog log;
  private final AtomicFile checkpointFile;
  private final TrieNodeCache namedNodes = new TrieNodeCache(MAX_CACHED_NAMED_NODES);
  private final TrieNodeCache sequenceNodes = new TrieNodeCache(MAX_CACHED_SEQUENCE_NODES);
  private final int segmentBytes;
  private final Deque<Runnable> checkpointCallbacks = new ArrayDeque<>();
  private long rootPosition = NO_POSITION;
  private Compaction compaction = new Compaction(0, 0, 0);
  private boolean dirty;
  private long commitPosition;
  private long committedStartPosition;
  private long checkpointPosition;
  private long cachedPackPosition = NO_POSITION;
  private List<Bytes> cachedPack = List.of();

  /**
   * Opens or creates the map in {@code directory}, as of its last durable commit.
   *
   * @param segmentBytes the size of the log's files, which compaction deletes whole
   */
  public KeyValueLog(EventLoop loop, Disk directory, int segmentBytes) {
    this.loop = loop;
    this.segmentBytes = segmentBytes;
    this.log = RecordLog.open(loop, directory.openDirectory(DIRECTORY_NAME), segmentBytes);
    this.checkpointFile = new AtomicFile(directory, "checkpoint");
    this.checkpointPosition = checkpointFile.read().map(CHECKPOINT_CODEC::decode).orElse(0L);
    log.replay(
        Math.max(checkpointPosition, log.getStartPosition()),
        (position, bytes) -> {
          LogRecord record = RECORD_CODEC.decode(bytes);
          if (record instanceof Commit commit) {
            applyCommit(position, new CompactedCommit(commit.rootPosition, compaction));
          } else if (record instanceof CompactedCommit commit) {
            applyCommit(position, commit);
          }
        });
    if (log.getStartPosition() > compaction.startPosition) {
      log.close();
      throw new CorruptDataException(
          directory + "/log lacks the segment with position " + compaction.startPosition);
    }
  }

  public <T> @Nullable T get(TrieKey key, Class<T> type) {
    long position = findPosition(key.bits);
    return position == NO_POSITION
        ? null
        : Codec.of(type).decode(readValue(readRecord(position)).array());
  }

  /**
   * Returns the values of the names in one of {@link #NAME_RANGE_COUNT} ranges of the trie. Unlike
   * a position in the log, a range stays valid during a compaction.
   */
  List<Bytes> listNamedValues(int range) {
    Hash prefix = new Hash(Long.MIN_VALUE | (long) range << (Long.SIZE - NAME_RANGE_BITS), 0, 0, 0);
    List<Bytes> values = new ArrayList<>();
    collectValues(findPosition(prefix, NAME_RANGE_BITS), NAME_RANGE_BITS, values);
    return values;
  }

  /**
   * Adds the entries whose first {@code bitCount} bits are those of the newest, at {@code
   * position}.
   */
  private void collectValues(long position, int bitCount, List<Bytes> values) {
    if (position < compaction.startPosition) {
      return;
    }
    values.add(readValue(readRecord(position)));
    TrieNode node = getNode(position);
    for (int i = 0; i < node.getBranchCount(); i++) {
      if (node.getBitIndex(i) >= bitCount) {
        collectValues(node.getPosition(i), node.getBitIndex(i) + 1, values);
      }
    }
  }

  /** Sets {@code key} at once for readers, and on disk with the next {@link #commit}. */
  public <T> void put(TrieKey key, Class<T> type, T value) {
    Node node = createNode(key.bits);
    appendEntry(node, new Put(node, new Bytes(Codec.of(type).encode(value))));
  }

  /** Runs {@code callback} once every earlier {@link #put} is durable. All survive, or none. */
  public void commit(Runnable callback) {
    if (dirty) {
      dirty = false;
      CompactedCommit commit =
          new CompactedCommit(rootPosition == NO_POSITION ? null : rootPosition, compaction);
      applyCommit(log.append(RECORD_CODEC.encode(commit)), commit);
      if (checkpointCallbacks.isEmpty()
          && commitPosition - checkpointPosition >= CHECKPOINT_INTERVAL_BYTES) {
        writeCheckpoint(() -> {});
      }
    }
    log.flush(callback);
  }

  @Override
  public void close() {
    log.close();
  }

  long getSizeBytes() {
    return log.getEndPosition() - log.getStartPosition();
  }

  boolean hasSeveralSegments() {
    return log.listSegmentStarts().size() > 1;
  }

  boolean isCompacting() {
    return compaction.startPosition < compaction.endPosition;
  }

  boolean isCompactionDue() {
    return isCompacting()
        || log.getEndPosition() - compaction.startPosition
            >= 2 * Math.max(segmentBytes, compaction.writtenBytes);
  }

  /** Starts a pass over the whole log, which replaces any current one. */
  void startPass() {
    compaction = new Compaction(compaction.startPosition, log.getEndPosition(), 0);
  }

  /** Reads the input of one compaction step, and changes nothing. */
  Prefix readPrefix(Predicate<TrieKey> isObsolete) {
    Map<Hash, Bytes> entries = new LinkedHashMap<>();
    long position = compaction.startPosition;
    long valueBytes = 0;
    while (position < compaction.endPosition) {
      byte[] bytes = log.read(position);
      LogRecord record = RECORD_CODEC.decode(bytes);
      boolean isFull =
          valueBytes >= PACK_BYTES || position - compaction.startPosition >= PREFIX_BYTES;
      // The start position must never separate a pack from its entries.
      if (isFull && !(record instanceof PackedPut)) {
        break;
      }
      Node node = findNode(record);
      if (node != null
          && !isObsolete.test(new TrieKey(node.keyBits))
          && findPosition(node.keyBits) == position) {
        Bytes value = readValue(record);
        entries.put(node.keyBits, value);
        valueBytes += value.size();
      }
      position = RecordLog.getNextPosition(position, bytes);
    }
    return new Prefix(entries, position);
  }

  /** Appends {@code prefix}, which was read in this task. The next commit makes that durable. */
  void movePrefix(Prefix prefix) {
    long packPosition = log.getEndPosition();
    if (!prefix.entries.isEmpty()) {
      Bytes values = ValuePacks.compressValues(List.copyOf(prefix.entries.values()));
      log.append(RECORD_CODEC.encode(new Pack(values)));
    }
    int valueIndex = 0;
    for (Hash keyBits : prefix.entries.keySet()) {
      Node node = createNode(keyBits);
      appendEntry(node, new PackedPut(node, packPosition, valueIndex++));
    }
    long writtenBytes = compaction.writtenBytes + log.getEndPosition() - packPosition;
    compaction = new Compaction(prefix.endPosition, compaction.endPosition, writtenBytes);
    dirty = true;
  }

  /**
   * Runs {@code callback} once the last commit is the checkpoint and the segments below its start
   * position are deleted. One runs at a time, since its syncs compete with those of the log.
   */
  void writeCheckpoint(Runnable callback) {
    checkpointCallbacks.add(callback);
    if (checkpointCallbacks.size() == 1) {
      startCheckpoint();
    }
  }

  private void applyCommit(long position, CompactedCommit commit) {
    commitPosition = position;
    rootPosition = Objects.requireNonNullElse(commit.rootPosition, NO_POSITION);
    compaction = commit.compaction;
    committedStartPosition = compaction.startPosition;
  }

  private long findPosition(Hash keyBits) {
    return findPosition(keyBits, KEY_BITS);
  }

  /**
   * Returns the newest entry whose key starts with the first {@code bitCount} of {@code keyBits}.
   */
  private long findPosition(Hash keyBits, int bitCount) {
    for (long position = rootPosition; position >= compaction.startPosition; ) {
      TrieNode node = getNode(position);
      int bitIndex = node.findFirstDifference(keyBits);
      if (bitIndex >= bitCount) {
        return position;
      }
      position = node.findBranch(bitIndex);
    }
    return NO_POSITION;
  }

  private Node createNode(Hash keyBits) {
    List<Branch> branches = new ArrayList<>();
    int firstUnvisitedBit = 0;
    for (long position = rootPosition; position >= compaction.startPosition; ) {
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
    return new Node(keyBits, branches);
  }

  private void appendEntry(Node node, LogRecord entry) {
    rootPosition = log.append(RECORD_CODEC.encode(entry));
    cacheNode(rootPosition, node);
    dirty = true;
  }

  private void startCheckpoint() {
    checkpointPosition = commitPosition;
    byte[] checkpoint = CHECKPOINT_CODEC.encode(commitPosition);
    long startPosition = committedStartPosition;
    log.flush(
        () ->
            loop.runBlocking(
                () -> checkpointFile.write(checkpoint),
                () -> log.deleteBefore(startPosition, this::finishCheckpoint)));
  }

  private void finishCheckpoint() {
    Runnable callback = checkpointCallbacks.remove();
    if (!checkpointCallbacks.isEmpty()) {
      startCheckpoint();
    }
    callback.run();
  }

  private TrieNode getNode(long position) {
    TrieNode node = sequenceNodes.findNode(position);
    if (node == null) {
      node = namedNodes.findNode(position);
    }
    return node != null
        ? node
        : cacheNode(position, Objects.requireNonNull(findNode(readRecord(position))));
  }

  private TrieNode cacheNode(long position, Node node) {
    TrieNode cached = new TrieNode(node);
    (node.keyBits.word0() < 0 ? namedNodes : sequenceNodes).addNode(position, cached);
    return cached;
  }

  private LogRecord readRecord(long position) {
    return RECORD_CODEC.decode(log.read(position));
  }

  private static @Nullable Node findNode(LogRecord record) {
    if (record instanceof PackedPut packed) {
      return packed.node;
    }
    return record instanceof Put put ? put.node : null;
  }

  private Bytes readValue(LogRecord entry) {
    if (!(entry instanceof PackedPut packed)) {
      return ((Put) entry).value;
    }
    if (packed.packPosition != cachedPackPosition) {
      Pack pack = (Pack) readRecord(packed.packPosition);
      cachedPack = ValuePacks.decompressValues(pack.compressedValues);
      cachedPackPosition = packed.packPosition;
    }
    return cachedPack.get(packed.valueIndex);
  }
}
