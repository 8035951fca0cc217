package io.nereid.client.store;

import io.nereid.client.Connection;
import io.nereid.client.rpc.Futures;
import io.nereid.client.wallet.EvidenceBackup;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Backports;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.runtime.disk.LocalDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The credits of one channel that readers have reported. Readers run beside the process that has
 * the wallet's store open, and beside each other, so each batch is a file of its own: an {@link
 * EvidenceBackup}, deleted once an exit no longer needs it. Calls block and are thread-safe.
 */
public final class ReceivedCredits {
  /** After this many new files or credits, the ledger is asked how far the zone's books reach. */
  private static final int PRUNING_FILE_COUNT = 64;

  private static final int PRUNING_CREDIT_COUNT = 8_192;

  /** A deletion can take a millisecond, and new books cover hundreds of files at once. */
  private static final int MAX_DELETIONS_PER_SAVE = 8;

  /** The layout of version 1 of {@link EvidenceBackup}. */
  record CreditFile(
      int version,
      Hash networkId,
      Address address,
      ChannelEvidence evidence,
      @Nullable List<CreditRecord> credits) {
    static CreditFile fromBackup(EvidenceBackup backup) {
      return new CreditFile(
          backup.version(),
          backup.networkId(),
          backup.address(),
          backup.evidence(),
          backup.credits());
    }

    EvidenceBackup toBackup() {
      return new EvidenceBackup(version, networkId, address, evidence, credits, null);
    }
  }

  private static final Codec<CreditFile> CODEC = Codec.of(CreditFile.class).withVersion(1);

  private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(1);

  private final Path root;
  private final Path directory;
  private final Address channel;
  private final Connection connection;
  private final Deque<Path> coveredFiles = new ArrayDeque<>();
  private long booksHeight;
  private long latestSequence;
  private int newFileCount = -1;
  private int newCreditCount;

  public ReceivedCredits(Path root, Address channel, Connection connection) {
    this.root = root.toAbsolutePath();
    this.directory = this.root.resolve(channel.toString());
    this.channel = channel;
    this.connection = connection;
  }

  /** Returns once all that an exit needs of the verified {@code credits}, in order, is durable. */
  public synchronized void saveCredits(List<CreditRecord> credits) {
    if (newFileCount < 0) {
      new LocalDisk(root.resolveSibling(""))
          .openDirectory(String.valueOf(root.getFileName()))
          .openDirectory(channel.toString());
      newFileCount = listFiles().size();
    }
    newCreditCount += credits.size();
    if (newFileCount >= PRUNING_FILE_COUNT || newCreditCount >= PRUNING_CREDIT_COUNT) {
      newCreditCount = 0;
      newFileCount = 0;
      findCoveredFiles();
    }
    deleteCoveredFiles();
    List<CreditRecord> needed = StoredCredits.selectForExit(credits, booksHeight);
    CreditRecord last = Backports.getLast(needed);
    long height = StoredCredits.getHeight(last);
    if (height > booksHeight || last.getCreditSequence() > latestSequence) {
      // Names sort by age, and tell which files the books cover.
      SecretFiles.write(
          directory.resolve(
              String.format(
                  Locale.ROOT,
                  "%019d-%019d-%d.bin",
                  height,
                  last.getCreditSequence(),
                  needed.size())),
          CODEC.encode(
              CreditFile.fromBackup(
                  EvidenceBackup.create(
                      connection.getNetwork().getNetworkId(), channel, null, needed))));
      latestSequence = Math.max(latestSequence, last.getCreditSequence());
      newFileCount++;
    }
  }

  /** Returns the saved evidence, oldest first. The caller verifies it. */
  public List<EvidenceBackup> listBackups() {
    return listBackups(
        (file, failure) -> {
          throw failure;
        });
  }

  /** Like {@link #listBackups()}, but passes each file that it cannot read to {@code onFailure}. */
  public List<EvidenceBackup> listBackups(BiConsumer<Path, RuntimeException> onFailure) {
    Stream<Path> version1Files =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> root.resolve(channel + "-" + index))
            .takeWhile(Files::isDirectory)
            .map(slot -> slot.resolve("evidence.json"));
    List<EvidenceBackup> backups = new ArrayList<>();
    for (Path file : Stream.concat(version1Files, listFiles().stream()).toList()) {
      try {
        backups.add(
            file.startsWith(directory)
                ? CODEC.decode(readBytes(file)).toBackup()
                : JsonFiles.read(file, EvidenceBackup.class));
      } catch (UncheckedIOException e) {
        // Another process deletes a file only if a later one replaces it.
        if (!(e.getCause() instanceof NoSuchFileException)) {
          onFailure.accept(file, e);
        }
      } catch (RuntimeException e) {
        onFailure.accept(file, e);
      }
    }
    return backups;
  }

  private static byte[] readBytes(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void findCoveredFiles() {
    Optional<LedgerHead> head =
        connection.await(
            () ->
                Futures.emptyOn(
                    ErrorCode.UNAVAILABLE,
                    connection.getNetwork().getLedger().getHead(LEDGER_TIMEOUT)));
    if (head.isEmpty()
        || !head.get().hasZone(channel.zone())
        || head.get().getZone(channel.zone()).booksHeight() <= booksHeight) {
      return;
    }
    booksHeight = head.get().getZone(channel.zone()).booksHeight();
    List<Path> covered =
        listFiles().stream()
            .filter(
                file ->
                    Long.parseLong(String.valueOf(file.getFileName()).split("-", 2)[0])
                        <= booksHeight)
            .toList();
    coveredFiles.clear();
    coveredFiles.addAll(covered.subList(0, Math.max(0, covered.size() - 1)));
  }

  private void deleteCoveredFiles() {
    try {
      for (int i = 0; i < MAX_DELETIONS_PER_SAVE && !coveredFiles.isEmpty(); i++) {
        Files.deleteIfExists(coveredFiles.removeFirst());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Path> listFiles() {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> String.valueOf(file.getFileName()).matches("[\\d-]+\\.bin"))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
