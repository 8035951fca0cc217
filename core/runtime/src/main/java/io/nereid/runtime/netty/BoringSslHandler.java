package io.nereid.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.internal.tcnative.Buffer;
import io.netty.internal.tcnative.SSL;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.Future;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The server's end of a TLS 1.3 connection. It calls BoringSSL without the {@code SSLEngine}
 * emulation below Netty's {@code SslHandler} (journal/gateways.md).
 *
 * <p>Native code gets only the addresses of the thread's two scratch buffers. Any call into the
 * pipeline can reuse those, or free {@link #ssl}.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class BoringSslHandler extends ChannelDuplexHandler {
  private static final int MAX_RECORD_PLAINTEXT_BYTES = 16 << 10;

  /** Holds what BoringSSL writes during a read. A longer handshake message passes in parts. */
  private static final int HANDSHAKE_BUFFER_BYTES = 1 << 10;

  private static final int CLOSE_TIMEOUT_SECONDS = 3;

  private static final FastThreadLocal<Scratch> SCRATCH =
      new FastThreadLocal<>() {
        @Override
        protected Scratch initialValue() {
          return new Scratch();
        }
      };

  private static final class Scratch {
    final ByteBuffer input = ByteBuffer.allocateDirect(MAX_RECORD_PLAINTEXT_BYTES);

    /** Holds a full record, and the session tickets that precede the first one. */
    final ByteBuffer output = ByteBuffer.allocateDirect(2 * MAX_RECORD_PLAINTEXT_BYTES);

    final long inputAddress = Buffer.address(input);
    final long outputAddress = Buffer.address(output);
  }

  private final BoringSslContext tlsContext;
  private final Runnable onHttp2;
  private final Scratch scratch = SCRATCH.get();
  private final Deque<ByteBuf> unencrypted = new ArrayDeque<>(4);
  private final Deque<ChannelPromise> promises = new ArrayDeque<>(0);
  private long unencryptedBytes;

  /** The native connection, or 0 after it is freed. It owns {@link #bio}. */
  private long ssl;

  private long bio;
  private boolean isEstablished;
  private boolean hasUnflushedHandshake;

  /** Must be called on the connection's event loop. */
  BoringSslHandler(BoringSslContext tlsContext, Runnable onHttp2) {
    this.tlsContext = tlsContext;
    this.onHttp2 = onHttp2;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) throws Exception {
    ssl = tlsContext.createConnection();
    bio = SSL.bioNewByteBuffer(ssl, HANDSHAKE_BUFFER_BYTES);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    freeResources();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf ciphertext = (ByteBuf) message;
    List<byte[]> records = new ArrayList<>(1);
    int status = SSL.SSL_ERROR_WANT_READ;
    try {
      while (ssl != 0
          && (status == SSL.SSL_ERROR_WANT_WRITE
              || (ciphertext.isReadable() && !isFinal(status)))) {
        status = decryptRecords(ciphertext, records);
        writeHandshake(context);
      }
    } finally {
      ciphertext.release();
    }
    if (hasUnflushedHandshake) {
      hasUnflushedHandshake = false;
      context.flush();
    }
    if (!isEstablished && ssl != 0 && SSL.isInInit(ssl) == 0) {
      isEstablished = true;
      if (ApplicationProtocolNames.HTTP_2.equals(SSL.getAlpnSelected(ssl))) {
        onHttp2.run();
      }
    }
    for (byte[] record : records) {
      context.fireChannelRead(Unpooled.wrappedBuffer(record));
    }
    if (status == SSL.SSL_ERROR_ZERO_RETURN) {
      close(context, context.newPromise());
    } else if (isFinal(status)) {
      abort(context);
    }
  }

  private static boolean isFinal(int status) {
    return status != SSL.SSL_ERROR_WANT_READ && status != SSL.SSL_ERROR_WANT_WRITE;
  }

  /**
   * Consumes a prefix of {@code ciphertext}, and returns an {@code SSL_ERROR} constant. BoringSSL
   * keeps an incomplete record.
   */
  private int decryptRecords(ByteBuf ciphertext, List<byte[]> records) {
    int length = Math.min(ciphertext.readableBytes(), scratch.input.capacity());
    ciphertext.getBytes(ciphertext.readerIndex(), scratch.input.clear().limit(length));
    SSL.bioSetByteBuffer(bio, scratch.inputAddress, length, /* isSSLWriteSink= */ false);
    int count;
    while ((count = SSL.readFromSSL(ssl, scratch.outputAddress, scratch.output.capacity())) > 0) {
      byte[] record = new byte[count];
      scratch.output.clear().get(record);
      records.add(record);
    }
    int status = SSL.getError(ssl, count);
    if (isFinal(status)) {
      SSL.clearError();
    }
    ciphertext.skipBytes(length - SSL.bioLengthByteBuffer(bio));
    return status;
  }

  /** Writes the handshake messages or the alert that the last read produced. */
  private void writeHandshake(ChannelHandlerContext context) {
    if (SSL.bioLengthNonApplication(bio) > 0) {
      hasUnflushedHandshake = true;
      startOutput();
      SSL.bioFlushByteBuffer(bio);
      writeOutput(context);
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf plaintext = (ByteBuf) message;
    unencrypted.add(plaintext);
    unencryptedBytes += plaintext.readableBytes();
    if (!promise.isVoid()) {
      promises.add(promise);
    }
    // The channel's writability counts only encrypted bytes.
    if (unencryptedBytes >= MAX_RECORD_PLAINTEXT_BYTES || ssl == 0) {
      encryptPending(context);
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    encryptPending(context);
    context.flush();
  }

  /** Waits briefly for a full socket to take the alert, so await a long write before this. */
  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    encryptPending(context);
    if (ssl == 0 || !isEstablished) {
      freeResources();
      context.close(promise);
      return;
    }
    TcpOptions.cork(context.channel());
    startOutput();
    SSL.shutdownSSL(ssl);
    SSL.clearError();
    writeOutput(context);
    freeResources();
    ChannelFuture flushed = context.writeAndFlush(Unpooled.EMPTY_BUFFER);
    if (!flushed.isDone()) {
      Future<?> timer =
          context
              .executor()
              .schedule(() -> context.close(), CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      flushed.addListener(_ -> timer.cancel(false));
    }
    flushed.addListener(_ -> context.close(promise));
  }

  private void encryptPending(ChannelHandlerContext context) {
    while (ssl != 0 && !unencrypted.isEmpty()) {
      int length = gatherPlaintext();
      if (length > 0) {
        startOutput();
        if (SSL.writeToSSL(ssl, scratch.inputAddress, length) == length) {
          writeOutput(context);
        } else {
          SSL.clearError();
          abort(context);
        }
      }
    }
    if (ssl == 0) {
      freeResources();
    }
    while (unencrypted.isEmpty() && !promises.isEmpty()) {
      context.write(Unpooled.EMPTY_BUFFER, promises.remove());
    }
  }

  /** Moves up to one record's plaintext to the scratch buffer, and returns its length. */
  private int gatherPlaintext() {
    ByteBuffer record = scratch.input.clear();
    while (!unencrypted.isEmpty() && record.position() < record.capacity()) {
      ByteBuf next = unencrypted.element();
      int count = Math.min(next.readableBytes(), record.capacity() - record.position());
      next.readBytes(record.limit(record.position() + count));
      if (!next.isReadable()) {
        unencrypted.remove().release();
      }
    }
    unencryptedBytes -= record.position();
    return record.position();
  }

  private void startOutput() {
    SSL.bioSetByteBuffer(
        bio, scratch.outputAddress, scratch.output.capacity(), /* isSSLWriteSink= */ true);
  }

  private void writeOutput(ChannelHandlerContext context) {
    int length = scratch.output.capacity() - SSL.bioLengthByteBuffer(bio);
    context.write(
        context.alloc().directBuffer(length).writeBytes(scratch.output.clear().limit(length)),
        context.voidPromise());
  }

  private void abort(ChannelHandlerContext context) {
    freeResources();
    context.close();
  }

  private void freeResources() {
    if (ssl != 0) {
      SSL.freeSSL(ssl);
      ssl = 0;
      bio = 0;
    }
    while (!unencrypted.isEmpty()) {
      unencrypted.remove().release();
    }
    unencryptedBytes = 0;
    while (!promises.isEmpty()) {
      promises.remove().tryFailure(new ClosedChannelException());
    }
  }
}
