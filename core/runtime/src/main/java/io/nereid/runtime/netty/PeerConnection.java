package io.nereid.runtime.netty;

import io.nereid.runtime.net.Network;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.math.BigInteger;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TLS connection to another node. A frame is a 32-bit length, then a {@link FrameHeader} and
 * the payload. A frame of length 0 is a heartbeat, sent only if received data has had no reply for
 * a while. Each end's first frame is a {@link Greeting}.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class PeerConnection extends ByteToMessageDecoder {
  /** The events of a connection. */
  interface Listener {
    void onHandshake(PeerConnection connection, X509Certificate certificate);

    void onGreeting(PeerConnection connection, Greeting greeting);

    void onMessage(PeerConnection connection, FrameHeader header, byte[] payload);

    void onClose(PeerConnection connection);
  }

  static final int MAX_QUEUED_BYTES = Network.MAX_QUEUED_BYTES;

  private static final int WRITE_BUFFER_BYTES = 16 << 10;

  /** A jumbo frame. Only loopback and virtual links have larger packets. */
  private static final int MAX_PROBE_BYTES = 9_000;

  private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);
  private static final long HEARTBEAT_DELAY_NANOS = Duration.ofMillis(400).toNanos();
  private static final long UNRESPONSIVE_AFTER_NANOS = Duration.ofMillis(1200).toNanos();

  private final NettyEventLoop loop;
  private final Channel channel;
  private final SslHandler tls;
  private final Listener listener;
  private @Nullable X509Certificate certificate;

  /** The other end's greeting, once it has arrived. */
  private @Nullable Greeting greeting;

  /** The frames of this loop iteration, which pass through the pipeline as one write. */
  private @Nullable ByteBuf unwrittenFrames;

  private boolean isRefused;
  private boolean closed;
  private boolean hasReceived;
  private boolean hasTlsError;
  private boolean owesReply;
  private long owesReplySince;
  private boolean awaitsReply;
  private long awaitsReplySince;
  private long lastDataTime;
  private boolean hasPartialFrame;
  private long partialFrameTime;

  PeerConnection(NettyEventLoop loop, Channel channel, SslHandler tls, Listener listener) {
    this.loop = loop;
    this.channel = channel;
    this.tls = tls;
    this.listener = listener;
    this.lastDataTime = loop.nanoTime();
  }

  void start() {
    channel
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_QUEUED_BYTES, MAX_QUEUED_BYTES));
    channel.pipeline().addLast(tls, this);
  }

  /** Returns false, and drops the message, if the queue is full. */
  boolean send(FrameHeader header, byte[] payload) {
    expectReply();
    if (!channel.isWritable()) {
      return false;
    }
    int length = FrameHeader.BYTES + payload.length;
    header.writeTo(reserveFrame(length)).writeBytes(payload);
    return true;
  }

  /** Sends a frame that fills a packet, which a route with too small an MTU may drop. */
  void sendProbe(FrameHeader header) {
    expectReply();
    if (channel.isWritable()) {
      int size = Math.min(TcpOptions.getSegmentBytes(channel), MAX_PROBE_BYTES);
      header.writeTo(reserveFrame(FrameHeader.BYTES + size)).writeZero(size);
    }
  }

  private void expectReply() {
    if (!awaitsReply) {
      awaitsReply = true;
      awaitsReplySince = loop.nanoTime();
    }
  }

  long getQueuedBytes() {
    return Math.max(0, MAX_QUEUED_BYTES - channel.bytesBeforeUnwritable())
        + (unwrittenFrames == null ? 0 : unwrittenFrames.readableBytes());
  }

  /** Flushes at once, so that a peer that is refused next learns why. */
  void sendGreeting(Greeting local) {
    channel.writeAndFlush(local.writeTo(channel.alloc().directBuffer()), channel.voidPromise());
  }

  @Nullable Greeting getGreeting() {
    return greeting;
  }

  /** Returns the id of the process at the other end, or 0 before its greeting. */
  long getProcessId() {
    return greeting == null ? 0 : greeting.processId();
  }

  /** Returns true if this connection is open, and is known to end at another process. */
  boolean reachesOtherProcess(long otherId) {
    return !closed && greeting != null && greeting.processId() != otherId;
  }

  void sendHeartbeatIfDue(long now) {
    if (owesReply && now - owesReplySince >= HEARTBEAT_DELAY_NANOS) {
      reserveFrame(0);
    }
  }

  /** Starts a frame, and returns the buffer to which its {@code length} bytes must be added. */
  private ByteBuf reserveFrame(int length) {
    owesReply = false;
    if (unwrittenFrames == null) {
      loop.execute(this::flushFrames);
    } else if (unwrittenFrames.writableBytes() >= Integer.BYTES + length) {
      return unwrittenFrames.writeInt(length);
    } else {
      channel.write(unwrittenFrames, channel.voidPromise());
    }
    unwrittenFrames =
        channel.alloc().directBuffer(Math.max(WRITE_BUFFER_BYTES, Integer.BYTES + length));
    return unwrittenFrames.writeInt(length);
  }

  private void flushFrames() {
    ByteBuf frames = unwrittenFrames;
    unwrittenFrames = null;
    channel.writeAndFlush(frames, channel.voidPromise());
  }

  /** Returns true if nothing has arrived although a reply or a heartbeat is overdue. */
  boolean isUnresponsive(long now) {
    return awaitsReply && now - awaitsReplySince >= UNRESPONSIVE_AFTER_NANOS;
  }

  /**
   * Returns true if {@code other} has received a message while this connection was unresponsive.
   */
  boolean isSupersededBy(PeerConnection other) {
    return !other.closed && isUnresponsive(other.lastDataTime);
  }

  /** Returns true if no message is in flight in either direction, as far as this end can tell. */
  boolean isIdle(long now) {
    return !awaitsReply && now - lastDataTime >= UNRESPONSIVE_AFTER_NANOS;
  }

  /** Returns true if a frame is incomplete, and has grown lately. */
  boolean isReceiving(long now) {
    return !closed && hasPartialFrame && now - partialFrameTime < UNRESPONSIVE_AFTER_NANOS;
  }

  /** Returns true if either end refused the other's certificate or greeting. */
  boolean wasRejected() {
    return isRefused || (!hasReceived && (hasTlsError || certificate != null));
  }

  void refuse() {
    isRefused = true;
    close();
  }

  boolean hasSerialIn(Set<BigInteger> serials) {
    return certificate != null && serials.contains(certificate.getSerialNumber());
  }

  void close() {
    if (!closed) {
      closed = true;
      channel.close();
      loop.execute(() -> listener.onClose(this));
    }
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLException {
    if (event instanceof SslHandshakeCompletionEvent handshake
        && handshake.isSuccess()
        && !closed) {
      var peerCertificate = (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
      certificate = peerCertificate;
      loop.runGuarded(() -> listener.onHandshake(this, peerCertificate));
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    awaitsReply = false;
    hasReceived = true;
    while (!closed && input.readableBytes() >= Integer.BYTES) {
      if (greeting == null) {
        Greeting received = Greeting.read(input);
        if (received == null) {
          return;
        }
        greeting = received;
        loop.runGuarded(() -> listener.onGreeting(this, received));
        continue;
      }
      int length = input.getInt(input.readerIndex());
      if (length == 0) {
        input.skipBytes(Integer.BYTES);
        continue;
      } else if (length < FrameHeader.BYTES
          || length > FrameHeader.BYTES + Network.MAX_MESSAGE_BYTES) {
        throw new CorruptedFrameException("frame length " + length + " is out of range");
      }
      // A partial frame counts too, so that a large message on a slow link does not look lost.
      if (!owesReply) {
        owesReply = true;
        lastDataTime = loop.nanoTime();
        owesReplySince = lastDataTime;
      }
      hasPartialFrame = input.readableBytes() < Integer.BYTES + length;
      if (hasPartialFrame) {
        partialFrameTime = loop.nanoTime();
        return;
      }
      FrameHeader header = FrameHeader.read(input.skipBytes(Integer.BYTES));
      byte[] payload = new byte[length - FrameHeader.BYTES];
      input.readBytes(payload);
      loop.runGuarded(() -> listener.onMessage(this, header, payload));
    }
    if (closed) {
      input.skipBytes(input.readableBytes());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    close();
    super.channelInactive(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    loop.reportIfFatal(cause);
    if (!closed && !(cause instanceof IOException)) {
      hasTlsError = cause.getCause() instanceof SSLException;
      LOG.warn("Closed the connection with {}: {}", channel.remoteAddress(), cause.getMessage());
    }
    close();
  }
}
