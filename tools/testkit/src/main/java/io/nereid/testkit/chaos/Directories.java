package io.nereid.testkit.chaos;

import io.nereid.protocol.codec.Bytes;
import io.nereid.simulator.DiskImage;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What a scenario does to a stopped or paused node's files. */
public final class Directories {
  private Directories() {}

  public static void deleteTree(Path root) {
    visitPaths(listPaths(root).reversed(), Files::delete);
  }

  public static void copyTree(Path source, Path destination) {
    visitPaths(
        listPaths(source),
        path ->
            Files.copy(
                path,
                destination.resolve(source.relativize(path)),
                StandardCopyOption.COPY_ATTRIBUTES));
  }

  /** Returns the files with content, in the order of their names. */
  public static List<Path> listFiles(Path root) {
    return listPaths(root).stream()
        .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
        .toList();
  }

  /** Returns the files below {@code root}, which a running node may be changing. */
  public static List<String> listRelativePaths(Path root) {
    List<String> paths = new ArrayList<>();
    for (File child : Objects.requireNonNullElse(root.toFile().listFiles(), new File[0])) {
      if (child.isFile()) {
        paths.add(child.getName());
      } else {
        listRelativePaths(child.toPath()).forEach(it -> paths.add(child.getName() + "/" + it));
      }
    }
    return paths.stream().sorted().toList();
  }

  /** Reads those of {@code relativePaths} that still exist. */
  public static DiskImage readImage(Path root, List<String> relativePaths) {
    NavigableMap<String, Bytes> files = new TreeMap<>();
    visitPaths(
        relativePaths.stream().map(root::resolve).toList(),
        path -> {
          try {
            files.put(root.relativize(path).toString(), new Bytes(Files.readAllBytes(path)));
          } catch (NoSuchFileException _) {
            // The node has deleted it since it was listed.
          }
        });
    return new DiskImage(files);
  }

  /**
   * Overwrites {@code file} in place, so that open descriptors see it, or deletes it if {@code
   * content} is empty.
   */
  public static void replaceContent(Path file, Optional<Bytes> content) {
    visitPaths(
        List.of(file),
        content.isPresent() ? path -> Files.write(path, content.get().array()) : Files::delete);
  }

  /** Inverts one byte of {@code file} that is not part of its zero-filled tail. */
  public static void corruptByte(Path file, RandomGenerator random) {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      long offset = content.length();
      int value = 0;
      while (value == 0 && offset > 0) {
        offset = random.nextLong(offset);
        content.seek(offset);
        value = content.read();
      }
      content.seek(offset);
      content.write(~value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private interface PathVisitor {
    void visitPath(Path path) throws IOException;
  }

  private static void visitPaths(List<Path> paths, PathVisitor visitor) {
    try {
      for (Path path : paths) {
        visitor.visitPath(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Path> listPaths(Path root) {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
