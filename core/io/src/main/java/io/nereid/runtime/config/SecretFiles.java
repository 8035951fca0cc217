package io.nereid.runtime.config;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Files that only their owner may read. A failure throws {@link UncheckedIOException}. */
public final class SecretFiles {
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");

  /** The mode that Kubernetes gives a mounted secret, whose group is the pod's own. */
  private static final Set<PosixFilePermission> READ_ONLY_WITH_GROUP =
      PosixFilePermissions.fromString("r--r-----");

  /** Keeps the cost of a write constant in a directory that grows, such as that of invoices. */
  private static final int MAX_SCANNED_ENTRIES = 1_000;

  private SecretFiles() {}

  /** Replaces {@code file} atomically and durably, with mode 0600. */
  public static void write(Path file, byte[] content) {
    write(file, content, "rw-------");
  }

  /** Like {@link #write}, with mode 0644, for the public files that accompany secrets. */
  public static void writePublic(Path file, byte[] content) {
    write(file, content, "rw-r--r--");
  }

  private static void write(Path file, byte[] content, String mode) {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    String prefix = "." + file.getFileName();
    try {
      deleteTemporaryFiles(directory, prefix);
      boolean isReplaced;
      do {
        // A temporary file has mode 0600 from its creation.
        isReplaced =
            tryReplace(Files.createTempFile(directory, prefix, ".tmp"), file, content, mode);
      } while (!isReplaced);
      // A write-only directory cannot be opened. Journaling file systems commit a rename with its
      // file.
      syncPath(Files.isReadable(directory) ? directory : file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns false if a concurrent writer has deleted {@code temporary}, which each does once. */
  private static boolean tryReplace(Path temporary, Path file, byte[] content, String mode)
      throws IOException {
    try {
      // Without CREATE, which would use the default mode. SYNC would sync each 8 KiB by itself.
      Files.write(temporary, content, StandardOpenOption.WRITE);
      syncPath(temporary);
      Files.setPosixFilePermissions(temporary, PosixFilePermissions.fromString(mode));
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      return true;
    } catch (NoSuchFileException e) {
      return false;
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /**
   * Deletes the files that {@link Files#createTempFile} has created with {@code prefix} and the
   * suffix {@code .tmp}, which a killed process leaves. Those of other users may remain, and those
   * in a write-only directory do.
   */
  public static void deleteTemporaryFiles(Path directory, String prefix) throws IOException {
    if (!Files.isReadable(directory)) {
      return;
    }
    Pattern pattern = Pattern.compile(Pattern.quote(prefix) + "[0-9]+\\.tmp");
    try (Stream<Path> entries = Files.list(directory)) {
      entries
          .limit(MAX_SCANNED_ENTRIES)
          .map(Path::toFile)
          .filter(entry -> pattern.matcher(entry.getName()).matches())
          .forEach(File::delete);
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel handle = FileChannel.open(path)) {
      handle.force(true);
    }
  }

  /**
   * Returns the content of {@code file}, and refuses it if other users have any access, except with
   * mode 0440.
   */
  public static byte[] read(Path file) {
    try {
      Set<PosixFilePermission> mode = Files.getPosixFilePermissions(file);
      if (!OWNER_ONLY.containsAll(mode) && !READ_ONLY_WITH_GROUP.containsAll(mode)) {
        throw new IOException(
            "secret file %s has mode %s, which other users can access; run 'chmod 600' on it"
                .formatted(file, PosixFilePermissions.toString(mode)));
      }
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Creates {@code directory} and its missing parents with mode 0700. */
  public static Path createDirectories(Path directory) {
    try {
      return Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
