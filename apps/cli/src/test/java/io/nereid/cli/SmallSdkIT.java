package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The packaged Java SDK, with only the dependencies that Maven gives to an application. */
@Timeout(600)
class SmallSdkIT {
  private static final Path SDK_OUTPUT_DIRECTORY =
      Path.of("../../sdk/java/target").toAbsolutePath();

  @Test
  void takesUnder10MegabytesWithNoServerModuleOrNativeLibrary() throws IOException {
    List<File> jars = listJars().stream().map(File::new).toList();
    assertThat(jars.stream().mapToLong(File::length).sum()).isLessThan(10_000_000);
    assertThat(jars.stream().map(File::getName).filter(name -> name.startsWith("nereid-")))
        .map(name -> name.split("-")[1])
        .containsExactlyInAnyOrder("client", "io", "protocol", "crypto");
    for (File file : jars) {
      try (JarFile jar = new JarFile(file)) {
        assertThat(jar.stream().map(JarEntry::getName))
            .noneMatch(name -> name.matches(".*[.](so|dll|dylib|jnilib)"));
      }
    }
  }

  @Test
  void paysFromJava17OverTls(@TempDir Path directory) throws Exception {
    ClusterOptions options =
        ClusterOptions.ofZones(2)
            .withServers(3, List.of())
            .withGateways(1)
            .withTls(true)
            .withBlockInterval(Duration.ofMillis(200));
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), options)) {
      Path errors = directory.resolve("errors.txt");
      Process application =
          new ProcessBuilder(
                  findJava17().resolve("bin/java").toString(),
                  "-cp",
                  String.join(File.pathSeparator, listJars()),
                  Path.of("src/test/resources/PayInvoice.java").toAbsolutePath().toString(),
                  cluster.getManifestFile().toString(),
                  "cluster/operator/treasury.key")
              .directory(directory.toFile())
              .redirectError(errors.toFile())
              .start();
      try {
        assertThat(application.waitFor()).as(Files.readString(errors)).isZero();
        assertThat(application.inputReader().lines())
            .containsExactly("payment FINAL", "refund FINAL", "Java 17");
      } finally {
        application.destroyForcibly();
      }
    }
  }

  private static List<String> listJars() throws IOException {
    String dependencies = Files.readString(SDK_OUTPUT_DIRECTORY.resolve("dependencies.txt"));
    List<String> jars = new ArrayList<>(List.of(dependencies.split(File.pathSeparator)));
    try (DirectoryStream<Path> own = Files.newDirectoryStream(SDK_OUTPUT_DIRECTORY, "*.jar")) {
      own.forEach(jar -> jars.add(jar.toString()));
    }
    return jars;
  }

  private static Path findJava17() throws IOException {
    if (System.getenv("JAVA17_HOME") != null) {
      return Path.of(System.getenv("JAVA17_HOME"));
    }
    try (DirectoryStream<Path> homes = Files.newDirectoryStream(Path.of("/usr/lib/jvm"))) {
      for (Path home : homes) {
        Path release = home.resolve("release");
        if (Files.exists(release) && Files.readString(release).contains("JAVA_VERSION=\"17")) {
          return home;
        }
      }
    }
    throw new IllegalStateException("/usr/lib/jvm has no JDK 17; set JAVA17_HOME to one");
  }
}
