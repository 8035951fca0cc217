package io.nereid.testkit.bench;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Measures the servers' use of resources, from its construction on. */
interface ServerMonitor {
  /** Is called once a second. */
  default void sampleProcesses() {}

  /** Returns the resident MiB of each role's largest process, by {@link ServerUsage#formatRole}. */
  CompletableFuture<Map<String, Long>> sampleMemory();

  /** Ends the measurement. */
  ServerUsage stop() throws IOException;
}
