package io.nereid.watchtower.archive;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.LocalDisk;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryObjectStoreTest {
  @Test
  void missingObjectIsDamage(@TempDir Path directory) {
    ObjectStore store = new DirectoryObjectStore(new LocalDisk(directory));

    assertThatThrownBy(() -> store.readRange("a/1.pack", 0, 1))
        .isInstanceOf(CorruptDataException.class);
  }

  @Test
  void ioErrorAtOpenIsAnOutage() {
    Disk disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (proxy, method, _) -> {
                  if (method.getName().equals("openDirectory")) {
                    return proxy;
                  }
                  throw new CorruptDataException(
                      "cannot open", new FileSystemException("1.pack", null, "Input/output error"));
                });

    assertThatThrownBy(() -> new DirectoryObjectStore(disk).readRange("a/1.pack", 0, 1))
        .isExactlyInstanceOf(UncheckedIOException.class);
  }
}
