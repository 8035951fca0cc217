package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.config.SecretFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command's output may go to a directory that its user can write, but not list. */
class WriteOnlyDirectoryTest {
  @TempDir private Path directory;

  /** Runs in a process for which the directory's mode counts. */
  static final class Writer {
    private Writer() {}

    public static void main(String[] arguments) throws IOException {
      Path output = Path.of(arguments[0]);
      assertThat(Files.isReadable(output)).isFalse();
      OutputFile.check("-o", output.resolve("statement"), OutputFile.Kind.STATEMENT)
          .write(out -> out.append("rows"));
      SecretFiles.write(output.resolve("key"), "seed".getBytes(StandardCharsets.UTF_8));
    }
  }

  @Test
  void writesOutputsAndSecrets() throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("setpriv", "--bounding-set=-all", "--inh-caps=-all"));
    }
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Writer.class.getName(),
            directory.toString()));
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("-wx------"));
    Process writer = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(writer.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    int exitCode = writer.waitFor();
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));

    assertThat(exitCode).as(output).isZero();
    assertThat(directory.resolve("statement")).hasContent("rows");
    assertThat(directory.resolve("key")).hasContent("seed");
  }
}
