package io.nereid.runtime.netty;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.Future;
import java.util.concurrent.Executor;

/** The first handler of a connection, whose handshake messages it processes on an executor. */
final class HandshakeGate extends ChannelInboundHandlerAdapter {
  private final Future<?> handshake;
  private final Executor executor;
  private int deferredCount;

  /** {@code executor} must run its tasks in order, on the connection's loop. */
  HandshakeGate(Future<?> handshake, Executor executor) {
    this.handshake = handshake;
    this.executor = executor;
  }

  boolean hasDeferredInput() {
    return deferredCount > 0;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (handshake.isDone() && deferredCount == 0) {
      context.fireChannelRead(message);
      return;
    }
    deferredCount++;
    executor.execute(
        () -> {
          deferredCount--;
          context.fireChannelRead(message).fireChannelReadComplete();
        });
  }
}
