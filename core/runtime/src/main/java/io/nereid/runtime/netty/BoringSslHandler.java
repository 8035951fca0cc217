package io.nereid.runtime.netty;

import io.nereid.protocol.codec.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.ApplicationProtocolNames;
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
import org.jspecify.annotations.Nullable;

/**
 * The server's end of a TLS 1.3 connection. It calls BoringSSL without the {@code SSLEngine}
 * emulation below Netty's {@code SslHandler} (journal/gateways.md).
 *
 * <p>Native code gets only the addresses of the thread's two scratch buffers. Any call into the
 * pipeline can reuse those, or free {@link #ssl}. The task that answers the ClientHello may run on
 * a worker, and owns the native connection until it ends.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class BoringSslHandler extends ChannelDuplexHandler {
  private static final int MAX_RECORD_PLAINTEXT_BYTES = 16 << 10;

  /** Holds what BoringSSL writes during a read. A longer handshake message passes in parts. */
  private static final int HANDSHAKE_BUFFER_BYTES = 1 << 10;

  private static final int CLOSE_TIMEOUT_SECONDS = 3;

  /** Far above any ClientHello. A client has nothing else to send before the server's answer. */
  private static final int MAX_HELD_BYTES = 64 << 10;

  private static final int RECORD_HEADER_BYTES = 5;
  private static final int ENCRYPTED_RECORD_TYPE = 23;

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
   */
  private record Decrypted(List<byte[]> records, Bytes output, int status) {}

  private final BoringSslContext tlsContext;
  private final ServerTlsContext.Offloader offloader;
  private final Runnable onHttp2;
  private final Scratch scratch = SCRATCH.get();
  private final Deque<ByteBuf> unencrypted = new ArrayDeque<>(4);
  private final Deque<ChannelPromise> promises = new ArrayDeque<>(0);
  private long unencryptedBytes;

  /** The native connection, or 0 after it is freed. It owns {@link #bio}. */
  private long ssl;

  private long bio;
  private boolean isEstablished;
  private boolean hasIdentity;
  private boolean hasAnsweredHello;

  /** Non-null while an offloaded task has {@link #ssl}: the input that has arrived since. */
  private @Nullable ByteBuf heldInput;

  /** Must be called on the connection's event loop. */
  BoringSslHandler(
      BoringSslContext tlsContext, ServerTlsContext.Offloader offloader, Runnable onHttp2) {
    this.tlsContext = tlsContext;
    this.offloader = offloader;
    this.onHttp2 = onHttp2;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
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
    try {
      if (ssl == 0) {
        return;
      } else if (hasAnsweredHello) {
        forward(context, decrypt(ssl, bio, scratch, ciphertext));
      } else if (heldInput == null) {
        offloadHello(context, ByteBufUtil.getBytes(ciphertext));
      } else if (heldInput.readableBytes() + ciphertext.readableBytes() <= MAX_HELD_BYTES) {
        heldInput.writeBytes(ciphertext);
      } else {
        abort(context);
      }
    } finally {
      ciphertext.release();
    }
  }

  private void offloadHello(ChannelHandlerContext context, byte[] input) {
    long ownedSsl = ssl;
    long ownedBio = bio;
    ByteBuf held = Unpooled.buffer(0);
    heldInput = held;
    boolean needsIdentity = !hasIdentity;
    hasIdentity = true;
    Channel channel = context.channel();
    offloader.offload(
        () -> {
          // A client that has tried two gateways resets the slower connection.
          boolean isAwaited = channel.isOpen();
          if (needsIdentity && isAwaited) {
            tlsContext.setIdentity(ownedSsl);
          }
          ByteBuf hello = isAwaited ? Unpooled.wrappedBuffer(input) : Unpooled.EMPTY_BUFFER;
          Decrypted result = decrypt(ownedSsl, ownedBio, SCRATCH.get(), hello);
          return () -> {
            heldInput = null;
            if (ssl == 0) {
              SSL.freeSSL(ownedSsl);
            } else {
              hasAnsweredHello = containsEncryptedRecord(result.output.array());
              forward(context, result);
            }
            if (held.isReadable()) {
              channelRead(context, held);
            } else {
              held.release();
            }
          };
        });
  }

  /** A HelloRetryRequest has none, and the costly step then follows the second ClientHello. */
  private static boolean containsEncryptedRecord(byte[] output) {
    ByteBuffer records = ByteBuffer.wrap(output);
    for (int offset = 0;
        offset + RECORD_HEADER_BYTES <= output.length;
        offset += RECORD_HEADER_BYTES + records.getChar(offset + 3)) {
      if (output[offset] == ENCRYPTED_RECORD_TYPE) {
        return true;
      }
    }
    return false;
  }

  private void forward(ChannelHandlerContext context, Decrypted result) {
    if (result.output.size() > 0) {
      context.writeAndFlush(Unpooled.wrappedBuffer(result.output.array()), context.voidPromise());
    }
    if (!isEstablished && hasAnsweredHello && ssl != 0 && SSL.isInInit(ssl) == 0) {
      isEstablished = true;
      if (ApplicationProtocolNames.HTTP_2.equals(SSL.getAlpnSelected(ssl))) {
        onHttp2.run();
      }
    }
    for (byte[] record : result.records) {
      context.fireChannelRead(Unpooled.wrappedBuffer(record));
    }
    if (result.status == SSL.SSL_ERROR_ZERO_RETURN) {
      // In TLS 1.3 this closes one direction, so a request may still await its response.
      context.fireUserEventTriggered(SslCloseCompletionEvent.SUCCESS);
    } else if (isFinal(result.status)) {
      abort(context);
    }
  }

  private static boolean isFinal(int status) {
    return status != SSL.SSL_ERROR_WANT_READ && status != SSL.SSL_ERROR_WANT_WRITE;
  }

  /** Consumes {@code ciphertext}, unless it is invalid. BoringSSL keeps an incomplete record. */
  private static Decrypted decrypt(long ssl, long bio, Scratch scratch, ByteBuf ciphertext) {
    List<byte[]> records = new ArrayList<>(1);
    byte[] output = Bytes.EMPTY.array();
    int status = SSL.SSL_ERROR_WANT_READ;
    while (status == SSL.SSL_ERROR_WANT_WRITE || (ciphertext.isReadable() && !isFinal(status))) {
      status = decryptRecords(ssl, bio, scratch, ciphertext, records);
      if (SSL.bioLengthNonApplication(bio) > 0) {
        scratch.startOutput(bio);
        SSL.bioFlushByteBuffer(bio);
        ByteBuffer part = scratch.endOutput(bio);
        int offset = output.length;
        output = Arrays.copyOf(output, offset + part.remaining());
        part.get(output, offset, part.remaining());
      }
    }
    return new Decrypted(records, new Bytes(output), status);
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
    if (isFinal(status)) {
      SSL.clearError();
    }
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
      flushed.addListener(_ -> timer.cancel(false));
    }
    flushed.addListener(_ -> context.close(promise));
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

  private void abort(ChannelHandlerContext context) {
    freeResources();
    context.close();
  }

  private void freeResources() {
    if (ssl != 0 && heldInput == null) {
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
