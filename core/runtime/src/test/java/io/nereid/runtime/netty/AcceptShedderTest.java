package io.nereid.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class AcceptShedderTest {
  private final AtomicLong time = new AtomicLong();
  private final AcceptShedder shedder = new AcceptShedder(time::get);

  @Test
  void shedsOnlyAfterALongWaitAndUntilTheBacklogIsEmpty() {
    shedder.recordPause();
    time.addAndGet(AcceptShedder.MAX_WAIT.toNanos() - 1);
    shedder.recordPause();
    assertThat(shedder.isShedding()).isFalse();

    time.incrementAndGet();
    assertThat(shedder.isShedding()).isTrue();

    shedder.recordEmptyBacklog();
    assertThat(shedder.isShedding()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"20, true", "2, false"})
  void suspendsItselfUnlessTheResetsAreFewBesideTheAdmissions(
      int admissionsPerReset, boolean isShedding) {
    shedder.recordPause();
    time.addAndGet(AcceptShedder.MAX_WAIT.toNanos());

    for (int count = 0; count < 10 * AcceptShedder.MAX_BURST && shedder.isShedding(); count++) {
      IntStream.range(0, admissionsPerReset).forEach(_ -> shedder.recordAdmission());
      shedder.recordReset();
    }

    assertThat(shedder.isShedding()).isEqualTo(isShedding);
    time.addAndGet(AcceptShedder.SUSPENSION.toNanos());
    assertThat(shedder.isShedding()).isTrue();
  }

  @Test
  void aListenerThatStaysBackloggedResetsItsWaitingConnections() throws Exception {
    try (NettyFixture fixture = new NettyFixture()) {
      NettyEventLoop loop = fixture.startLoop();
      Acceptor.Target target =
          new Acceptor.Target(
              loop, _ -> time.addAndGet(AcceptShedder.MAX_WAIT.toNanos() / 2), () -> true);
      SocketAddress address =
          Sockets.listen(loop, NettyFixture.ANY_PORT, 16, new Acceptor(() -> target, shedder))
              .localAddress();
      CompletableFuture<Boolean> release = new CompletableFuture<>();
      loop.execute(release::join);
      List<Socket> clients = new ArrayList<>();
      while (clients.size() < 10) {
        clients.add(new Socket());
        clients.getLast().connect(address);
      }

      release.complete(true);

      assertThatThrownBy(clients.getLast().getInputStream()::read)
          .isInstanceOf(SocketException.class);
      assertThat(loop.call(shedder::countResets)).isBetween(5L, 9L);
      for (Socket client : clients) {
        client.close();
      }
    }
  }
}
