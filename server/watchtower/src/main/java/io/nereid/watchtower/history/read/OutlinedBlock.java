package io.nereid.watchtower.history.read;

import static io.nereid.watchtower.block.BlockOutline.GROUP_SIZE;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.EntryListCodec;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.ProvenEntries;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.watchtower.block.BlockOutline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A block in the log, whose groups of entries are read and hashed on first use. Thread-safe. */
final class OutlinedBlock extends ProvenEntries {
  /** A group's bytes are missing from the log, or do not match its checksum. */
  static final class CorruptGroupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CorruptGroupException(int groupIndex, @Nullable Throwable cause) {
      super("entry group " + groupIndex + " is corrupt", cause);
    }
  }

  private final BlockOutline outline;
  private final RecordLog log;
  private final long position;
  private final MerkleTree upperTree;
  private final Map<Integer, List<Entry>> groupEntries = new ConcurrentHashMap<>();
  private final Map<Integer, MerkleTree> groupTrees = new ConcurrentHashMap<>();
  private final AtomicLong readBytes = new AtomicLong();

  OutlinedBlock(BlockOutline outline, RecordLog log, long position) {
    this.outline = outline;
    this.log = log;
    this.position = position;
    this.upperTree =
        MerkleTree.fromLeaves(
            outline.groups().stream().map(BlockOutline.Group::root).toArray(Hash[]::new));
  }

  SignedHeader getSignedHeader() {
    return outline.header();
  }

  /** Returns how many bytes all callers have read from the log. */
  long getReadBytes() {
    return readBytes.get();
  }

  @Override
  public Entry getEntry(int index) {
    return getGroupEntries(index / GROUP_SIZE).get(index % GROUP_SIZE);
  }

  @Override
  public Inclusion getInclusion(int index) {
    int groupIndex = index / GROUP_SIZE;
    MerkleTree groupTree =
        groupTrees.computeIfAbsent(
            groupIndex, _ -> ProvenBlock.buildTree(getGroupEntries(groupIndex)));
    List<Hash> path = new ArrayList<>(groupTree.getPath(index % GROUP_SIZE));
    path.addAll(upperTree.getPath(groupIndex));
    return new Inclusion(outline.header(), index, path);
  }

  @Override
  protected int findArrivalIndex(int creditIndex) {
    int insertionPoint = -Collections.binarySearch(outline.arrivalIndices(), creditIndex) - 1;
    return outline.arrivalIndices().get(insertionPoint - 1);
  }

  private List<Entry> getGroupEntries(int groupIndex) {
    return groupEntries.computeIfAbsent(groupIndex, this::readGroup);
  }

  private List<Entry> readGroup(int groupIndex) {
    BlockOutline.Group group = outline.groups().get(groupIndex);
    byte[] bytes;
    try {
      bytes = log.readRange(position, group.offset(), group.length());
    } catch (CorruptDataException e) {
      throw new CorruptGroupException(groupIndex, e);
    }
    readBytes.addAndGet(bytes.length);
    if (BlockOutline.computeChecksum(bytes, 0, bytes.length) != group.checksum()) {
      throw new CorruptGroupException(groupIndex, null);
    }
    Decoder in = new Decoder(bytes);
    Entry entry = group.hasPriorEntry() ? EntryListCodec.readEntry(in, null) : null;
    List<Entry> entries = new ArrayList<>(GROUP_SIZE);
    while (in.remaining() > 0) {
      entry = EntryListCodec.readEntry(in, entry);
      entries.add(entry);
    }
    return entries;
  }
}
