package io.nereid.client.store;

import io.nereid.client.wallet.EvidenceBackup;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.config.DirectoryLock;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.disk.LocalDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The latest credit that a listener has reported, for each channel. Listeners run beside the
 * process that has the wallet's store open, and beside each other, so each writes a slot that it
 * has locked. A slot's file is an {@link EvidenceBackup}. Calls block and are thread-safe.
 */
public record ReceivedCredits(Path directory, Hash networkId) {
  private static final String FILE_NAME = "evidence.json";

  /** Returns once the verified {@code credit}, or a later one of its channel, is durable. */
  public void saveCredit(CreditRecord credit) {
    Address channel = credit.credit().state().channel();
    for (int index = 0; ; index++) {
      Path slot = getSlot(channel, index);
      try (DirectoryLock lock = DirectoryLock.tryAcquire(slot).orElse(null)) {
        if (lock != null) {
          writeIfLater(slot, channel, credit);
          return;
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Returns the saved evidence of {@code channel}. The caller verifies it. */
  public List<EvidenceBackup> listBackups(Address channel) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> getSlot(channel, index))
        .takeWhile(Files::isDirectory)
        .flatMap(slot -> readBackup(slot).stream())
        .toList();
  }

  private void writeIfLater(Path slot, Address channel, CreditRecord credit) {
    Optional<CreditRecord> saved = readBackup(slot).map(backup -> backup.evidence().credit());
    if (saved.isEmpty()) {
      syncParents(slot);
    } else if (saved.get().getCreditSequence() >= credit.getCreditSequence()) {
      return;
    }
    JsonFiles.writeSecret(
        slot.resolve(FILE_NAME),
        new EvidenceBackup(
            EvidenceBackup.VERSION, networkId, channel, new ChannelEvidence(null, credit)));
  }

  /** Makes the creation of {@code slot}, and of {@code directory} itself, durable. */
  private static void syncParents(Path slot) {
    Path parent = slot.toAbsolutePath().resolveSibling("");
    new LocalDisk(parent).syncDirectory();
    new LocalDisk(parent.resolveSibling("")).syncDirectory();
  }

  private static Optional<EvidenceBackup> readBackup(Path slot) {
    return Optional.of(slot.resolve(FILE_NAME))
        .filter(Files::exists)
        .map(file -> JsonFiles.read(file, EvidenceBackup.class));
  }

  private Path getSlot(Address channel, int index) {
    return directory.resolve(channel + "-" + index);
  }
}
