package io.nereid.protocol.api;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.CreditRecord;
import java.util.Arrays;
import java.util.List;

/**
 * The binary form of a credit stream, which docs/protocol.md defines. Each frame says how soon the
 * next one is due, and holds a page unless it is a keep-alive.
 */
public final class CreditFrames {
  public static final String CONTENT_TYPE = "application/vnd.nereid.frames";

  private static final int MAX_INTERVAL_SECONDS = 255;

  /** The first byte of a page in the canonical encoding. */
  private static final int CANONICAL_VERSION = 1;

  /** Fewer credits share too little to repay the compression (journal/hot-merchant.md). */
  private static final int MIN_COMPACT_CREDITS = 8;

  /** A frame ends with the credit that reaches this size, far below the readers' 1 MiB. */
  private static final int TARGET_FRAME_BYTES = 128 << 10;

  private CreditFrames() {}

  /**
   * Returns the frames of {@code credits}, each of which is an encoded {@link CreditRecord}.
   * Without any, it returns a keep-alive.
   */
  public static byte[] encode(List<byte[]> credits, long headSequence, int intervalSeconds) {
    Ranges.require("keep-alive interval", intervalSeconds, 1, MAX_INTERVAL_SECONDS);
    return Encoder.collectBytes(
        out -> {
          if (credits.isEmpty()) {
            out.writeFramed(frame -> frame.writeByte(intervalSeconds));
          }
          int start = 0;
          int byteCount = 0;
          for (int end = 1; end <= credits.size(); end++) {
            byteCount += credits.get(end - 1).length;
            if (byteCount >= TARGET_FRAME_BYTES || end == credits.size()) {
              List<byte[]> page = credits.subList(start, end);
              out.writeFramed(
                  frame -> writePage(frame.writeByte(intervalSeconds), page, headSequence));
              start = end;
              byteCount = 0;
            }
          }
        });
  }

  /** Returns the seconds within which the frame after {@code frame} is due. */
  public static int getIntervalSeconds(byte[] frame) {
    return Byte.toUnsignedInt(frame[0]);
  }

  public static boolean isKeepAlive(byte[] frame) {
    return frame.length == 1;
  }

  /** Returns the credits of {@code frame}, which lacks its length and is no keep-alive. */
  public static List<CreditRecord> decode(byte[] frame) {
    CreditPage page =
        frame[1] == CANONICAL_VERSION
            ? Codec.of(CreditPage.class).decode(Arrays.copyOfRange(frame, 2, frame.length))
            : CompactPage.CREDITS.decode(Arrays.copyOfRange(frame, 1, frame.length));
    Ranges.require("credits in a frame", page.credits().size(), 1, Integer.MAX_VALUE);
    return page.credits();
  }

  private static void writePage(Encoder out, List<byte[]> credits, long headSequence) {
    if (credits.size() < MIN_COMPACT_CREDITS) {
      writeCanonicalPage(out.writeByte(CANONICAL_VERSION), credits, headSequence);
    } else {
      out.writeRaw(
          CompactPage.CREDITS.compress(
              Encoder.collectBytes(page -> writeCanonicalPage(page, credits, headSequence))));
    }
  }

  private static void writeCanonicalPage(Encoder out, List<byte[]> credits, long headSequence) {
    out.writeInt(credits.size());
    credits.forEach(out::writeRaw);
    out.writeLong(headSequence);
  }
}
