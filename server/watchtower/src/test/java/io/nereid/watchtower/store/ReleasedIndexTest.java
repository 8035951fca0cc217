package io.nereid.watchtower.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.simulator.Host;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Watchtowers on the disks that dceecdca wrote. Their first block pays {@code "rent "}. */
class ReleasedIndexTest {
  private static final Path ARCHIVE =
      Path.of("../../test-vectors/released/untrimmed-reference-index.zip");

  private final StoreFixture fixture = new StoreFixture(2, StoreFixture.UNTRIMMED_OPTIONS);

  @BeforeEach
  void loadReleasedDisks() throws IOException {
    for (Host host : fixture.watchtowers) {
      host.crash();
      host.getDrive().wipe();
      try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(ARCHIVE))) {
        for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
          if (entry.getName().startsWith(host.getName() + "/")) {
            host.getDrive()
                .writeFile(
                    entry.getName().substring(host.getName().length()),
                    new Bytes(zip.readAllBytes()));
          }
        }
      }
    }
  }

  @Test
  void paymentIsFoundUnderItsSignedReference() {
    assertThat(startAndSearch("rent ")).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-untrimmed-reference-after-restore.md",
      withExceptions = AssertionError.class)
  void paymentIsFoundUnderItsCanonicalReference() {
    assertThat(startAndSearch("rent")).hasSize(1);
  }

  @Test
  void paymentIsFoundUnderItsCanonicalReferenceAfterTheManifestsAreDeleted() {
    List.of("/index/manifest", "/index/manifest-copy")
        .forEach(fixture.watchtowers.getFirst().getDrive()::deleteFile);

    assertThat(startAndSearch("rent")).hasSize(1);
  }

  private List<StateRecord> startAndSearch(String reference) {
    fixture.watchtowers.forEach(Host::start);
    fixture.simulation.runFor(Duration.ofSeconds(3));
    Entry entry =
        fixture
            .read(0, 0, history -> history.readBlocks(1, 1))
            .orElseThrow()
            .getFirst()
            .getBlock()
            .entries()
            .getFirst();
    Transfer terms = ((Entry.Debit) entry).transfer().terms();
    PageQuery query = new PageQuery(terms.sender(), 1, 1, reference, terms.recipient(), null);
    return fixture.read(0, 0, history -> history.readStates(query)).orElseThrow().states();
  }
}
