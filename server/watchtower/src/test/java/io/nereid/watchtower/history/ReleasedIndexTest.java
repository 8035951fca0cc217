package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.simulator.Host;
import io.nereid.watchtower.archive.DirectoryObjectStore;
import io.nereid.watchtower.archive.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

/** Watchtowers on the disks that dceecdca wrote, whose references end with a space. */
class ReleasedIndexTest {
  private static final Path VECTOR_DIRECTORY = Path.of("../../test-vectors/released");
  private static final int ARCHIVE_BLOCK_COUNT = 150;

  private final StoreFixture fixture = new StoreFixture(2, StoreFixture.UNTRIMMED_OPTIONS);
  private final Host host = fixture.watchtowers.getFirst();

  @Test
  void paymentIsFoundUnderItsSignedReference() throws IOException {
    loadDisks("untrimmed-reference-index.zip");

    assertThat(startAndSearch("rent ")).hasSize(1);
  }

  @Test
  void paymentIsFoundUnderItsCanonicalReference() throws IOException {
    loadDisks("untrimmed-reference-index.zip");

    assertThat(startAndSearch("rent")).hasSize(1);
    assertThat(countOutdatedRuns()).isZero();
  }

  @Test
  void paymentIsFoundUnderItsCanonicalReferenceAfterTheManifestsAreDeleted() throws IOException {
    loadDisks("untrimmed-reference-index.zip");
    List.of("/index/manifest", "/index/manifest-copy").forEach(host.getDrive()::deleteFile);

    assertThat(startAndSearch("rent")).hasSize(1);
  }

  @Test
  void searchesAreCompleteWhileTheArchivedRunsCannotBeRebuilt() throws IOException {
    startWithReadOnlyArchive();

    for (Transfer terms : readArchivedTransfers().reversed()) {
      String canonical = terms.reference().strip();
      assertThat(searchPayment(terms, canonical, terms.sequence()).orElseThrow()).hasSize(1);
      assertThat(searchPayment(terms, canonical, 1).orElseThrow()).hasSize(1);
      assertThat(searchPayment(terms, canonical, terms.sequence() + 1).orElseThrow()).isEmpty();
      assertThat(searchPayment(terms, "unpaid", 1).orElseThrow()).isEmpty();
    }
    assertThat(countOutdatedRuns()).isPositive();
    assertThat(host.getMetrics().getValue("nereid_health_check_failed", "check", "data_damaged"))
        .isZero();
  }

  @Test
  void slowSearchGivesNoAnswerUntilItsRepeatsHaveReadEveryState() throws IOException {
    loadDisks("untrimmed-reference-archive.zip");
    host.getDrive().setReadLatency(Duration.ofMillis(50));
    fixture.watchtowers.forEach(Host::start);
    fixture.simulation.runFor(Duration.ofSeconds(1));
    Transfer terms = readTransfer(1);

    assertThat(searchPayment(terms, "rent 1", 1)).isEmpty();
    assertThat(
            LongStream.range(0, 5)
                .mapToObj(_ -> searchPayment(terms, "rent 1", 1))
                .flatMap(Optional::stream)
                .toList())
        .isNotEmpty()
        .allMatch(states -> states.size() == 1);
  }

