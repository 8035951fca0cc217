package io.nereid.testkit.bench.merchants;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.netty.Descriptors;
import io.nereid.testkit.load.LoadEngine;
import io.nereid.testkit.load.OrderReference;
import io.nereid.testkit.load.ReferenceClock;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;

/** The listening merchants of one generator, in {@link MerchantProcess}es. Thread-safe. */
public final class Merchants implements AutoCloseable {
  private static final int MAX_STREAMS_PER_PROCESS = 50_000;

  /** Keeps a loop half busy on a slow machine. Idler loops cost more for each credit. */
  private static final int CREDITS_PER_SECOND_PER_LOOP = 1_500;

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(60);
  private static final List<String> JVM_OPTIONS =
      List.of(
          "--add-modules=jdk.incubator.vector",
          "--enable-native-access=ALL-UNNAMED",
          "-XX:+UseZGC",
          "-Xms1g",
          "-XX:SoftMaxHeapSize=1g",
          "-XX:+PerfDisableSharedMem",
          "-Xlog:disable",
          "-Dio.netty.machineId=00:00:00:00:00:01",
          "-Dio.netty.leakDetection.level=disabled");

  /** Is called on several threads. */
  public interface Listener {
    /** A merchant verified the payment {@code index}, {@code nanos} after its scheduled send. */
    void onVerified(long index, long nanos);

    void onViolation(String description);
  }

  private final ReferenceClock clock;
  private final Listener listener;
  private final List<Process> processes = new ArrayList<>();
  private final AtomicInteger connectedCount = new AtomicInteger();
  private final AtomicLong reconnectionCount = new AtomicLong();
  private int merchantCount;
  private volatile boolean closed;

  public Merchants(ReferenceClock clock, Listener listener) {
    this.clock = clock;
    this.listener = listener;
  }

  /**
   * Starts the merchants {@code accounts}, of which the busiest come first. The first of each
   * process has a loop to itself. Reads {@code engine}'s accounts, so it must be idle. {@code
   * creditRate} is the payments a second to all of them.
   */
  public void start(ClientConfig config, LoadEngine engine, int[] accounts, double creditRate)
      throws IOException {
    merchantCount = accounts.length;
    int processCount =
        Math.ceilDiv(
            accounts.length,
            Math.min(MAX_STREAMS_PER_PROCESS, Descriptors.ofProcess().getMaxHttpConnections()));
    int sharedLoopCount =
        1 + (int) (creditRate / CREDITS_PER_SECOND_PER_LOOP / Math.max(1, processCount));
    for (int index = 0; index < processCount; index++) {
      List<List<MerchantProcess.Merchant>> merchantsByLoop = new ArrayList<>();
      for (int loop = 0; loop <= sharedLoopCount; loop++) {
        merchantsByLoop.add(new ArrayList<>());
      }
      for (int i = index; i < accounts.length; i += processCount) {
        int loop = i == index ? 0 : 1 + i / processCount % sharedLoopCount;
        merchantsByLoop
            .get(loop)
            .add(
                new MerchantProcess.Merchant(
                    engine.getKeys().getZone(accounts[i]),
                    engine.getKeys().getSigningKey(accounts[i]).getSeed(),
                    engine.getAccounts().getCreditSequence(accounts[i]) + 1));
      }
      startProcess(new MerchantProcess.Assignment(config, merchantsByLoop));
    }
  }

  /** Returns once every stream is open, or throws if none has opened for a minute. */
  public void waitUntilConnected(IntConsumer progressListener) throws InterruptedException {
    long progressTime = System.nanoTime();
    for (int count = 0; count < merchantCount; ) {
      progressListener.accept(count);
      Thread.sleep(100);
      if (connectedCount.get() > count) {
        count = connectedCount.get();
        progressTime = System.nanoTime();
      } else if (System.nanoTime() - progressTime > CONNECT_TIMEOUT.toNanos()) {
        throw new IllegalArgumentException(
            "only %d of %d merchants could open a stream; add gateways or use fewer --merchants"
                .formatted(count, merchantCount));
      }
    }
    progressListener.accept(merchantCount);
  }

  /** Returns how many streams were opened again after a failure. */
  public long getReconnectionCount() {
    return reconnectionCount.get();
  }

  public Duration getCpuTime() {
    return processes.stream()
        .map(process -> process.info().totalCpuDuration().orElse(Duration.ZERO))
        .reduce(Duration.ZERO, Duration::plus);
  }

  @Override
  public void close() {
    closed = true;
    processes.forEach(Process::destroyForcibly);
  }

  private void startProcess(MerchantProcess.Assignment assignment) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), MerchantProcess.class.getName()));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    processes.add(process);
    byte[] json = Json.encode(assignment);
    // It stays open, so that the process ends when this one does.
    DataOutputStream input = new DataOutputStream(process.getOutputStream());
    input.writeInt(json.length);
    input.write(json);
    input.flush();
    Thread.ofPlatform().daemon().name("merchant-events").start(() -> readEvents(process));
  }

  private void readEvents(Process process) {
    try (DataInputStream events = new DataInputStream(process.getInputStream())) {
      while (true) {
        byte[] frame = new byte[events.readInt()];
        events.readFully(frame);
        handleEvent(Codec.of(MerchantProcess.Event.class).decode(frame));
      }
    } catch (IOException e) {
      if (!closed) {
        listener.onViolation("the merchants' process " + process.pid() + " ended: " + e);
      }
    }
  }

  private void handleEvent(MerchantProcess.Event event) {
    switch (event) {
      case MerchantProcess.Event.Connected _ -> connectedCount.incrementAndGet();
      case MerchantProcess.Event.Reconnected _ -> reconnectionCount.incrementAndGet();
      case MerchantProcess.Event.Verified(OrderReference order, long verifiedMicros) ->
          listener.onVerified(
              order.index(),
              (verifiedMicros + clock.getOffsetMicros() - order.sendMicros()) * 1_000);
      case MerchantProcess.Event.Violation(String description) -> listener.onViolation(description);
    }
  }
}
