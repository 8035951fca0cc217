package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.codec.NewerVersionException;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The runs of an index, oldest first. It has two copies, since the loss of the only one would cost
 * a pass over the whole history.
 *
 * @param sequence rises with each write, so that the newer copy wins
 * @param summary the local part of the archived runs
 * @param rebuilds where each unfinished rebuild resumes after a restart
 */
record Manifest(
    long sequence,
    Hash salt,
    List<Run.Descriptor> runs,
    Run.@Nullable Descriptor summary,
    Bytes checkpoint,
    List<RunBuilder.Progress> rebuilds) {
  static final List<String> FILE_NAMES = List.of("manifest", "manifest-copy");

  private static final Logger LOG = LoggerFactory.getLogger(Manifest.class);

  /** Version 1 has no reader: its index lacks keys and boundaries, so it is built again. */
  private static final Codec<Manifest> CODEC =
      Codec.of(Manifest.class)
          .withVersion(
              5,
              Map.of(
                  3,
                  in -> Codec.of(Version3.class).read(in).toManifest(),
                  4,
                  in -> Codec.of(Version4.class).read(in).toManifest()));

  /** None of its runs is packed. */
  private record Version4(
      long sequence,
      Hash salt,
      List<Version4Run> runs,
      @Nullable Version4Run summary,
      Bytes checkpoint,
      List<Version4Progress> rebuilds) {
    Manifest toManifest() {
      return new Manifest(
          sequence,
          salt,
          runs.stream().map(Version4Run::toDescriptor).toList(),
          summary == null ? null : summary.toDescriptor(),
          checkpoint,
          rebuilds.stream().map(Version4Progress::toProgress).toList());
    }
  }

  private record Version4Run(
      long id,
      int level,
      long recordCount,
      long byteCount,
      boolean isArchived,
      Bytes boundary,
      boolean isOutdated,
      List<LostBlock> lostBlocks) {
    Run.Descriptor toDescriptor() {
      return new Run.Descriptor(
          id, level, recordCount, byteCount, 0, isArchived, boundary, isOutdated, lostBlocks);
    }
  }

  private record Version4Progress(
      long runId, List<Version4Run> parts, Bytes boundary, List<LostBlock> lostBlocks) {
    RunBuilder.Progress toProgress() {
      return new RunBuilder.Progress(
          runId, parts.stream().map(Version4Run::toDescriptor).toList(), boundary, lostBlocks);
    }
  }

  /** Its runs have each payment only under the reference as signed. */
  private record Version3(
      long sequence,
      Hash salt,
      List<Version3Run> runs,
      @Nullable Version3Run summary,
      Bytes checkpoint) {
    Manifest toManifest() {
      return new Manifest(
          sequence,
          salt,
          runs.stream().map(run -> run.toDescriptor(true)).toList(),
          summary == null ? null : summary.toDescriptor(false),
          checkpoint,
          List.of());
    }
  }

  private record Version3Run(
      long id, int level, long recordCount, long byteCount, boolean isArchived, Bytes boundary) {
    Run.Descriptor toDescriptor(boolean isOutdated) {
      return new Run.Descriptor(
          id, level, recordCount, byteCount, 0, isArchived, boundary, isOutdated, List.of());
    }
  }

  static Optional<Manifest> readNewest(IndexStorage storage) {
    return FILE_NAMES.stream()
        .flatMap(name -> readCopy(storage.local(), name, storage.identity()).stream())
        .max(Comparator.comparingLong(Manifest::sequence));
  }

  private static Optional<Manifest> readCopy(Disk directory, String name, FileIdentity identity) {
    try {
      return new AtomicFile(directory, name, identity).read().map(CODEC::decode);
    } catch (NewerVersionException e) {
      throw e.withField(directory + "/" + name);
    } catch (CorruptDataException | MalformedException e) {
      LOG.warn("Ignored {}/{}: {}", directory, name, e.getMessage());
      return Optional.empty();
    }
  }

  Bytes getLastBoundary() {
    return runs.isEmpty() ? Bytes.EMPTY : runs.getLast().boundary();
  }

  void write(IndexStorage storage) {
    byte[] content = CODEC.encode(this);
    FILE_NAMES.forEach(
        name -> new AtomicFile(storage.local(), name, storage.identity()).write(content));
  }
}
