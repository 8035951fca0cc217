package io.nereid.watchtower.history.log;

import io.nereid.runtime.disk.Disk;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The zones that have moved to other watchtowers, and of which the archive or the index lacks
 * blocks. No peer repairs such a zone, so its damage is skipped. Each has an empty marker file.
 * Calls block and are thread-safe.
 */
public final class IncompleteZones {
  private static final Logger LOG = LoggerFactory.getLogger(IncompleteZones.class);

  private final Disk directory;
  private final Set<String> fileNames = ConcurrentHashMap.newKeySet();

  IncompleteZones(Disk disk) {
    directory = disk.openDirectory("blocks");
    fileNames.addAll(directory.listFiles());
  }

  /**
   * Deletes the index if an incomplete zone has returned. Its rebuild then fetches the missing
   * blocks. Must precede the opening of the index.
   */
  static void resetReturnedZones(Disk disk, List<Integer> assignedZones) {
    IncompleteZones zones = new IncompleteZones(disk);
    List<Integer> returned = assignedZones.stream().filter(zones::containsZone).toList();
    if (!returned.isEmpty()) {
      LOG.warn("The index is built again, since it may lack blocks of the zones {}", returned);
      Disk index = disk.openDirectory("index");
      index.listFiles().forEach(index::delete);
      index.syncDirectory();
      returned.forEach(zone -> zones.directory.delete(formatFileName(zone)));
      zones.directory.syncDirectory();
    }
  }

  public boolean containsZone(int zone) {
    return fileNames.contains(formatFileName(zone));
  }

  /** Returns once the marker is durable. */
  public void addZone(int zone) {
    if (!containsZone(zone)) {
      LOG.warn("Skipped the damaged history of zone {}, which this node no longer stores", zone);
      directory.open(formatFileName(zone)).close();
      directory.syncDirectory();
      fileNames.add(formatFileName(zone));
    }
  }

  private static String formatFileName(int zone) {
    return "incomplete-zone-" + zone;
  }
}
