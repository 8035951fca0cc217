package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.NettyFixture.takeNext;
import static io.nereid.runtime.netty.NettyFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AdmissionQueueTest implements AdmissionQueue.Server {
  @AutoClose private final NettyFixture fixture = new NettyFixture();
  private final NettyEventLoop loop = fixture.startLoop();
  private final AdmissionQueue queue = new AdmissionQueue(loop, this);
  private final Channel listener = queue.listen(NettyFixture.ANY_PORT, 1_024);
  private final BlockingQueue<Integer> admittedPorts = new LinkedBlockingQueue<>();
  private final List<Socket> clients = new ArrayList<>();

  private volatile boolean isBacklogged = true;
  private volatile int freeConnectionCount = Integer.MAX_VALUE;

  @AfterEach
  void closeClients() throws IOException {
    for (Socket client : clients) {
      client.close();
    }
  }

  @Test
  void aBackloggedServerGetsTheNewestConnectionsOneByOneAndThenAll() throws Exception {
    connectTogether(200);

    // A round can precede the last accepts, which take four iterations.
    List<Integer> indexes = new ArrayList<>();
    while (indexes.size() < 10) {
      indexes.add(findClientIndex(takeNext(admittedPorts)));
    }
    assertThat(indexes.subList(5, 10))
        .isSortedAccordingTo((a, b) -> b - a)
        .allMatch(it -> it > 180);
    assertThat(loop.call(queue::countWaiting)).isPositive();

    isBacklogged = false;
    waitUntil(() -> admittedPorts.size() == 190);
    assertThat(loop.call(queue::countResets)).isZero();
  }

  @Test
  void resetsTheOldestConnectionsThatTheDescriptorsCannotHold() throws Exception {
    freeConnectionCount = 0;

    connectTogether(3 * AdmissionQueue.MIN_WAITING_COUNT);

    assertThatThrownBy(clients.get(1).getInputStream()::read).isInstanceOf(SocketException.class);
    isBacklogged = false;
    waitUntil(() -> admittedPorts.contains(clients.getLast().getLocalPort()));
    waitUntil(() -> admittedPorts.size() + loop.call(queue::countResets) == clients.size());
  }

  @Test
  void whileSheddingKeepsAShortQueue() throws Exception {
    loop.runAndWait(() -> queue.setShedding(true));
    connectTogether(800);

    waitUntil(
        () ->
            loop.call(() -> queue.countResets() + queue.countWaiting() + admittedPorts.size())
                == 800);

    assertThat(loop.call(queue::countWaiting))
        .isLessThanOrEqualTo(AdmissionQueue.MIN_WAITING_COUNT);
  }

  @Test
  void doesNotAdmitAConnectionThatItsClientHasReset() throws Exception {
    assumeTrue(Epoll.isAvailable());
    connectTogether(200);
    List<Integer> resetPorts = new ArrayList<>();
    for (Socket client : clients.subList(1, 10)) {
      resetPorts.add(client.getLocalPort());
      client.setSoLinger(true, 0);
      client.close();
    }
    waitUntil(() -> admittedPorts.size() >= 10);

    isBacklogged = false;

    waitUntil(() -> loop.call(queue::countWaiting) == 0);
    assertThat(admittedPorts).hasSize(191).doesNotContainAnyElementsOf(resetPorts);
  }

  @Test
  void resetsTheWaitingConnectionsWhenTheListenerCloses() throws Exception {
    connectTogether(200);
    waitUntil(() -> admittedPorts.size() >= 5);

    listener.close().sync();

    assertThatThrownBy(clients.get(1).getInputStream()::read).isInstanceOf(SocketException.class);
  }

  @Override
  public boolean isBacklogged() {
    return isBacklogged;
  }

  @Override
  public int countFreeConnections() {
    return freeConnectionCount;
  }

  @Override
  public void admit(Channel channel) {
    admittedPorts.add(((InetSocketAddress) channel.remoteAddress()).getPort());
    Sockets.register(loop, channel, _ -> {});
  }

  /** The loop accepts nothing while it runs this task. */
  private void connectTogether(int count) {
    loop.runAndWait(
        () -> {
          try {
            while (clients.size() < count) {
              clients.add(new Socket());
              clients.getLast().connect(listener.localAddress());
            }

          } catch (IOException e) {
            throw new AssertionError(e);
          }
        });
  }

  private int findClientIndex(int port) {
    return clients.stream().map(Socket::getLocalPort).toList().indexOf(port);
  }
}
