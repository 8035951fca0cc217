package io.nereid.ledger;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.table.BlobList;
import io.nereid.ledger.table.PageFileException;
import io.nereid.ledger.table.PageStore;
import io.nereid.ledger.table.RowTable;
import io.nereid.ledger.table.TableSet;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.codec.NewerVersionException;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that holds the contract's newest snapshot: its header, the pages of its tables, and a
 * checksum before anything is decoded. It is streamed, because the tables take gigabytes. Calls
 * block.
 */
final class ContractSnapshotFile {
  static final String NAME = "contract-snapshot";

  private static final Logger LOG = LoggerFactory.getLogger(ContractSnapshotFile.class);
  private static final String TEMPORARY_NAME = NAME + ".tmp";

  /** The first release's files. Both are derived from the log. */
  private static final List<String> OBSOLETE_NAMES = List.of("snapshot", "block-index");

  private static final Codec<Header> HEADER_CODEC =
      Codec.of(Header.class)
          .withVersion(4, Map.of(3, in -> Codec.of(Header.class).read(in).addIncomeTables()));
  private static final Codec<BlobPages> BLOB_PAGES_CODEC = Codec.of(BlobPages.class).withVersion(1);

  /** The pages of a {@link BlobList} are small, so this many share one write. */
  private static final int BLOB_PAGES_PER_WRITE = 128;

  /** The contract after the block {@code head}, and the log's index up to that block. */
  record Snapshot(
      LedgerHead head,
      List<BlockStore.Location> index,
      Contract.Snapshot contract,
      TableSet.Snapshot tables) {}

  record TableShape(int rowCount, int pageWords) {}

  record BlobPages(List<Bytes> pages) {}

  record Header(
      LedgerHead head,
      List<BlockStore.Location> index,
      Contract.Snapshot contract,
      List<TableShape> rowTables,
      List<Integer> blobCounts) {
    /**
     * Format 3 has this layout, but lacks the first three tables of each type. They start empty.
     */
    Header addIncomeTables() {
      TableShape empty = new TableShape(0, 0);
      return new Header(
          head,
          index,
          contract,
          Stream.concat(Stream.of(empty, empty, empty), rowTables.stream()).toList(),
          Stream.concat(Stream.of(0, 0, 0), blobCounts.stream()).toList());
    }
  }

  private final Disk disk;
  private final Genesis genesis;

  ContractSnapshotFile(Disk disk, Genesis genesis) {
    this.disk = disk;
    this.genesis = genesis;
  }

  /** Returns null if the file is absent, damaged or another network's. The log replaces it. */
  @Nullable Snapshot read(PageStore store) {
    if (!disk.listFiles().contains(NAME)) {
      return null;
    }
    try (DiskFile file = disk.open(NAME)) {
      Cursor in = new Cursor(file);
      byte[] headerBytes = in.read(in.read(Integer.BYTES).getInt()).array();
      in.verifyChecksum();
      Header header = HEADER_CODEC.decode(headerBytes);
      header.head.verify(genesis);
      TableSet.Snapshot tables =
          new TableSet.Snapshot(
              store,
              header.rowTables.stream().map(it -> in.readTable(store, it)).toList(),
              header.blobCounts.stream().map(it -> in.readBlobList(store, it)).toList());
      in.verifyChecksum();
      return new Snapshot(header.head, header.index, header.contract, tables);
    } catch (NewerVersionException e) {
      throw new NewerVersionException(this + ": " + e.getMessage());
    } catch (PageFileException e) {
      throw e; // The snapshot may be intact, and a replay would fail too.
    } catch (UncheckedIOException | MalformedException | VerificationException e) {
      LOG.warn("Replaying the whole log, because {} is unusable: {}", this, e.getMessage());
      return null;
    }
  }

