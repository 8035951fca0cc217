package io.nereid.testkit.bench;

import java.io.IOException;

/** Measures the servers' use of resources, from its construction on. */
interface ServerMonitor {
  /** Is called once a second. */
  default void sampleProcesses() {}

  /** Ends the measurement. */
  ServerUsage stop() throws IOException;
}
