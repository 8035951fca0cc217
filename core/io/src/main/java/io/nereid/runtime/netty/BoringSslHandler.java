package io.nereid.runtime.netty;

import io.nereid.protocol.codec.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.internal.tcnative.Buffer;
import io.netty.internal.tcnative.SSL;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.Future;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The record layer of a TLS connection. It calls BoringSSL without the {@code SSLEngine} emulation
 * below Netty's {@code SslHandler} (journal/gateways.md).
 *
 * <p>Native code gets only the addresses of the thread's two scratch buffers. Any call into the
 * pipeline can reuse those, or free {@link #ssl}.
 */
@SuppressWarnings("FutureReturnValueIgnored")
abstract class BoringSslHandler extends ChannelDuplexHandler {
  private static final int MAX_RECORD_PLAINTEXT_BYTES = 16 << 10;

  /** Holds what BoringSSL writes during a read. A longer handshake message passes in parts. */
  private static final int HANDSHAKE_BUFFER_BYTES = 1 << 10;

  private static final int CLOSE_TIMEOUT_SECONDS = 3;

  static final FastThreadLocal<Scratch> SCRATCH =
      new FastThreadLocal<>() {
        @Override
        protected Scratch initialValue() {
          return new Scratch();
        }
      };

  static final class Scratch {
    final ByteBuffer input = ByteBuffer.allocateDirect(MAX_RECORD_PLAINTEXT_BYTES);

    /** Holds a full record, and the session tickets that precede the first one. */
    final ByteBuffer output = ByteBuffer.allocateDirect(2 * MAX_RECORD_PLAINTEXT_BYTES);

    final long inputAddress = Buffer.address(input);
    final long outputAddress = Buffer.address(output);

    void startOutput(long bio) {
      SSL.bioSetByteBuffer(bio, outputAddress, output.capacity(), /* isSSLWriteSink= */ true);
    }

    /** Returns what BoringSSL has written since {@link #startOutput}. */
    ByteBuffer endOutput(long bio) {
      return output.clear().limit(output.capacity() - SSL.bioLengthByteBuffer(bio));
    }
  }

  /**
   * What BoringSSL made of some input.
   *
   * @param output handshake messages, or an alert
   * @param status an {@code SSL_ERROR} constant
   * @param errorNumber the reason, if {@code status} ends the connection
   */
  record Decrypted(List<byte[]> records, Bytes output, int status, int errorNumber) {}

  final Scratch scratch = SCRATCH.get();
  private final Deque<ByteBuf> unencrypted = new ArrayDeque<>(4);
  private final Deque<ChannelPromise> promises = new ArrayDeque<>(0);
  private long unencryptedBytes;

  /** The native connection, or 0 after it is freed. It owns {@link #bio}. */
  long ssl;

  long bio;
  private boolean isEstablished;

  /** Returns the address of a new native connection, which this handler frees. */
  abstract long createConnection();

  /** Passes {@code ciphertext} to {@link #decrypt}, and the result to {@link #forward}. */
  abstract void readInput(ChannelHandlerContext context, ByteBuf ciphertext);

  /** Precedes the first plaintext. What it writes shares a packet with the handshake's end. */
  abstract void onEstablished();

  /** Precedes the close after an alert, an invalid record or a rejected certificate. */
  void onError(ChannelHandlerContext context, int errorNumber) {}

  /** Returns true while another thread has {@link #ssl}, and so must free it. */
  boolean isOffloaded() {
    return false;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    ssl = createConnection();
    bio = SSL.bioNewByteBuffer(ssl, HANDSHAKE_BUFFER_BYTES);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    freeResources();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf ciphertext = (ByteBuf) message;
    try {
      if (ssl != 0) {
        readInput(context, ciphertext);
      }
    } finally {
      ciphertext.release();
    }
  }

  final void forward(ChannelHandlerContext context, Decrypted result) {
    if (result.output.size() > 0) {
      context.write(Unpooled.wrappedBuffer(result.output.array()), context.voidPromise());
    }
    if (!isEstablished && ssl != 0 && SSL.isInInit(ssl) == 0) {
      isEstablished = true;
      onEstablished();
    }
    if (result.output.size() > 0) {
      context.flush();
    }
    for (byte[] record : result.records) {
      context.fireChannelRead(Unpooled.wrappedBuffer(record));
    }
    if (result.status == SSL.SSL_ERROR_ZERO_RETURN) {
      // In TLS 1.3 this closes one direction, so a request may still await its response.
      context.fireUserEventTriggered(SslCloseCompletionEvent.SUCCESS);
    } else if (isFinal(result.status)) {
      onError(context, result.errorNumber);
      abort(context);
    }
  }

  private static boolean isFinal(int status) {
    return status != SSL.SSL_ERROR_WANT_READ && status != SSL.SSL_ERROR_WANT_WRITE;
  }

  /** Consumes {@code ciphertext}, unless it is invalid. BoringSSL keeps an incomplete record. */
  static Decrypted decrypt(long ssl, long bio, Scratch scratch, ByteBuf ciphertext) {
    List<byte[]> records = new ArrayList<>(1);
    byte[] output = Bytes.EMPTY.array();
    int status;
    int errorNumber = 0;
    do {
      status = decryptRecords(ssl, bio, scratch, ciphertext, records);
      if (isFinal(status)) {
        errorNumber = SSL.getLastErrorNumber();
        SSL.clearError();
      }
      if (SSL.bioLengthNonApplication(bio) > 0) {
        scratch.startOutput(bio);
        SSL.bioFlushByteBuffer(bio);
        ByteBuffer part = scratch.endOutput(bio);
        int offset = output.length;
        output = Arrays.copyOf(output, offset + part.remaining());
        part.get(output, offset, part.remaining());
      }
    } while (status == SSL.SSL_ERROR_WANT_WRITE || (ciphertext.isReadable() && !isFinal(status)));
    return new Decrypted(records, new Bytes(output), status, errorNumber);
  }

  /** Consumes a prefix of {@code ciphertext}, and returns an {@code SSL_ERROR} constant. */
  private static int decryptRecords(
      long ssl, long bio, Scratch scratch, ByteBuf ciphertext, List<byte[]> records) {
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
    ciphertext.skipBytes(length - SSL.bioLengthByteBuffer(bio));
    return status;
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
    scratch.startOutput(bio);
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
      flushed.addListener(unused -> timer.cancel(false));
    }
    flushed.addListener(unused -> context.close(promise));
  }

  private void encryptPending(ChannelHandlerContext context) {
    while (ssl != 0 && isEstablished && !unencrypted.isEmpty()) {
      int length = gatherPlaintext();
      if (length > 0) {
        scratch.startOutput(bio);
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

  private void writeOutput(ChannelHandlerContext context) {
    ByteBuffer output = scratch.endOutput(bio);
    context.write(
        context.alloc().directBuffer(output.remaining()).writeBytes(output), context.voidPromise());
  }

  final void abort(ChannelHandlerContext context) {
    freeResources();
    context.close();
  }

  private void freeResources() {
    if (ssl != 0 && !isOffloaded()) {
      SSL.freeSSL(ssl);
    }
    ssl = 0;
    bio = 0;
    while (!unencrypted.isEmpty()) {
      unencrypted.remove().release();
    }
    unencryptedBytes = 0;
    while (!promises.isEmpty()) {
      promises.remove().tryFailure(new ClosedChannelException());
    }
  }
}