  @Test
  void rebuildAddsEachCanonicalReferenceOnceDespitePowerLosses() throws IOException {
    loadDisks("untrimmed-reference-archive.zip");
    fixture.watchtowers.forEach(Host::start);

    for (int delayMillis = 0; countOutdatedRuns() > 0 && delayMillis < 1_000; delayMillis += 7) {
      fixture.simulation.runFor(Duration.ofMillis(delayMillis));
      host.losePower();
      host.start();
    }
    fixture.simulation.runFor(Duration.ofSeconds(3));

    assertThat(countOutdatedRuns()).isZero();
    List<Transfer> transfers = readArchivedTransfers();
    for (Transfer terms : transfers) {
      assertThat(searchPayment(terms, terms.reference().strip(), 1).orElseThrow()).hasSize(1);
      PageQuery query = new PageQuery(terms.sender(), terms.sequence(), 2, null);
      assertThat(fixture.read(0, 0, history -> history.readStates(query)).orElseThrow().states())
          .extracting(StateRecord::terms)
          .startsWith(terms)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void blocksGetTheirOutlinesOnceDespitePowerLosses() throws IOException {
    loadDisks("untrimmed-reference-archive.zip");
    fixture.watchtowers.forEach(Host::start);
    for (int delayMillis = 1; delayMillis < 20; delayMillis++) {
      fixture.simulation.runFor(Duration.ofMillis(delayMillis));
      host.losePower();
      host.start();
    }
    fixture.simulation.runFor(Duration.ofSeconds(3));
    long logBytes = host.getMetrics().getValue("nereid_watchtower_log_bytes");
    host.restart();
    fixture.simulation.runFor(Duration.ofSeconds(3));

    assertThat(host.getMetrics().getValue("nereid_watchtower_unconverted_zones")).isZero();
    assertThat(host.getMetrics().getValue("nereid_watchtower_log_bytes")).isEqualTo(logBytes);
    for (long height = 1; height <= ARCHIVE_BLOCK_COUNT; height++) {
      StateEvidence expected = readBlock(height).getStateEvidence(0);
      Transfer terms = expected.debit().terms();
      PageQuery query = PageQuery.ofSingle(terms.sender(), terms.sequence());
      assertThat(fixture.read(0, 0, history -> history.readStates(query)).orElseThrow().states())
          .extracting(StateRecord::state)
          .containsExactly(expected);
    }
    assertThat(host.getMetrics().getValue("nereid_watchtower_unoutlined_reads_total")).isZero();
  }

  private void startWithReadOnlyArchive() throws IOException {
    loadDisks("untrimmed-reference-archive.zip");
    fixture.watchtowers.stream().skip(1).forEach(Host::start);
    InvocationHandler rejectWrites =
        (_, method, arguments) -> {
          if (method.getName().equals("putObject")) {
            throw new UncheckedIOException(new IOException("Read-only file system"));
          }
          return method.invoke(
              new DirectoryObjectStore(host.getDisk().openDirectory("archive")), arguments);
        };
    fixture.options =
        fixture.options.withSharedArchive(
            (ObjectStore)
                Proxy.newProxyInstance(
                    ObjectStore.class.getClassLoader(),
                    new Class<?>[] {ObjectStore.class},
                    rejectWrites));
    host.start();
    fixture.simulation.runFor(Duration.ofSeconds(15));
  }

  private void loadDisks(String fileName) throws IOException {
    for (Host watchtower : fixture.watchtowers) {
      watchtower.crash();
      watchtower.getDrive().wipe();
      try (ZipInputStream zip =
          new ZipInputStream(Files.newInputStream(VECTOR_DIRECTORY.resolve(fileName)))) {
        for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
          if (entry.getName().startsWith(watchtower.getName() + "/")) {
            watchtower
                .getDrive()
                .writeFile(
                    entry.getName().substring(watchtower.getName().length()),
                    new Bytes(zip.readAllBytes()));
          }
        }
      }
    }
  }

  private List<StateRecord> startAndSearch(String reference) {
    fixture.watchtowers.forEach(Host::start);
    fixture.simulation.runFor(Duration.ofSeconds(3));
    return searchPayment(readTransfer(1), reference, 1).orElseThrow();
  }

  private Optional<List<StateRecord>> searchPayment(
      Transfer terms, String reference, long fromSequence) {
    PageQuery query =
        new PageQuery(terms.sender(), fromSequence, 10, reference, terms.recipient(), null);
    return fixture.read(0, 0, history -> history.readStates(query).states());
  }

  private List<Transfer> readArchivedTransfers() {
    return LongStream.rangeClosed(1, ARCHIVE_BLOCK_COUNT).mapToObj(this::readTransfer).toList();
  }

  private Transfer readTransfer(long height) {
    return ((Entry.Debit) readBlock(height).getEntry(0)).transfer().terms();
  }

  private ProvenBlock readBlock(long height) {
    return fixture
        .read(0, 0, history -> history.readBlocks(height, height))
        .orElseThrow()
        .getFirst();
  }

  private long countOutdatedRuns() {
    return host.getMetrics().getValue("nereid_watchtower_outdated_index_runs");
  }
}
