package io.nereid.cluster;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Kills a set of processes when this JVM ends, even by SIGKILL and even if they are paused. A shell
 * holds the set, and acts when its pipe from this JVM closes.
 */
public final class OrphanReaper implements AutoCloseable {
  private static final String SCRIPT =
      "trap '' INT TERM HUP; pids=; while read -r line; do pids=$line; done; [ -z \"$pids\" ] || kill -KILL $pids";

  private final Set<Long> pids = new TreeSet<>();
  private final PrintStream pipe;

  public OrphanReaper() throws IOException {
    Process shell =
        new ProcessBuilder("sh", "-c", SCRIPT)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectErrorStream(true)
            .start();
    this.pipe = new PrintStream(shell.getOutputStream(), true, StandardCharsets.US_ASCII);
  }

  /** Tracks {@code process} until it exits, after which its pid may be reused. */
  public void track(Process process) {
    updatePids(() -> pids.add(process.pid()));
    var _ = process.onExit().thenRun(() -> updatePids(() -> pids.remove(process.pid())));
  }

  private synchronized void updatePids(Runnable change) {
    change.run();
    pipe.println(pids.stream().map(String::valueOf).collect(Collectors.joining(" ")));
  }

  @Override
  public synchronized void close() {
    pipe.close();
  }
}
