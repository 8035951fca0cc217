package io.nereid.client.rpc;

import io.nereid.protocol.core.Ranges;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Splits a streamed body into frames as it arrives. Its result is the number of frames. */
public final class FrameReader implements BodyReader<Long> {
  /** How frames are delimited. */
  public enum Framing {
    /** A 4-byte big-endian length precedes each frame. */
    LENGTH_PREFIX,
    /** A line feed follows each frame. Empty lines are keep-alives. */
    LINES
  }

  private static final int MAX_FRAME_BYTES = 1 << 20;

  private final Framing framing;
  private final Consumer<List<byte[]>> consumer;
  private byte[] remainder = new byte[0];
  private long frameCount;

  public FrameReader(Framing framing, Consumer<List<byte[]>> consumer) {
    this.framing = framing;
    this.consumer = consumer;
  }

  @Override
  public void accept(byte[] data) {
    ByteBuffer input = ByteBuffer.allocate(remainder.length + data.length);
    input.put(remainder).put(data).flip();
    List<byte[]> frames = new ArrayList<>();
    for (byte[] frame = readFrame(input); frame != null; frame = readFrame(input)) {
      if (frame.length > 0) {
        frames.add(frame);
      }
    }
    Ranges.require("frame size", input.remaining(), 0, MAX_FRAME_BYTES);
    remainder = readBytes(input, input.remaining());
    frameCount += frames.size();
    if (!frames.isEmpty()) {
      consumer.accept(frames);
    }
  }

  @Override
  public Long finish() {
    Ranges.require("size of the incomplete last frame", remainder.length, 0, 0);
    return frameCount;
  }

  private byte @Nullable [] readFrame(ByteBuffer input) {
    if (framing == Framing.LINES) {
      for (int end = input.position(); end < input.limit(); end++) {
        if (input.get(end) == '\n') {
          byte[] line = readBytes(input, end - input.position());
          input.get();
          return line;
        }
      }
    } else if (input.remaining() >= Integer.BYTES) {
      long length =
          Ranges.require("frame size", input.getInt(input.position()), 1, MAX_FRAME_BYTES);
      if (input.remaining() >= Integer.BYTES + length) {
        return readBytes(input, input.getInt());
      }
    }
    return null;
  }

  private static byte[] readBytes(ByteBuffer input, int length) {
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }
}
