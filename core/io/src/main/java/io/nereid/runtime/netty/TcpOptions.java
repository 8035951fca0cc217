package io.nereid.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Linux's options that save packets on a short connection, where they cost more than its bytes
 * (journal/gateways.md). Elsewhere they do nothing.
 */
final class TcpOptions {
  private static final int IPPROTO_TCP = 6;
  private static final int ETHERNET_SEGMENT_BYTES = 1_460;
  private static final ChannelOption<Integer> TCP_MAXSEG =
      new IntegerUnixChannelOption("nereid.TCP_MAXSEG", IPPROTO_TCP, 2);
  private static final ChannelOption<Integer> TCP_CORK =
      new IntegerUnixChannelOption("nereid.TCP_CORK", IPPROTO_TCP, 3);
  private static final ChannelOption<Integer> TCP_QUICKACK =
      new IntegerUnixChannelOption("nereid.TCP_QUICKACK", IPPROTO_TCP, 12);

  private static final int SOL_SOCKET = 1;
  private static final ChannelOption<Integer> SO_KEEPALIVE =
      new IntegerUnixChannelOption("nereid.SO_KEEPALIVE", SOL_SOCKET, 9);
  private static final int STATE_TCP_CLOSE = 7;

  private static final ThreadLocal<ByteBuffer> DISCARDED_INPUT =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(4 << 10));

  private TcpOptions() {}

  /** Enables TCP's keep-alive for the connections of {@code listener}, with no call for each. */
  static void probeIdlePeers(Channel listener) {
    setOption(listener, SO_KEEPALIVE, 1);
  }

  /** Returns true if the peer has reset {@code channel}, without a read. */
  static boolean isReset(Channel channel) {
    try {
      return channel instanceof EpollSocketChannel socket
          && socket.tcpInfo().state() == STATE_TCP_CLOSE;
    } catch (ChannelException unsupported) {
      return false;
    }
  }

  /**
   * Lets the next data carry the acknowledgements, until one of them is delayed for 40 ms. The
   * connections of a bound listener inherit it.
   */
  static void delayAcknowledgements(Channel channel) {
    setOption(channel, TCP_QUICKACK, 0);
  }

  /**
   * Makes a close send one reset, instead of exchanging two FINs and an acknowledgement. It
   * discards unsent data.
   */
  static void resetOnClose(Channel channel) {
    setOption(channel, ChannelOption.SO_LINGER, 0);
  }

  /** Reads a ClientHello away, since a close with unread input sends a reset instead of a FIN. */
  static void discardInput(Channel channel) {
    if (channel instanceof EpollSocketChannel socket) {
      ByteBuffer buffer = DISCARDED_INPUT.get();
      try {
        socket.fd().read(buffer, 0, buffer.capacity());
      } catch (IOException reset) {
        // The client has left already.
      }
    }
  }

  /** Holds back further writes, so that they share a packet with the FIN of a close. */
  static void cork(Channel channel) {
    setOption(channel, TCP_CORK, 1);
  }

  /** Returns the payload of a full packet, or Ethernet's where the system does not tell. */
  static int getSegmentBytes(Channel channel) {
    try {
      Integer size = channel.isOpen() ? channel.config().getOption(TCP_MAXSEG) : null;
      return size == null ? ETHERNET_SEGMENT_BYTES : size;
    } catch (ChannelException unsupported) {
      return ETHERNET_SEGMENT_BYTES;
    }
  }

  private static void setOption(Channel channel, ChannelOption<Integer> option, int value) {
    if (Epoll.isAvailable() && channel.isOpen()) {
      try {
        channel.config().setOption(option, value);
      } catch (ChannelException unsupported) {
        // A sandbox's network stack may lack the option, which then costs only packets.
      }
    }
  }
}
