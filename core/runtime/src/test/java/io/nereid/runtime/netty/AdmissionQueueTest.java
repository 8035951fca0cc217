package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.NettyFixture.takeNext;
import static io.nereid.runtime.netty.NettyFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.nereid.runtime.http.EdgeLoad;
import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class AdmissionQueueTest implements AdmissionQueue.Server {
  @AutoClose private final NettyFixture fixture = new NettyFixture();
  private final NettyEventLoop loop = fixture.startLoop();
  private final AdmissionQueue queue = new AdmissionQueue(loop, loop::executeAfterIteration, this);
  private final Channel listener =
      queue.listen(loop, NettyFixture.ANY_PORT, 1_024, new AcceptLimit());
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

    connectTogether(3 * EdgeLimits.MIN_WAITING_COUNT);

    assertThatThrownBy(clients.get(1).getInputStream()::read).isInstanceOf(SocketException.class);
    isBacklogged = false;
    waitUntil(() -> admittedPorts.contains(clients.getLast().getLocalPort()));
    waitUntil(() -> admittedPorts.size() + loop.call(queue::countResets) == clients.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesTheExcessOfALastingLoadInOrderUnlessThePeersAreFull(boolean arePeersFull)
      throws Exception {
    assumeTrue(Epoll.isAvailable());
    LoadShedder shedder = new LoadShedder();
    for (int window = 0; window < 20; window++) {
      IntStream.range(0, 100).forEach(_ -> shedder.recordArrival());
      shedder.endWindow(EdgeLimits.LOAD_WINDOW.toNanos(), 0);
    }
    shedder.setPeerLoad(new EdgeLoad(1_000, arePeersFull), 0);
    queue.setShedder(shedder);

    connectTogether(800);

    waitUntil(() -> loop.call(() -> countRefusals() + admittedPorts.size()) == 800);
    assertThat(admittedPorts).hasSizeLessThan(64);
    assertThat(loop.call(arePeersFull ? queue::countDeflected : queue::countResets)).isZero();
    InputStream refused = clients.get(1).getInputStream();
    if (arePeersFull) {
      assertThatThrownBy(refused::read).isInstanceOf(SocketException.class);
    } else {
      assertThat(refused.read()).isEqualTo(-1);
    }
  }

  @Test
  void keepsABurstWaiting() throws Exception {
    queue.setShedder(new LoadShedder());
    connectTogether(200);

    waitUntil(() -> admittedPorts.size() >= 20);
    isBacklogged = false;

    waitUntil(() -> admittedPorts.size() == 200);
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
  void closesTheWaitingConnectionsWhenTheListenerCloses() throws Exception {
    connectTogether(200);
    waitUntil(() -> admittedPorts.size() >= 5);

    listener.close().sync();

    assertThat(clients.get(1).getInputStream().read()).isEqualTo(-1);
  }

  @Override
  public int countAdmissible() {
    return isBacklogged ? 0 : AcceptLimit.MAX_ACCEPTS_PER_ITERATION;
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
              clients.getLast().getOutputStream().write(new byte[300]); // Like a ClientHello.
            }

          } catch (IOException e) {
            throw new AssertionError(e);
          }
        });
  }

  private long countRefusals() {
    return queue.countResets() + queue.countDeflected();
  }

  private int findClientIndex(int port) {
    return clients.stream().map(Socket::getLocalPort).toList().indexOf(port);
  }
}
