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
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The runs of an index, oldest first. Each tier holds a copy, since the loss of the only one would
 * cost a pass over the whole log.
 *
 * @param sequence rises with each write, so that the newer copy wins
 */
record Manifest(long sequence, Hash salt, List<SortedRun.Descriptor> runs, Bytes checkpoint) {
  static final String FILE_NAME = "manifest";

  private static final Logger LOG = LoggerFactory.getLogger(Manifest.class);

  /** Version 1 has no reader: its index lacks keys and boundaries, so it is built again. */
  private static final Codec<Manifest> CODEC = Codec.of(Manifest.class).withVersion(2);

  static Optional<Manifest> readNewest(IndexStorage storage) {
    return Stream.of(storage.local(), storage.archive())
        .flatMap(directory -> readCopy(directory, storage.identity()).stream())
        .max(Comparator.comparingLong(Manifest::sequence));
  }

  private static Optional<Manifest> readCopy(Disk directory, FileIdentity identity) {
    try {
      return new AtomicFile(directory, FILE_NAME, identity).read().map(CODEC::decode);
    } catch (NewerVersionException e) {
      throw e.withField(directory + "/" + FILE_NAME);
    } catch (CorruptDataException | MalformedException e) {
      LOG.warn("Ignored {}/{}: {}", directory, FILE_NAME, e.getMessage());
      return Optional.empty();
    }
  }

  void write(IndexStorage storage) {
    byte[] content = CODEC.encode(this);
    new AtomicFile(storage.local(), FILE_NAME, storage.identity()).write(content);
    new AtomicFile(storage.archive(), FILE_NAME, storage.identity()).write(content);
  }
}
