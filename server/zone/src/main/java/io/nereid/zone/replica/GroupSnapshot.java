package io.nereid.zone.replica;

import io.nereid.protocol.codec.Codec;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The layout of a log's snapshot: a manifest, then the chunks of each zone. */
final class GroupSnapshot {
  /** Whether a zone's chunks are a whole state, or the first chunks of one. */
  enum Stage {
    LOADING,
    RUNNING
  }

  /** One zone's part, whose {@code chunks} are read on another thread before {@code onClose}. */
  record Part(int zone, int generation, Stage stage, List<byte[]> chunks, Runnable onClose) {}

  record PartHeader(int zone, int generation, Stage stage, int chunkCount) {}

  private record Manifest(List<PartHeader> parts) {}

  private GroupSnapshot() {}

  static void write(List<Part> parts, Consumer<byte[]> sink) {
    try {
      List<PartHeader> headers =
          parts.stream()
              .map(it -> new PartHeader(it.zone, it.generation, it.stage, it.chunks.size()))
              .toList();
      sink.accept(createCodec(0, 0).encode(new Manifest(headers)));
      parts.forEach(part -> part.chunks.forEach(sink));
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
        zoneChunks.add(chunks.next());
      }
      reader.accept(header, zoneChunks);
    }
  }

  private static Codec<Manifest> createCodec(int firstZone, int logGeneration) {
    return Codec.of(Manifest.class)
        .withVersion(
            2,
            Map.of(
                1,
                in -> {
                  Stage stage = Codec.of(Stage.class).read(in);
                  return new Manifest(
                      List.of(new PartHeader(firstZone, logGeneration, stage, Integer.MAX_VALUE)));
                }));
  }
}
