package io.nereid.watchtower.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.Address;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedDrive;
import io.nereid.watchtower.store.StoreFixture.Leader;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The local copy of an idle channel's evidence, whose blocks are archived. */
class RetainedEvidenceTest {
  private static final Address CHANNEL = ScriptedZone.getChannel(0, 0);

  private final StoreFixture fixture =
      new StoreFixture(1, new StoreOptions(48, 16 << 10, 0, 32 << 10, 2, 0));
  private final Host host = fixture.watchtowers.getFirst();
  private final SimulatedDrive drive = host.getDrive();

  @BeforeEach
  void archiveTheFirstZone() {
    for (ScriptedZone zone : fixture.zones.subList(0, 2)) {
      zone.paysOtherZones = false;
      Leader leader = fixture.new Leader(zone, 0, 0);
      for (int round = 0; round < 10; round++) {
        leader.releaseBlocks(20);
        leader.uploadSnapshot();
      }
      fixture.simulation.runFor(Duration.ofSeconds(5));
    }
  }

  @Test
  void isServedWithoutTheArchive() {
    assertThat(canServeWithoutPacks()).isTrue();
  }

  @Test
  void isReadFromTheArchiveAfterDamage() {
    damageSegments();

    assertThat(fixture.read(0, 0, history -> history.readEvidence(CHANNEL)))
        .isPresent()
        .isEqualTo(fixture.read(1, 0, history -> history.readEvidence(CHANNEL)));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-retained-evidence-not-repaired.md",
      withExceptions = AssertionError.class)
  void isRewrittenAfterDamage() {
    damageSegments();

    assertThat(canServeWithoutPacks()).isTrue();
  }

  private void damageSegments() {
    host.crash();
    drive
        .copyImage()
        .files()
        .forEach(
            (path, content) -> {
              if (path.matches("/blocks/.*\\.log")) {
                for (int offset = 200; offset < content.size(); offset += 200) {
                  drive.corruptByte(path, offset);
                }
              }
            });
    host.start();
    fixture.simulation.runFor(Duration.ofMinutes(1));
  }

  private boolean canServeWithoutPacks() {
    host.restart();
    drive.listPaths().stream()
        .filter(path -> path.matches("/archive/.*/zone-0/.*"))
        .forEach(drive::deleteFile);
    return fixture.read(0, 0, history -> history.readEvidence(CHANNEL)).isPresent();
  }
}
