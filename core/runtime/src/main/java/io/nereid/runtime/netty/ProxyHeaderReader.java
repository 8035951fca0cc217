package io.nereid.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.ProtocolDetectionState;
import io.netty.handler.codec.haproxy.HAProxyMessage;
import io.netty.handler.codec.haproxy.HAProxyMessageDecoder;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes the client's address from a PROXY protocol header, of version 1 or 2, if a connection
 * starts with one. A load balancer's own health check may have none.
 */
final class ProxyHeaderReader extends ByteToMessageDecoder {
  private static final AttributeKey<InetAddress> CLIENT_ADDRESS =
      AttributeKey.valueOf("nereid.clientAddress");

  /** Returns the address in the header of {@code socket}, or else its peer's. */
  static @Nullable InetAddress findClientAddress(Channel socket) {
    if (socket.hasAttr(CLIENT_ADDRESS)) {
      return socket.attr(CLIENT_ADDRESS).get();
    }
    return socket.remoteAddress() instanceof InetSocketAddress peer ? peer.getAddress() : null;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    ProtocolDetectionState state = HAProxyMessageDecoder.detectProtocol(input).state();
    if (state == ProtocolDetectionState.DETECTED) {
      context.pipeline().addAfter(context.name(), null, new AddressRecorder());
      context.pipeline().replace(this, null, new HAProxyMessageDecoder());
    } else if (state == ProtocolDetectionState.INVALID) {
      context.pipeline().remove(this);
    }
  }

  private static final class AddressRecorder extends SimpleChannelInboundHandler<HAProxyMessage> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, HAProxyMessage header) {
      String source = header.sourceAddress();
      InetAddress address =
          source == null ? null : NetUtil.createInetAddressFromIpAddressString(source);
      if (address != null) {
        context.channel().attr(CLIENT_ADDRESS).set(address);
      }
    }
  }
}
