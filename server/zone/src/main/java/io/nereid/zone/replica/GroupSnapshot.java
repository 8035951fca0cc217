package io.nereid.zone.replica;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Hash;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The layout of a log's snapshot: a manifest, then the compressed chunks of each zone. */
final class GroupSnapshot {
  /** Whether a zone's chunks are a whole state, the first chunks of one, or a {@link ZoneCopy}. */
  enum Stage {
    LOADING,
    RUNNING,
    COPYING
  }

  /** One zone's part, whose {@code chunks} are read on another thread before {@code onClose}. */
  record Part(
      int zone,
      int generation,
      Stage stage,
      Hash digest,
      @Nullable MoveRecord move,
      List<byte[]> chunks,
      Runnable onClose) {}

  /**
   * @param digest that of the zone's state; null in the formats whose chunks are not compressed
   */
  record PartHeader(
      int zone,
      int generation,
      Stage stage,
      int chunkCount,
      @Nullable Hash digest,
      @Nullable MoveRecord move) {}

  private record Manifest(List<PartHeader> parts) {}

  /** The frozen layout of version 2. */
  private record PartHeaderV2(int zone, int generation, Stage stage, int chunkCount) {}

  private static final Codec<Compressed> CHUNK = Codec.of(Compressed.class);

  private GroupSnapshot() {}

  static void write(List<Part> parts, Consumer<byte[]> sink) {
    try {
      List<PartHeader> headers =
          parts.stream()
              .map(
                  it ->
                      new PartHeader(
                          it.zone, it.generation, it.stage, it.chunks.size(), it.digest, it.move))
              .toList();
      sink.accept(createCodec(0, 0).encode(new Manifest(headers)));
      parts.forEach(
          part ->
              part.chunks.forEach(chunk -> sink.accept(CHUNK.encode(Compressed.compress(chunk)))));
    } finally {
      parts.forEach(part -> part.onClose.run());
    }
  }

  /** A snapshot of the first release holds {@code firstZone} alone, in {@code logGeneration}. */
  static void read(
      Iterator<byte[]> chunks,
      int firstZone,
      int logGeneration,
      BiConsumer<PartHeader, List<byte[]>> reader) {
    for (PartHeader header : createCodec(firstZone, logGeneration).decode(chunks.next()).parts) {
      List<byte[]> zoneChunks = new ArrayList<>();
      while (zoneChunks.size() < header.chunkCount && chunks.hasNext()) {
        zoneChunks.add(
            header.digest == null ? chunks.next() : CHUNK.decode(chunks.next()).decompress());
      }
      reader.accept(header, zoneChunks);
    }
  }

  private static Codec<Manifest> createCodec(int firstZone, int logGeneration) {
    return Codec.of(Manifest.class)
        .withVersion(
            3,
            Map.of(
                1,
                in -> {
                  Stage stage = Codec.of(Stage.class).read(in);
                  return new Manifest(
                      List.of(
                          new PartHeader(
                              firstZone, logGeneration, stage, Integer.MAX_VALUE, null, null)));
                },
                2,
                in ->
                    new Manifest(
                        Codec.of(PartHeaderV2.class).toListCodec().read(in).stream()
                            .map(
                                it ->
                                    new PartHeader(
                                        it.zone,
                                        it.generation,
                                        it.stage,
                                        it.chunkCount,
                                        null,
                                        null))
                            .toList())));
  }
}
