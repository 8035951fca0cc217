package io.nereid.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SocketsTest {
  private static final int CLIENT_COUNT = AcceptLimit.MAX_ACCEPTS_PER_ITERATION + 10;

  @Test
  void acceptsABoundedBatchOfWaitingConnectionsInOneIteration() throws Exception {
    assertThat(measureFirstBatch()).isEqualTo(AcceptLimit.MAX_ACCEPTS_PER_ITERATION);
  }

  @Test
  void runsTasksBetweenTheClosesOfManyConnections() throws Exception {
    assumeTrue(Epoll.isAvailable());
    List<Socket> clients = new ArrayList<>();
    AtomicInteger acceptedCount = new AtomicInteger();
    AtomicInteger closedCount = new AtomicInteger();
    CompletableFuture<Integer> firstBatchSize = new CompletableFuture<>();
    try (LoopFixture fixture = new LoopFixture()) {
      NettyEventLoop loop = fixture.loop;
      ChannelFutureListener onClosed =
          _ -> {
            closedCount.incrementAndGet();
            loop.execute(() -> firstBatchSize.complete(closedCount.get()));
          };
      SocketAddress address =
          Sockets.listen(
                  loop,
                  LoopFixture.ANY_PORT,
                  channel -> {
                    var _ = channel.closeFuture().addListener(onClosed);
                    acceptedCount.incrementAndGet();
                  })
              .localAddress();
      while (clients.size() < 1_000) {
        clients.add(openSocket(address));
      }
      LoopFixture.waitUntil(() -> acceptedCount.get() == clients.size());

      loop.runAndWait(() -> clients.forEach(SocketsTest::closeSocket));

      LoopFixture.waitUntil(() -> closedCount.get() == clients.size());
      assertThat(firstBatchSize.join()).isLessThanOrEqualTo(512);
    }
  }

  private static void closeSocket(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the number of connections in the first iteration, once all are accepted. */
  private static int measureFirstBatch() throws Exception {
    List<Socket> clients = new ArrayList<>();
    CompletableFuture<Integer> firstBatchSize = new CompletableFuture<>();
    AtomicInteger acceptedCount = new AtomicInteger();
    try (LoopFixture fixture = new LoopFixture()) {
      NettyEventLoop loop = fixture.loop;
      SocketAddress address =
          Sockets.listen(
                  loop,
                  LoopFixture.ANY_PORT,
                  _ -> {
                    acceptedCount.incrementAndGet();
                    loop.execute(() -> firstBatchSize.complete(acceptedCount.get()));
                  })
              .localAddress();
      // The loop accepts nothing while it runs this task.
      loop.runAndWait(
          () -> {
            while (clients.size() < CLIENT_COUNT) {
              clients.add(openSocket(address));
            }
          });

      LoopFixture.waitUntil(() -> acceptedCount.get() == CLIENT_COUNT);
      return firstBatchSize.join();
    } finally {
      for (Socket client : clients) {
        client.close();
      }
    }
  }

  private static Socket openSocket(SocketAddress address) {
    try {
      Socket socket = new Socket();
      socket.connect(address);
      return socket;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
