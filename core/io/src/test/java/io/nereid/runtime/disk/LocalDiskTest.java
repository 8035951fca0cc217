package io.nereid.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.codec.NewerVersionException;
import io.nereid.protocol.core.Hash;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalDiskTest {
  @TempDir Path directory;

  @Test
  void createsEntriesForTheOwnerOnly() throws IOException {
    new LocalDisk(directory.resolve("data")).openDirectory("log").open("file").close();

    assertThat(getPermissions("data")).isEqualTo("rwx------");
    assertThat(getPermissions("data/log")).isEqualTo("rwx------");
    assertThat(getPermissions("data/log/file")).isEqualTo("rw-------");
  }

  @Test
  void readsALargeWriteAfterTheFileIsDeleted() {
    Disk disk = new LocalDisk(directory);
    byte[] content = new byte[3_000_000];
    new Random(1).nextBytes(content);
    try (DiskFile file = disk.open("file")) {
      file.write(7, ByteBuffer.wrap(content));
      disk.delete("file");
      ByteBuffer copy = ByteBuffer.allocate(content.length);
      file.read(7, copy);

      assertThat(copy.array()).isEqualTo(content);
      assertThat(disk.listFiles()).isEmpty();
      assertThatThrownBy(() -> file.read(8, copy.clear()))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("past the end");
    }
  }

  @Test
  void ioErrorAtOpenIsDamageUnlikeALackOfDescriptors() throws IOException {
    Path path = Files.write(directory.resolve("file"), new byte[5]);

    try (DiskFile file = openWithFailure(path, "Input/output error")) {
      assertThat(file.size()).isEqualTo(5);
      assertThatThrownBy(() -> file.read(0, ByteBuffer.allocate(1)))
          .isInstanceOf(CorruptDataException.class);
      assertThatThrownBy(file::sync).isExactlyInstanceOf(UncheckedIOException.class);
    }
    assertThatThrownBy(() -> openWithFailure(path, "Too many open files"))
        .isExactlyInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> openWithFailure(directory.resolve("new"), "Input/output error"))
        .isExactlyInstanceOf(UncheckedIOException.class);
  }

  private static DiskFile openWithFailure(Path path, String reason) {
    return LocalDisk.openFile(
        path,
        () -> {
          throw new FileSystemException(path.toString(), null, reason);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".", "..", "../file", "log/file"})
  void rejectsANameThatIsNotAnEntry(String name) {
    Disk disk = new LocalDisk(directory.resolve("data"));

    assertThatThrownBy(() -> disk.open(name)).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void atomicFileHoldsTheLastContent() {
    AtomicFile file = new AtomicFile(new LocalDisk(directory), "term");
    assertThat(file.read()).isEmpty();

    file.write(new byte[] {1, 2, 3});
    file.write(new byte[] {4});

    assertThat(file.read()).contains(new byte[] {4});
  }

  @Test
  void atomicFileDetectsEveryCorruptByteAndEveryTruncation() throws IOException {
    AtomicFile file = new AtomicFile(new LocalDisk(directory), "term");
    file.write(new byte[] {1, 2, 3});
    Path path = directory.resolve("term");
    byte[] stored = Files.readAllBytes(path);

    for (int offset = 0; offset < stored.length; offset++) {
      byte[] corrupted = stored.clone();
      corrupted[offset] ^= 1;
      for (byte[] content : List.of(corrupted, Arrays.copyOf(stored, offset))) {
        Files.write(path, content);
        assertThatThrownBy(file::read).isInstanceOf(CorruptDataException.class);
      }
    }
  }

  @Test
  void anUnknownFormatVersionIsNotReportedAsCorruption() throws IOException {
    Files.write(
        directory.resolve("term"),
        new Envelope(0x4e524146, FileIdentity.NONE).wrap(3, new byte[1]));

    assertThatThrownBy(new AtomicFile(new LocalDisk(directory), "term")::read)
        .isInstanceOf(NewerVersionException.class)
        .hasMessageContaining("format version 3, expected 2");
  }

  @Test
  void atomicFileIsValidOnlyUnderItsIdentityAndName() throws IOException {
    Disk disk = new LocalDisk(directory);
    FileIdentity identity = new FileIdentity(new Hash(1, 2, 3, 4), "zone-0");
    new AtomicFile(disk, "term", identity).write(new byte[] {7});
    Files.copy(directory.resolve("term"), directory.resolve("vote"));

    assertThat(new AtomicFile(disk, "term", identity).read()).contains(new byte[] {7});
    assertThatThrownBy(new AtomicFile(disk, "vote", identity)::read)
        .isInstanceOf(CorruptDataException.class);
    assertThatThrownBy(new AtomicFile(disk, "term", identity.resolve("other"))::read)
        .isInstanceOf(CorruptDataException.class);
    assertThatThrownBy(new AtomicFile(disk, "term", new FileIdentity(Hash.ZERO, "zone-0"))::read)
        .isInstanceOf(ForeignDataException.class)
        .hasMessageContaining(directory.resolve("term").toString());
  }

  @Test
  void atomicFileOfFormatVersion1IsRead() throws IOException {
    Files.write(directory.resolve("term"), HexFormat.of().parseHex("4e52414600000001075fa59852"));

    assertThat(new AtomicFile(new LocalDisk(directory), "term").read()).contains(new byte[] {7});
  }

  private String getPermissions(String path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(path)));
  }
}
