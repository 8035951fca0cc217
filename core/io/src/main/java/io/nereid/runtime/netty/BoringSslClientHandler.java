package io.nereid.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.internal.tcnative.SSL;
import io.netty.util.concurrent.Promise;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/** The client's end of a TLS connection. It sends the ClientHello as it joins the pipeline. */
final class BoringSslClientHandler extends BoringSslHandler {
  private final BoringSslClientContext tlsContext;
  private final BoringSslClientContext.Peer peer;
  private final Promise<?> handshake;

  /** Must be called on the connection's event loop. */
  BoringSslClientHandler(
      BoringSslClientContext tlsContext, BoringSslClientContext.Peer peer, Promise<?> handshake) {
    this.tlsContext = tlsContext;
    this.peer = peer;
    this.handshake = handshake;
  }

  @Override
  long createConnection() {
    return tlsContext.createConnection(peer);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    super.handlerAdded(context);
    readInput(context, Unpooled.EMPTY_BUFFER);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (!handshake.isDone()) {
      handshake.tryFailure(new ClosedChannelException());
    }
    context.fireChannelInactive();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    handshake.tryFailure(cause);
    context.fireExceptionCaught(cause);
  }

  @Override
  void readInput(ChannelHandlerContext context, ByteBuf ciphertext) {
    peer.activate();
    forward(context, decrypt(ssl, bio, scratch, ciphertext));
  }

  @Override
  @SuppressWarnings("NullAway") // The promise has no value.
  void onEstablished() {
    handshake.trySuccess(null);
  }

  @Override
  void onError(ChannelHandlerContext context, int errorNumber) {
    CertificateException rejection = peer.getRejection();
    String reason =
        rejection == null
            ? SSL.getErrorString(errorNumber)
            : String.valueOf(rejection.getMessage());
    SSLException failure =
        handshake.isDone() ? new SSLException(reason) : new SSLHandshakeException(reason);
    failure.initCause(rejection);
    exceptionCaught(context, failure);
  }
}
