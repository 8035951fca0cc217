package io.nereid.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SocketsTest {
  @Test
  void acceptsABoundedBatchOfWaitingConnectionsInOneIteration() throws IOException {
    List<Socket> clients = new ArrayList<>();
    CompletableFuture<Integer> firstBatchSize = new CompletableFuture<>();
    int[] acceptedCount = {0};
    try (NettyEventLoop loop =
        NettyEventLoop.start("test", 1, firstBatchSize::completeExceptionally)) {
      SocketAddress address =
          Sockets.listen(
                  loop,
                  new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                  _ -> {
                    acceptedCount[0]++;
                    loop.execute(() -> firstBatchSize.complete(acceptedCount[0]));
                  })
              .localAddress();

      // The loop accepts nothing while it runs this task.
      loop.runAndWait(
          () -> {
            while (clients.size() < AcceptLimit.MAX_ACCEPTS_PER_ITERATION + 10) {
              clients.add(openSocket(address));
            }
          });

      assertThat(firstBatchSize.join()).isEqualTo(AcceptLimit.MAX_ACCEPTS_PER_ITERATION);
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
