package io.nereid.testkit.bench.merchants;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChainFeed;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.crypto.Ed25519;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpClient;
import io.nereid.testkit.load.OrderReference;
import io.nereid.testkit.load.ReferenceClock;
import io.nereid.testkit.load.SharedLoop;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * A process in which merchants listen, each through the SDK on a connection of its own, since one
 * process has too few descriptors for all of them. It reads an {@link Assignment} from standard
 * input, writes {@link Event}s to standard output, and exits at the end of its input.
 */
public final class MerchantProcess {
  /** Spreads the handshakes, as the merchants of a running network would have. */
  private static final int MAX_CONNECTING_PER_LOOP = 32;

  /** For the first loop, whose one merchant must catch up much faster than it is paid. */
  private static final int WORKER_COUNT = 4;

  private static final Duration POLL_TIMEOUT = Duration.ofHours(1);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration FLUSH_PERIOD = Duration.ofMillis(100);

  /** One merchant, and the first credit that it has not seen. */
  record Merchant(int zone, Hash seed, long fromSequence) {}

  record Assignment(ClientConfig config, List<List<Merchant>> merchantsByLoop) {}

  sealed interface Event {
    /** A merchant's stream is open for the first time. */
    @Variant(1)
    record Connected() implements Event {}

    /** A merchant's stream is open again, after it failed. */
    @Variant(2)
    record Reconnected() implements Event {}

    /** A merchant verified a payment at {@code verifiedMicros}, on this machine's clock. */
    @Variant(3)
    record Verified(OrderReference order, long verifiedMicros) implements Event {}

    @Variant(4)
    record Violation(String description) implements Event {}
  }

  private final ClientConfig config;
  private final DataOutputStream output;
  private final EventLoop loop;
  private final Supplier<NettyHttpClient> clientFactory;
  private final Deque<Merchant> unconnected = new ArrayDeque<>();

  private MerchantProcess(
      ClientConfig config, DataOutputStream output, NettyEventLoop loop, boolean isShared) {
    this.config = config;
    this.output = output;
    SharedLoop shared = new SharedLoop(loop);
    this.loop = isShared ? shared : loop;
    this.clientFactory =
        NettyHttpClient.createIsolatedFactory(
            loop, config.caCertificate(), shared::executeInBackground);
  }

  public static void main(String[] arguments) throws IOException {
    DataInputStream input = new DataInputStream(System.in);
    Assignment assignment = Json.decode(input.readNBytes(input.readInt()), Assignment.class);
    DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)));
    for (int index = 0; index < assignment.merchantsByLoop.size(); index++) {
      NettyEventLoop loop =
          NettyEventLoop.start("merchants-" + index, WORKER_COUNT, MerchantProcess::halt);
      MerchantProcess listener = new MerchantProcess(assignment.config, output, loop, index > 0);
      listener.unconnected.addAll(assignment.merchantsByLoop.get(index));
      loop.execute(listener::start);
    }
    Ed25519.startBatchWarmUp();
    input.transferTo(OutputStream.nullOutputStream());
    Runtime.getRuntime().halt(0);
  }

  private static void halt(Throwable failure) {
    LoggerFactory.getLogger(MerchantProcess.class).error("A merchant's loop failed", failure);
    Runtime.getRuntime().halt(1);
  }

  private void start() {
    loop.scheduleRepeating(FLUSH_PERIOD, this::flushEvents);
    for (int i = 0; i < MAX_CONNECTING_PER_LOOP; i++) {
      connectNext();
    }
  }

  private void connectNext() {
    Merchant merchant = unconnected.poll();
    if (merchant != null) {
      HttpClient http = new StreamObserver(clientFactory.get(), this::onStreamOpened);
      NetworkClient network = new NetworkClient(loop, http, config.genesis(), config.topology());
      ReadCredentials owner = ReadCredentials.ofOwner(merchant.zone, new SigningKey(merchant.seed));
      pollCredits(network.createReader(owner).openFeed(Chain.CREDITS, merchant.fromSequence));
    }
  }

  private void onStreamOpened(boolean isFirst) {
    sendEvent(isFirst ? new Event.Connected() : new Event.Reconnected());
    if (isFirst) {
      connectNext();
    }
  }

  private void pollCredits(ChainFeed<CreditRecord> feed) {
    Futures.observe(
        loop,
        feed.poll(POLL_TIMEOUT),
        credits -> {
          long now = ReferenceClock.readLocalMicros();
          for (CreditRecord credit : credits) {
            OrderReference order = OrderReference.parse(Chain.CREDITS.getReference(credit));
            if (order != null) {
              sendEvent(new Event.Verified(order, now));
            }
          }
          pollCredits(feed);
        },
        failure -> {
          if (!(failure instanceof ApiException)) {
            sendEvent(new Event.Violation("a merchant's stream failed: " + failure));
          }
          loop.schedule(RETRY_DELAY, () -> pollCredits(feed));
        });
  }

  private void sendEvent(Event event) {
    try {
      output.write(Encoder.collectBytes(out -> out.writeFramed(Codec.of(Event.class), event)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void flushEvents() {
    try {
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
