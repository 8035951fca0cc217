package io.nereid.watchtower.history.log;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.codec.NewerVersionException;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.watchtower.block.ZoneHead;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where the block log starts. The released blocks below {@code position} are in the archive.
 *
 * @param heads the last such block of each zone that has one
 * @param archiveName where the newest of them were written
 */
public record TrimPoint(long position, List<ZoneHead> heads, String archiveName) {
  private static final Logger LOG = LoggerFactory.getLogger(TrimPoint.class);
  private static final Codec<TrimPoint> CODEC = Codec.of(TrimPoint.class).withVersion(1);
  private static final List<String> FILE_NAMES = List.of("trim-point", "trim-point-copy");

  public @Nullable ZoneHead findHead(int zone) {
    for (ZoneHead head : heads) {
      if (head.block().header().zone() == zone) {
        return head;
      }
    }
    return null;
  }

  public long getHeight(int zone) {
    ZoneHead head = findHead(zone);
    return head == null ? 0 : head.getHeight();
  }

  /**
   * Without a current copy, the deleted segments count as lost, and their blocks are fetched again.
   */
  static TrimPoint readNewest(Disk directory, FileIdentity identity) {
    TrimPoint newest = new TrimPoint(0, List.of(), "");
    for (String name : FILE_NAMES) {
      try {
        TrimPoint stored =
            new AtomicFile(directory, name, identity).read().map(CODEC::decode).orElse(newest);
        newest = stored.position > newest.position ? stored : newest;
      } catch (NewerVersionException e) {
        throw e.withField(directory + "/" + name);
      } catch (CorruptDataException | MalformedException e) {
        LOG.warn("Ignored {}/{}: {}", directory, name, e.getMessage());
      }
    }
    return newest;
  }

  static boolean existsIn(Disk directory) {
    return directory.listFiles().stream().anyMatch(FILE_NAMES::contains);
  }

  void writeCopies(Disk directory, FileIdentity identity) {
    byte[] content = CODEC.encode(this);
    FILE_NAMES.forEach(name -> new AtomicFile(directory, name, identity).write(content));
  }
}
