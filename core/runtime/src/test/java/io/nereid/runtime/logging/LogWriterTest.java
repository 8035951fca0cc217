package io.nereid.runtime.logging;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LogWriterTest {
  @Test
  @Timeout(60)
  void blockedSinkBlocksNoCallerAndDropsAreReported() {
    CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
    List<String> written = new CopyOnWriteArrayList<>();
    LogWriter writer = new LogWriter(line -> written.add(unblocked.thenApply(_ -> line).join()));
    writer.startThread();
    String line = "x".repeat(LogWriter.MAX_QUEUED_CHARS / 4);
    for (int count = 0; count < 10; count++) {
      writer.write(line);
    }
    writer.flush(Duration.ofMillis(10));
    assertThat(writer.findStall(Duration.ZERO)).contains("4 lines wait, and 6 were dropped");

    unblocked.complete(true);
    writer.flush(Duration.ofMinutes(1));
    assertThat(writer.findStall(Duration.ZERO)).isNull();
    assertThat(written).hasSize(5).last().asString().contains("Dropped 6 log lines");
  }
}
