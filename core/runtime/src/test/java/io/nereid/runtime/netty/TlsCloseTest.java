package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.NettyFixture.AUTHORITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.runtime.net.NodeId;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A server that closes a TLS connection while its socket is full. */
class TlsCloseTest {
  private final EmbeddedChannel client = new EmbeddedChannel();
  private final EmbeddedChannel server = new EmbeddedChannel();
  private boolean isSocketFull;

  @BeforeEach
  void closeWithAFullSocket() throws SSLException {
    ServerTls tls = ServerTls.ofNode(NettyFixture.issue(AUTHORITY, NodeId.LEDGER, "127.0.0.1"));
    server
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {
                if (!isSocketFull) {
                  context.flush();
                }
              }
            },
            tls.createHandler(server.alloc(), work -> work.get().run(), () -> {}));
    SslHandler handler =
        SslContextBuilder.forClient()
            .trustManager(AUTHORITY.getCertificate())
            .endpointIdentificationAlgorithm(null)
            .build()
            .newHandler(client.alloc());
    client.pipeline().addLast(handler);
    for (int round = 0; round < 3; round++) {
      transfer(client, server);
      transfer(server, client);
    }
    assertThat(handler.handshakeFuture().isSuccess()).isTrue();
    isSocketFull = true;
    var _ = server.pipeline().close();
  }

  @AfterEach
  void releaseChannels() {
    client.finishAndReleaseAll();
    server.finishAndReleaseAll();
  }

  @Test
  void sendsTheAlertOnceTheSocketDrains() {
    isSocketFull = false;
    server.flush();
    transfer(server, client);

    assertThat(client.pipeline().get(SslHandler.class).sslCloseFuture().isSuccess()).isTrue();
    assertThat(server.isOpen()).isFalse();
  }

  @Test
  void closesAfterATimeoutIfTheSocketStaysFull() {
    server.advanceTimeBy(10, TimeUnit.SECONDS);
    server.runPendingTasks();

    assertThat(server.isOpen()).isFalse();
    assertThatThrownBy(server::checkException).isInstanceOf(ClosedChannelException.class);
  }

  private static void transfer(EmbeddedChannel source, EmbeddedChannel destination) {
    for (Object bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
      destination.writeInbound(bytes);
    }
  }
}
