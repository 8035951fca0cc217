package io.nereid.cli;

import io.nereid.client.WalletDirectory;
import io.nereid.client.merchant.QrCode;
import io.nereid.runtime.config.SecretFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file that a command writes. It appears only once it is complete, and replaces nothing but an
 * empty file or an earlier output of its kind, so that no option can destroy a key or a store.
 */
public record OutputFile(Path path) {
  private static final int RECOGNIZED_BYTES = 4_096;

  /** The kinds of output, with the start of their content. */
  public enum Kind {
    BALANCE_TABLE("account,balance\n.*"),
    BENCH_REPORT("\\{.*\"offered\".*"),
    CHAOS_REPORT("\\{.*\"scenario\".*"),
    DELEGATION("\\{\\s*\"terms\".*\"delegate\".*"),
    DEVICE_AUTHORIZATION("\\{\\s*\"version\"[^,]*,\\s*\"grant\".*"),
    MANDATE_OR_HOLD("\\{\\s*\"grants\".*"),
    PAYOUT_RECORD("line,recipient,amount,reference,status,.*"),
    PROOF("\\{\\s*\"version\"[^,]*,\\s*\"epoch\".*"),
    QR_CODE("\\x89PNG.*"),
    RECEIPT("\\{\\s*\"debit\".*"),
    RESULT_TABLE("row,outcome,latency_us\n.*"),
    STATEMENT("time,type,sequence,.*|\\{\\s*\"address\".*\"opening\".*\"rows\".*");

    private final String pattern;

    Kind(String pattern) {
      this.pattern = pattern;
    }

    private boolean matches(Path file, String start) throws IOException {
      return Pattern.compile(pattern, Pattern.DOTALL).matcher(start).matches()
          && (this != QR_CODE || QrCode.isInvoiceImage(file));
    }
  }

  /** Writes the content of a file. */
  public interface Content<T> {
    T writeTo(Writer out) throws IOException;
  }

  /** Checks the value {@code path} of {@code option}. Call it before the command has any effect. */
  public static OutputFile check(String option, Path path, Kind kind) throws IOException {
    Path directory = path.toAbsolutePath().resolveSibling("");
    if (!Files.isDirectory(directory)
        || !Files.isWritable(directory)
        || (Files.exists(path) && !Files.isRegularFile(path))) {
      throw new CommandException(
          option + " is " + path + ", expected a regular file in a writable directory");
    }
    if (isInWalletStore(directory.toRealPath())) {
      throw new CommandException(option + " is " + path + ", which is inside a wallet's store");
    }
    if (!Files.exists(path)) {
      return new OutputFile(path);
    }
    try (InputStream in = Files.newInputStream(path)) {
      String start = new String(in.readNBytes(RECOGNIZED_BYTES), StandardCharsets.ISO_8859_1);
      if (!start.isEmpty() && !kind.matches(path, start)) {
        throw new CommandException(
            "%s is %s, which holds something other than a %s; name another file, or delete it first"
                .formatted(option, path, kind.name().toLowerCase(Locale.ROOT).replace('_', ' ')));
      }
    }
    return new OutputFile(path.toRealPath());
  }

  /** Like {@link #check}, for an option that may be absent. */
  public static void checkIfGiven(String option, @Nullable Path path, Kind kind)
      throws IOException {
    if (path != null) {
      check(option, path, kind);
    }
  }

  public <T> T write(Content<T> content) throws IOException {
    Path directory = path.toAbsolutePath().resolveSibling("");
    // The separator keeps the files of the outputs "a" and "a1" apart.
    String prefix = "." + path.getFileName() + "-";
    SecretFiles.deleteTemporaryFiles(directory, prefix);
    Path partial = Files.createTempFile(directory, prefix, ".tmp");
    try {
      T result;
      try (Writer out = Files.newBufferedWriter(partial)) {
        result = content.writeTo(out);
      }
      try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
        channel.force(true);
      }

      Files.move(partial, path, StandardCopyOption.ATOMIC_MOVE);
      return result;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private static boolean isInWalletStore(Path directory) {
    Path parent = directory.getParent();
    return parent != null
        && ((new WalletDirectory(parent).exists()
                && String.valueOf(directory.getFileName())
                    .matches("store|received|invoices|(listen|challenger)-.*"))
            || isInWalletStore(parent));
  }
}
