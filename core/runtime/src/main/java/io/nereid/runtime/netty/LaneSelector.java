package io.nereid.runtime.netty;

import io.nereid.runtime.Cancellable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Lets several networks share a peer port. A connection of a lane starts with that lane's marker,
 * and moves to its event loop; any other starts with TLS. Owned by the listener's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class LaneSelector {
  // No TLS record has these content types.
  static final byte RELEASE_MARKER = 1;
  static final byte GATEWAY_MARKER = 2;

  /** {@code onConnection} adds its handlers to a connection, on {@code loop}. */
  record Lane(NettyEventLoop loop, Consumer<Channel> onConnection) {}

  private static final Duration FIRST_BYTE_TIMEOUT = Duration.ofSeconds(10);

  private final NettyEventLoop loop;
  private final Consumer<Channel> onMainConnection;
  private final Map<Byte, Lane> lanesByMarker;
  private final int maxSilentConnections;
  private final LinkedHashSet<Channel> silentConnections = new LinkedHashSet<>();

  LaneSelector(
      NettyEventLoop loop,
      Consumer<Channel> onMainConnection,
      Map<Byte, Lane> lanesByMarker,
      int maxSilentConnections) {
    this.loop = loop;
    this.onMainConnection = onMainConnection;
    this.lanesByMarker = lanesByMarker;
    this.maxSilentConnections = maxSilentConnections;
  }

  /** Marks a dialled connection as one of a lane. The TLS handshake's first flush sends it. */
  static void writeMarker(Channel channel, byte marker) {
    channel.write(Unpooled.wrappedBuffer(new byte[] {marker}));
  }

  void accept(Channel channel) {
    // Evicting the oldest keeps idle sockets from locking real peers out.
    if (silentConnections.size() == maxSilentConnections) {
      silentConnections.removeFirst().close();
    }
    silentConnections.add(channel);
    channel.pipeline().addLast(new FirstByteReader(channel));
  }

  /** Its removal passes the bytes that it has buffered to the handlers after it. */
  private final class FirstByteReader extends ByteToMessageDecoder {
    private final Channel channel;
    private final Cancellable timeout;
    private boolean isSelected;

    FirstByteReader(Channel channel) {
      this.channel = channel;
      this.timeout = loop.schedule(FIRST_BYTE_TIMEOUT, channel::close);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
      if (isSelected) {
        return;
      }
      stopWaiting();
      Lane lane = lanesByMarker.get(input.getByte(input.readerIndex()));
      if (lane != null) {
        input.skipBytes(1);
        moveToLane(lane);
      } else {
        handOver(loop, onMainConnection);
      }
    }

    private void moveToLane(Lane lane) {
      channel.config().setAutoRead(false);
      channel
          .deregister()
          .addListener(
              _ ->
                  lane.loop
                      .getExecutor()
                      .register(channel)
                      .addListener(
                          registration -> {
                            if (registration.isSuccess() && channel.isActive()) {
                              handOver(lane.loop, lane.onConnection);
                              channel.config().setAutoRead(true);
                            }
                          }));
    }

    private void handOver(NettyEventLoop owner, Consumer<Channel> onConnection) {
      owner.runGuarded(() -> onConnection.accept(channel));
      channel.pipeline().remove(this);
    }

    private void stopWaiting() {
      if (!isSelected) {
        isSelected = true;
        timeout.cancel();
        silentConnections.remove(channel);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
      stopWaiting();
      super.channelInactive(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      loop.reportIfFatal(cause);
      channel.close();
    }
  }
}
