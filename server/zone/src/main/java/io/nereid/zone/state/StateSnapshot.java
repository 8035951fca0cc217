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
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A state machine's state at one moment. Taking one is cheap, since it shares the machine's channel
 * pages, but it grows with every changed channel until it is closed.
 */
public final class StateSnapshot implements AutoCloseable {
  private static final Codec<Manifest> MANIFEST =
      Codec.of(Manifest.class)
          .withVersion(
              3,
              Map.of(
                  1,
                  in -> Codec.of(ManifestV1.class).read(in).toManifest(),
                  2,
                  in -> Codec.of(ManifestV2.class).read(in).toManifest()));
  private static final Codec<List<Entry.Refusal>> REFUSALS =
      Codec.of(Entry.Refusal.class).toListCodec();
  private static final Codec<StoredBlock> BLOCK = Codec.of(StoredBlock.class);

  /**
   * The first chunk. The refusals, the unreleased blocks, the grants and the channel pages follow.
   */
  record Manifest(
      int rulesVersion,
      ZoneState.Summary summary,
      Hash titleSeed,
      Int128 netDebitCap,
      @Nullable SignedLedgerHeader epochHeader,
      int unreleasedBlockCount,
      int grantChunkCount) {}

  private record StoredBlock(BlockHeader header, List<Entry> entries, Books books) {}

  final Manifest manifest;
  final List<Entry.Refusal> refusals;
  final List<Block> unreleasedBlocks;
  final List<Supplier<byte[]>> grantChunks;
  final List<byte[]> channelPages;
  private final Runnable onClose;

  StateSnapshot(
      Manifest manifest,
      List<Entry.Refusal> refusals,
      List<Block> unreleasedBlocks,
      List<Supplier<byte[]>> grantChunks,
      PageSnapshot pages) {
    this(
        manifest,
        refusals,
        unreleasedBlocks,
        grantChunks,
        createLazyList(pages.getPageCount(), pages::readPage),
        pages::close);
  }

  private StateSnapshot(
      Manifest manifest,
      List<Entry.Refusal> refusals,
      List<Block> unreleasedBlocks,
      List<Supplier<byte[]>> grantChunks,
      List<byte[]> channelPages,
      Runnable onClose) {
    this.manifest = manifest;
    this.refusals = refusals;
    this.unreleasedBlocks = unreleasedBlocks;
    this.grantChunks = grantChunks;
    this.channelPages = channelPages;
    this.onClose = onClose;
  }

  /** Returns the state of {@code zone} before its first block. */
  public static StateSnapshot createInitial(Genesis genesis, int zone) {
    // An added zone signs nothing before a ledger head has shown its bond.
    Int128 bond = Int128.of(zone < genesis.zones().size() ? genesis.zones().get(zone).bond() : 0);
    return new StateSnapshot(
        new Manifest(
            ExecutionRules.V1.getVersion(),
            ZoneState.createInitialSummary(genesis.zones().size()),
            Hash.ZERO,
            bond,
            null,
            0,
            0),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        () -> {});
  }

  /** The one machine that resumes from the result writes to the arrays of {@code chunks}. */
  public static StateSnapshot fromChunks(Iterator<byte[]> chunks) {
    Manifest manifest = MANIFEST.decode(chunks.next());
    List<Entry.Refusal> refusals = REFUSALS.decode(chunks.next());
    List<Block> blocks = new ArrayList<>();
    for (int i = 0; i < manifest.unreleasedBlockCount; i++) {
      StoredBlock block = BLOCK.decode(chunks.next());
      blocks.add(
          new Block(
              block.header,
              block.entries,
              block.books,
              ProvenBlock.buildTree(block.entries),
              List.of()));
    }
    List<Supplier<byte[]>> grantChunks = new ArrayList<>();
    for (int i = 0; i < manifest.grantChunkCount; i++) {
      byte[] chunk = chunks.next();
      grantChunks.add(() -> chunk);
    }
    List<byte[]> pages = new ArrayList<>();
    chunks.forEachRemaining(
        page ->
            pages.add(
                Bytes.requireLength(
                    page, ChannelTable.ROWS_PER_PAGE * Channel.ROW_BYTES, "channel page")));
    int pageCount = Math.ceilDiv(manifest.summary.channelCount(), ChannelTable.ROWS_PER_PAGE);
    Ranges.require("channel page count", pages.size(), pageCount, pageCount);
    return new StateSnapshot(manifest, refusals, blocks, grantChunks, pages, () -> {});
  }

  public long getHeight() {
    return manifest.summary.head().height();
  }

  /** Returns a view that encodes a chunk each time that it is read, on any thread. */
  public List<byte[]> toChunks() {
    return createLazyList(
        2 + unreleasedBlocks.size() + grantChunks.size() + channelPages.size(), this::encodeChunk);
  }

  /** No chunk may be read afterwards. */
  @Override
  public void close() {
    onClose.run();
  }

  private byte[] encodeChunk(int index) {
    int blockIndex = index - 2;
    if (blockIndex < 0) {
      return index == 0 ? MANIFEST.encode(manifest) : REFUSALS.encode(refusals);
    }
    int grantIndex = blockIndex - unreleasedBlocks.size();
    if (grantIndex >= 0) {
      return grantIndex < grantChunks.size()
          ? grantChunks.get(grantIndex).get()
          : channelPages.get(grantIndex - grantChunks.size());
    }
    Block block = unreleasedBlocks.get(blockIndex);
    return BLOCK.encode(new StoredBlock(block.header(), block.entries(), block.books()));
  }

  public static List<byte[]> createLazyList(int size, IntFunction<byte[]> elementOfIndex) {
    return new AbstractList<>() {
      @Override
      public byte[] get(int index) {
        return elementOfIndex.apply(index);
      }

      @Override
      public int size() {
        return size;
      }
    };
  }
}