  /** Replaces the file, and returns once {@code snapshot} is durable. */
  void write(Snapshot snapshot) {
    List<RowTable.Snapshot> tables = snapshot.tables.rowTables();
    List<Integer> blobCounts =
        snapshot.tables.blobLists().stream().map(BlobList.Snapshot::getBlobCount).toList();
    List<TableShape> shapes =
        tables.stream().map(it -> new TableShape(it.getRowCount(), it.getPageWords())).toList();
    byte[] header =
        HEADER_CODEC.encode(
            new Header(snapshot.head, snapshot.index, snapshot.contract, shapes, blobCounts));
    disk.delete(TEMPORARY_NAME);
    try (DiskFile file = disk.open(TEMPORARY_NAME)) {
      Cursor out = new Cursor(file);
      out.writeInt(header.length);
      out.write(ByteBuffer.wrap(header));
      out.writeChecksum();
      tables.forEach(table -> table.readPages().map(ByteBuffer::wrap).forEachOrdered(out::write));
      snapshot.tables.blobLists().forEach(out::writeBlobList);
      out.writeChecksum();
      file.sync();
    }
    disk.rename(TEMPORARY_NAME, NAME);
    OBSOLETE_NAMES.forEach(disk::delete);
    disk.syncDirectory();
  }

  @Override
  public String toString() {
    return disk + "/" + NAME;
  }

  /** Sequential access to a file. Each checksum covers every byte before it. */
  private static final class Cursor {
    private final DiskFile file;
    private final CRC32C checksum = new CRC32C();
    private long position;
    private long syncedPosition;

    Cursor(DiskFile file) {
      this.file = file;
    }

    ByteBuffer read(int length) {
      if (length < 0 || length > file.size() - position) {
        throw new CorruptDataException(
            "the file has no " + length + " bytes at offset " + position);
      }
      ByteBuffer buffer = ByteBuffer.allocate(length);
      file.read(position, buffer);
      position += length;
      checksum.update(buffer.array());
      return buffer.clear();
    }

    RowTable.Snapshot readTable(PageStore store, TableShape shape) {
      return RowTable.Snapshot.loadPages(
          store, shape.rowCount, shape.pageWords, () -> read(shape.pageWords * Long.BYTES).array());
    }

    BlobList.Snapshot readBlobList(PageStore store, int blobCount) {
      Queue<Bytes> pages = new ArrayDeque<>();
      return BlobList.Snapshot.loadPages(
          store,
          blobCount,
          () -> {
            if (pages.isEmpty()) {
              pages.addAll(readBlobPages());
            }
            return pages.remove().array();
          });
    }

    private List<Bytes> readBlobPages() {
      int length = read(Integer.BYTES).getInt();
      verifyChecksum(); // A damaged length could exhaust the heap.
      byte[] encoded = read(length).array();
      verifyChecksum(); // A damaged version would look like a newer release's.
      return BLOB_PAGES_CODEC.decode(encoded).pages;
    }

    void verifyChecksum() {
      int expected = (int) checksum.getValue();
      if (read(Integer.BYTES).getInt() != expected) {
        throw new CorruptDataException("the checksum before offset " + position + " is wrong");
      }
    }

    void write(ByteBuffer buffer) {
      checksum.update(buffer.duplicate());
      file.write(position, buffer);
      position += buffer.capacity();
      if (position - syncedPosition >= LedgerLimits.SNAPSHOT_SYNC_INTERVAL_BYTES) {
        file.sync();
        syncedPosition = position;
      }
    }

    void writeBlobList(BlobList.Snapshot list) {
      list.readPages()
          .map(Bytes::new)
          .gather(Gatherers.windowFixed(BLOB_PAGES_PER_WRITE))
          .forEachOrdered(
              pages -> {
                byte[] encoded = BLOB_PAGES_CODEC.encode(new BlobPages(pages));
                writeInt(encoded.length);
                writeChecksum();
                write(ByteBuffer.wrap(encoded));
                writeChecksum();
              });
    }

    void writeInt(int value) {
      write(ByteBuffer.allocate(Integer.BYTES).putInt(0, value));
    }

    void writeChecksum() {
      writeInt((int) checksum.getValue());
    }
  }
}
