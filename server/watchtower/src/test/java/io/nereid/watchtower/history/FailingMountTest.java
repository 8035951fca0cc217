package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.disk.Disk;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedDrive;
import io.nereid.watchtower.history.StoreFixture.Leader;
import io.nereid.watchtower.history.log.StoreOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts of a watchtower while every access to its archive directory fails. */
class FailingMountTest {
  private static final Address CHANNEL = ScriptedZone.getChannel(0, 0);

  private final StoreFixture fixture =
      new StoreFixture(1, new StoreOptions(48, 16 << 10, 0, 32 << 10, 2, 0));
  private final Host host = fixture.watchtowers.getFirst();
  private final SimulatedDrive drive = host.getDrive();
  private final Leader leader = fixture.new Leader(fixture.zones.getFirst(), 0, 0);
  private boolean isMountFailing;

  FailingMountTest() {
    leader.zone.paysOtherZones = false;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsInAnOutageAndResumesWithTheMount(boolean hasArchived) {
    leader.releaseBlocks(5);
    if (hasArchived) {
      extendHistory();
    }
    host.crash();
    long trimmedBytes = startWithFailingMount();
    extendHistory();

    fixture.waitUntilConverged(leader.zone);
    assertThat(fixture.read(0, 0, history -> history.readEvidence(CHANNEL))).isPresent();
    assertThat(getTrimmedBytes()).isEqualTo(trimmedBytes);
    assertThat(getCheck("archive_failing")).isOne();
    assertThat(getCheck("data_damaged")).isZero();

    isMountFailing = false;
    extendHistory();
    assertThat(getTrimmedBytes()).isGreaterThan(trimmedBytes);
    assertThat(getCheck("archive_failing") + getCheck("data_damaged")).isZero();
    assertThat(fixture.read(0, 0, history -> history.readBlocks(1, 1))).isPresent();
  }

  @Test
  void writesNothingBelowTheMountPointOnceTheFailingMountIsRemoved() {
    extendHistory();
    host.crash();
    long trimmedBytes = startWithFailingMount();

    listPaths("/archive/.*").forEach(drive::deleteFile);
    isMountFailing = false;
    extendHistory();

    assertThat(listPaths("/archive/.*")).isEmpty();
    assertThat(getTrimmedBytes()).isEqualTo(trimmedBytes);
  }

  @ParameterizedTest
  @CsvSource({"mounted, mounted-copy", "mounted-copy, mounted"})
  void markersThatAreLostInTurnAreNoUnmount(String first, String second) {
    extendHistory();
    drive.deleteFile("/archive/" + first);
    extendHistory();
    drive.deleteFile("/archive/" + second);
    long trimmedBytes = getTrimmedBytes();

    extendHistory();

    assertThat(getTrimmedBytes()).isGreaterThan(trimmedBytes);
    assertThat(getCheck("archive_failing")).isZero();
    assertThat(listPaths("/archive/mounted.*")).hasSize(2);
  }

  /** The first release moved whole segments there. */
  @Test
  void refusesToStartIfTheMountMayHoldASegmentOfTheLog() {
    extendHistory();
    host.crash();
    String segment = listPaths("/blocks/.*\\.log").getFirst();
    Bytes content = Objects.requireNonNull(drive.copyImage().files().get(segment));
    drive.deleteFile(segment);
    drive.writeFile(segment.replace("/blocks/", "/archive/"), content);
    isMountFailing = true;
    fixture.diskWrapper = disk -> wrapDisk(disk, false);

    assertThatThrownBy(host::start).hasStackTraceContaining("may hold segments of");
  }

  /** Returns the trimmed size of the log. */
  private long startWithFailingMount() {
    isMountFailing = true;
    fixture.diskWrapper = disk -> wrapDisk(disk, false);
    host.start();
    assertThat(host.isRunning()).isTrue();
    return getTrimmedBytes();
  }

  private Disk wrapDisk(Disk disk, boolean isMount) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          boolean opensDirectory = method.getName().equals("openDirectory");
          boolean usesMount = isMount || (opensDirectory && arguments[0].equals("archive"));
          if (usesMount && isMountFailing && method.getDeclaringClass().equals(Disk.class)) {
            throw new UncheckedIOException(new IOException("Transport endpoint is not connected"));
          }
          try {
            Object result = method.invoke(disk, arguments);
            return opensDirectory && usesMount ? wrapDisk((Disk) result, true) : result;
          } catch (InvocationTargetException e) {
            throw Objects.requireNonNull(e.getCause());
          }
        };
    return (Disk)
        Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
  }

  private void extendHistory() {
    for (int round = 0; round < 10; round++) {
      leader.releaseBlocks(20);
      leader.uploadSnapshot();
    }
    fixture.simulation.runFor(Duration.ofSeconds(5));
  }

  private List<String> listPaths(String pattern) {
    return drive.listPaths().stream().filter(path -> path.matches(pattern)).toList();
  }

  private long getTrimmedBytes() {
    return host.getMetrics().getValue("nereid_watchtower_trimmed_log_bytes");
  }

  private long getCheck(String name) {
    return host.getMetrics().getValue("nereid_health_check_failed", "check", name);
  }
}
