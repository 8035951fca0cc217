package io.nereid.runtime.logging;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.event.Level;

class JsonLoggerTest {
  @Test
  void writesOneLinePerEnabledEvent() {
    List<String> lines = new ArrayList<>();
    Logger logger = new JsonLogger("test", Level.INFO, lines::add);
    logger.debug("hidden");
    logger.warn("input {}", "a\n\"b\"", new IOException("cause"));

    assertThat(lines).singleElement().asString().doesNotContain("\n");
    var event = Json.MAPPER.readTree(lines.getFirst());
    assertThat(event.get("message").asString()).isEqualTo("input a\n\"b\"");
    assertThat(event.get("exception").asString()).contains("IOException: cause");
  }
}
