package io.nereid.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.api.CreditFrames;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.evidence.CreditRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CreditFramesTest {
  private final CreditRecord credit = new Scenario().creditRecord;

  @Test
  void keepAliveHasOnlyItsInterval() {
    assertThat(new Bytes(CreditFrames.encode(List.of(), 7, 35))).hasToString("0000000123");
    assertThat(encodeFrames(0)).singleElement().matches(CreditFrames::isKeepAlive);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 8, 2_000})
  void framesHoldEveryCreditAndStayBelowTheReadersLimit(int count) {
    List<byte[]> frames = encodeFrames(count);

    assertThat(frames.stream().flatMap(frame -> CreditFrames.decode(frame).stream()))
        .hasSize(count)
        .containsOnly(credit);
    assertThat(frames)
        .allMatch(frame -> frame.length < 1 << 20 && CreditFrames.getIntervalSeconds(frame) == 200);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void truncatedFrameIsMalformed(int count) {
    byte[] frame = encodeFrames(count).getFirst();
    for (int length = 2; length < frame.length; length++) {
      byte[] truncated = Arrays.copyOf(frame, length);
      assertThatThrownBy(() -> CreditFrames.decode(truncated))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void emptyPageIsMalformed() {
    assertThatThrownBy(() -> CreditFrames.decode(Bytes.parse("23020000").array()))
        .hasMessageContaining("credits in a frame is 0");
  }

  private List<byte[]> encodeFrames(int count) {
    byte[] encoded = Codec.of(CreditRecord.class).encode(credit);
    Decoder in = new Decoder(CreditFrames.encode(Collections.nCopies(count, encoded), count, 200));
    List<byte[]> frames = new ArrayList<>();
    while (in.remaining() > 0) {
      frames.add(in.readRaw(in.readInt()));
    }
    return frames;
  }
}
