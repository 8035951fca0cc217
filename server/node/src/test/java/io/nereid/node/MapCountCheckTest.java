package io.nereid.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapCountCheckTest {
  @Test
  void defaultLimitHoldsSixteenZonesButNotFortyEight(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("max_map_count");
    assertThat(MapCountCheck.findShortage(file, 126_464L << 20)).isEmpty();

    Files.writeString(file, "65530\n");

    assertThat(MapCountCheck.findShortage(file, 42_496L << 20)).isEmpty();
    assertThat(MapCountCheck.findShortage(file, 126_464L << 20))
        .contains("vm.max_map_count is 65530, but a full heap of 126464 MiB may need 75878");
  }
}
