package io.nereid.simulator;

import io.nereid.protocol.codec.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** What a disk, a restore or an operator can do to one file. */
public enum FileFault {
  /** It has its earlier content, or that of an earlier file of its kind. */
  OLD,
  /** It ends with earlier content, as after lost writes. */
  PARTLY_OLD,
  /** It has the content of another file of its kind on the same node. */
  SWAPPED,
  /** It has the content of another node's file of its kind. */
  FOREIGN,
  FLIPPED,
  TRUNCATED,
  MISSING,
  /** One sector fails its reads. The content stays, so the drive must inject this fault. */
  UNREADABLE;

  private static final int SECTOR_BYTES = 512;

  /** Returns {@code path} without the numbers that tell files of one kind apart. */
  public static String getKind(String path) {
    return path.replaceAll("[0-9a-f]{16}|[0-9]+", "N");
  }

  /**
   * Draws a kind and then a file of it, so that a kind with many files is no likelier than another.
   */
  public static Optional<String> drawPath(List<String> paths, RandomGenerator random) {
    List<String> kinds = paths.stream().map(FileFault::getKind).distinct().toList();
    if (kinds.isEmpty()) {
      return Optional.empty();
    }
    String kind = kinds.get(random.nextInt(kinds.size()));
    List<String> candidates = paths.stream().filter(path -> getKind(path).equals(kind)).toList();
    return Optional.of(candidates.get(random.nextInt(candidates.size())));
  }

  /**
   * Returns the content of {@code path} after this fault, or empty if the file is deleted. Where no
   * file of its kind can supply the content, zeros do.
   */
  public Optional<Bytes> computeContent(
      String path,
      DiskImage current,
      DiskImage earlier,
      DiskImage otherNode,
      RandomGenerator random) {
    byte[] content = Objects.requireNonNull(current.files().get(path), path).array().clone();
    int offset = drawOffset(content, random);
    return this == MISSING
        ? Optional.empty()
        : Optional.of(
            new Bytes(
                switch (this) {
                  case OLD -> findSubstitute(path, content, earlier, random);
                  case SWAPPED -> findSubstitute(path, content, current, random);
                  case FOREIGN -> findSubstitute(path, content, otherNode, random);
                  case PARTLY_OLD -> {
                    byte[] mixed =
                        Arrays.copyOf(
                            findSubstitute(path, content, earlier, random), content.length);
                    System.arraycopy(
                        content,
                        0,
                        mixed,
                        0,
                        offset < SECTOR_BYTES ? offset : offset - offset % SECTOR_BYTES);
                    yield mixed;
                  }
                  case FLIPPED -> {
                    if (content.length > 0) {
                      content[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                    }
                    yield content;
                  }
                  case TRUNCATED -> Arrays.copyOf(content, offset);
                  case MISSING, UNREADABLE -> content;
                }));
  }

  /** Returns a random offset before the zero padding of {@code content}, or 0. */
  public static int drawOffset(byte[] content, RandomGenerator random) {
    int length = content.length;
    while (length > 1 && content[length - 1] == 0) {
      length--;
    }
    return length == 0 ? 0 : random.nextInt(length);
  }

  /** Prefers the file of the same name, which is the hardest to tell from the right one. */
  private static byte[] findSubstitute(
      String path, byte[] content, DiskImage image, RandomGenerator random) {
    List<String> paths =
        image.files().entrySet().stream()
            .filter(
                it ->
                    getKind(it.getKey()).equals(getKind(path))
                        && !Arrays.equals(it.getValue().array(), content))
            .map(Map.Entry::getKey)
            .toList();
    if (paths.isEmpty()) {
      return new byte[content.length];
    }
    String source = paths.contains(path) ? path : paths.get(random.nextInt(paths.size()));
    return Objects.requireNonNull(image.files().get(source)).array();
  }
}
