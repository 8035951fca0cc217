package io.nereid.zone.state;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable copy of a state machine. It shares the channel pages, so taking one is cheap. */
public final class ZoneSnapshot {
  private static final Codec<Manifest> MANIFEST = Codec.of(Manifest.class).withVersion(1);
  private static final Codec<List<Entry.Refusal>> REFUSALS =
      Codec.of(Entry.Refusal.class).toListCodec();
  private static final Codec<StoredBlock> BLOCK = Codec.of(StoredBlock.class);

  /** The first chunk. The refusals, the unreleased blocks and the channel pages follow. */
  record Manifest(
      ZoneState.Summary summary,
      Hash titleSeed,
      Int128 netDebitCap,
      @Nullable SignedLedgerHeader epochHeader,
      int unreleasedBlockCount) {}

  private record StoredBlock(BlockHeader header, List<Entry> entries, Books books) {}

  final Manifest manifest;
  final List<Entry.Refusal> refusals;
  final List<Block> unreleasedBlocks;
  final List<byte[]> channelPages;

  ZoneSnapshot(
      Manifest manifest,
      List<Entry.Refusal> refusals,
      List<Block> unreleasedBlocks,
      List<byte[]> channelPages) {
    this.manifest = manifest;
    this.refusals = refusals;
    this.unreleasedBlocks = unreleasedBlocks;
    this.channelPages = channelPages;
  }

  /** Returns the state of {@code zone} before its first block. */
  public static ZoneSnapshot createInitial(Genesis genesis, int zone) {
    Int128 bond = Int128.of(genesis.zones().get(zone).bond());
    return new ZoneSnapshot(
        new Manifest(
            ZoneState.createInitialSummary(genesis.zones().size()), Hash.ZERO, bond, null, 0),
        List.of(),
        List.of(),
        List.of());
  }

  public static ZoneSnapshot fromChunks(Iterator<byte[]> chunks) {
    Manifest manifest = MANIFEST.decode(chunks.next());
    List<Entry.Refusal> refusals = REFUSALS.decode(chunks.next());
    List<Block> blocks = new ArrayList<>();
    for (int i = 0; i < manifest.unreleasedBlockCount; i++) {
      StoredBlock block = BLOCK.decode(chunks.next());
      blocks.add(
          new Block(
              block.header, block.entries, block.books, ProvenBlock.buildTree(block.entries)));
    }
    List<byte[]> pages = new ArrayList<>();
    chunks.forEachRemaining(
        page ->
            pages.add(
                Bytes.requireLength(
                    page, ChannelTable.ROWS_PER_PAGE * Channel.ROW_BYTES, "channel page")));
    int pageCount = Math.ceilDiv(manifest.summary.channelCount(), ChannelTable.ROWS_PER_PAGE);
    Ranges.require("channel page count", pages.size(), pageCount, pageCount);
    return new ZoneSnapshot(manifest, refusals, blocks, pages);
  }

  public long getHeight() {
    return manifest.summary.head().height();
  }

  public List<byte[]> toChunks() {
    List<byte[]> chunks =
        new ArrayList<>(List.of(MANIFEST.encode(manifest), REFUSALS.encode(refusals)));
    unreleasedBlocks.forEach(
        block ->
            chunks.add(
                BLOCK.encode(new StoredBlock(block.header(), block.entries(), block.books()))));
    chunks.addAll(channelPages);
    return chunks;
  }
}
