package io.nereid.watchtower.archive;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.net.Network;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One object of the archive: consecutive blocks of one zone, as a table and then its chunks. The
 * name holds the table's digest, and the table each chunk's, so no writer replaces an object with
 * other content.
 *
 * @param tableDigest the first 64 bits of the table's SHA-256
 */
record Pack(String directory, long firstHeight, long lastHeight, int tableBytes, long tableDigest) {
  private static final Pattern NAME_PATTERN =
      Pattern.compile("(\\d{1,18})-(\\d{1,18})-(\\d{1,7})-([0-9a-f]{16})\\.pack");

  /** The version also covers the encoding of the chunks. */
  private static final Codec<Table> TABLE_CODEC = Codec.of(Table.class).withVersion(1);

  /** Before encoding. A larger chunk repeats fewer keys and hashes, and takes longer to read. */
  private static final int CHUNK_BYTES = 256 << 10;

  private static final int MAX_READ_BYTES = 16 << 20;

  /** The chunks in the order of their heights. */
  record Table(List<Chunk> chunks) {
    @Nullable Chunk findChunk(long height) {
      return chunks.stream().filter(chunk -> height <= chunk.lastHeight).findFirst().orElse(null);
    }
  }

  /** A byte range, counted from the table's end, that can be decoded by itself. */
  record Chunk(long lastHeight, int offset, int byteCount, Hash digest) {
    Chunk {
      Ranges.require("byte_count", byteCount, 1, 2 * Network.MAX_MESSAGE_BYTES);
    }
  }

  static Optional<Pack> parseName(String directory, String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    return matcher.matches()
        ? Optional.of(
            new Pack(
                directory,
                Long.parseLong(matcher.group(1)),
                Long.parseLong(matcher.group(2)),
                Integer.parseInt(matcher.group(3)),
                HexFormat.fromHexDigitsToLong(matcher.group(4))))
        : Optional.empty();
  }

  /** Returns the size of the object. */
  static int writePack(ObjectStore store, String directory, List<EncodedBlock> blocks) {
    List<Chunk> chunks = new ArrayList<>();
    Encoder content = new Encoder();
    for (List<EncodedBlock> part : splitBlocks(blocks)) {
      byte[] encoded = ChunkWriter.encodeChunk(part.stream().map(EncodedBlock::decode).toList());
      chunks.add(
          new Chunk(
              part.getLast().header().height(),
              content.size(),
              encoded.length,
              Domain.hashEncoded(encoded)));
      content.writeRaw(encoded);
    }
    byte[] table = TABLE_CODEC.encode(new Table(chunks));
    Pack pack =
        new Pack(
            directory,
            blocks.getFirst().getHeight(),
            blocks.getLast().getHeight(),
            table.length,
            Domain.hashEncoded(table).word0());
    store.putObject(
        pack.formatKey(),
        new Encoder(table.length + content.size())
            .writeRaw(table)
            .writeRaw(content.getBuffer(), 0, content.size())
            .getBuffer());
    return table.length + content.size();
  }

  private static List<List<EncodedBlock>> splitBlocks(List<EncodedBlock> blocks) {
    List<List<EncodedBlock>> parts = new ArrayList<>();
    int byteCount = CHUNK_BYTES;
    for (EncodedBlock block : blocks) {
      if (byteCount >= CHUNK_BYTES) {
        parts.add(new ArrayList<>());
        byteCount = 0;
      }
      parts.getLast().add(block);
      byteCount += block.payload().size();
    }
    return parts;
  }

  boolean containsHeight(long height) {
    return firstHeight <= height && height <= lastHeight;
  }

  /** Throws {@link CorruptDataException} or {@link MalformedException} for a damaged table. */
  Table readTable(ObjectStore store) {
    byte[] table = store.readRange(formatKey(), 0, tableBytes);
    requireIntact(Domain.hashEncoded(table).word0() == tableDigest, 0);
    return TABLE_CODEC.decode(table);
  }

  /** Throws {@link CorruptDataException} or {@link MalformedException} for a damaged chunk. */
  List<ProvenBlock> readChunk(ObjectStore store, Chunk chunk) {
    return decodeChunk(
        chunk, store.readRange(formatKey(), (long) tableBytes + chunk.offset, chunk.byteCount));
  }

  /**
   * Reads the first chunks of the inclusive range of heights in one request. Each is decoded when
   * the iterator reaches it, and throws like {@link #readChunk}.
   */
  Iterator<List<ProvenBlock>> readChunks(ObjectStore store, long fromHeight, long toHeight) {
    List<Chunk> selected = new ArrayList<>();
    int byteCount = 0;
    for (Chunk chunk : readTable(store).chunks) {
      if (!selected.isEmpty()
          && (selected.getLast().lastHeight >= toHeight
              || byteCount >= MAX_READ_BYTES
              || chunk.offset != selected.getFirst().offset + byteCount)) {
        break;
      } else if (!selected.isEmpty() || chunk.lastHeight >= fromHeight) {
        selected.add(chunk);
        byteCount += chunk.byteCount;
      }
    }
    if (selected.isEmpty()) {
      return Collections.emptyIterator();
    }
    Chunk first = selected.getFirst();
    byte[] content = store.readRange(formatKey(), (long) tableBytes + first.offset, byteCount);
    return selected.stream()
        .map(
            chunk -> {
              int start = chunk.offset - first.offset;
              return decodeChunk(
                  chunk, Arrays.copyOfRange(content, start, start + chunk.byteCount));
            })
        .iterator();
  }

  private List<ProvenBlock> decodeChunk(Chunk chunk, byte[] encoded) {
    requireIntact(
        Domain.hashEncoded(encoded).equals(chunk.digest), (long) tableBytes + chunk.offset);
    return ChunkReader.decodeChunk(encoded);
  }

  private void requireIntact(boolean isIntact, long offset) {
    if (!isIntact) {
      throw new CorruptDataException(formatKey() + " fails its digest at offset " + offset);
    }
  }

  private String formatKey() {
    return directory
        + "/"
        + firstHeight
        + "-"
        + lastHeight
        + "-"
        + tableBytes
        + "-"
        + HexFormat.of().toHexDigits(tableDigest)
        + ".pack";
  }
}
