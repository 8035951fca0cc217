package io.nereid.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.internal.tcnative.SSL;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The server's end of a TLS 1.3 connection. The task that answers the ClientHello may run on a
 * worker, and owns the native connection until it ends.
 */
final class BoringSslServerHandler extends BoringSslHandler {
  /** Far above any ClientHello. A client has nothing else to send before the server's answer. */
  private static final int MAX_HELD_BYTES = 64 << 10;

  private static final int RECORD_HEADER_BYTES = 5;
  private static final int ENCRYPTED_RECORD_TYPE = 23;

  private final BoringSslContext tlsContext;
  private final ServerTlsContext.Offloader offloader;
  private final Runnable onHttp2;
  private boolean hasIdentity;
  private boolean hasAnsweredHello;

  /** Non-null while an offloaded task has {@link #ssl}: the input that has arrived since. */
  private @Nullable ByteBuf heldInput;

  /** Must be called on the connection's event loop. */
  BoringSslServerHandler(
      BoringSslContext tlsContext, ServerTlsContext.Offloader offloader, Runnable onHttp2) {
    this.tlsContext = tlsContext;
    this.offloader = offloader;
    this.onHttp2 = onHttp2;
  }

  @Override
  long createConnection() {
    return tlsContext.createConnection();
  }

  @Override
  void readInput(ChannelHandlerContext context, ByteBuf ciphertext) {
    if (hasAnsweredHello) {
      forward(context, decrypt(ssl, bio, scratch, ciphertext));
    } else if (heldInput == null) {
      offloadHello(context, ByteBufUtil.getBytes(ciphertext));
    } else if (heldInput.readableBytes() + ciphertext.readableBytes() <= MAX_HELD_BYTES) {
      heldInput.writeBytes(ciphertext);
    } else {
      abort(context);
    }
  }

  @Override
  void onEstablished() {
    if (ApplicationProtocolNames.HTTP_2.equals(SSL.getAlpnSelected(ssl))) {
      onHttp2.run();
    }
  }

  @Override
  boolean isOffloaded() {
    return heldInput != null;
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
              hasAnsweredHello = containsEncryptedRecord(result.output().array());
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
}
