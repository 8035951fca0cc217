package io.nereid.zone.replica;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.net.Network;

/**
 * Bytes in a Zstandard frame. Repeated headers, network ids and the zeros of integers are a quarter
 * of a log and half of a snapshot (journal/log-size.md).
 */
record Compressed(int length, Bytes frame) {
  /** The rest is hashes and signatures, so a higher level gains nothing. */
  private static final int LEVEL = -1;

  // Their native memory is never freed, so threads that come and go must not use them.
  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL));
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  Compressed {
    Ranges.require("length", length, 0, Network.MAX_MESSAGE_BYTES);
  }

  /** Fails at the start rather than at the first entry, if the native library cannot be loaded. */
  static void loadLibrary() {
    Native.load();
  }

  static Compressed compress(byte[] bytes) {
    return new Compressed(bytes.length, new Bytes(Zstd.compress(bytes, LEVEL)));
  }

  /** Like {@link #compress}, for an event loop. Creating a context takes longer than an entry. */
  static Compressed compressOnLoop(byte[] bytes) {
    return new Compressed(bytes.length, new Bytes(COMPRESSOR.get().compress(bytes)));
  }

  /** Only event loops may call it. */
  byte[] decompress() {
    try {
      return Bytes.requireLength(
          DECOMPRESSOR.get().decompress(frame.array(), length), length, "decompressed frame");
    } catch (ZstdException e) {
      throw new MalformedException(
          "a frame of " + frame.size() + " bytes is invalid: " + e.getMessage());
    }
  }
}
