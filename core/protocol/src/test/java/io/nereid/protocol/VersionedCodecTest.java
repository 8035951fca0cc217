package io.nereid.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.codec.NewerVersionException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VersionedCodecTest {
  private static final Codec<Long> CODEC =
      Codec.of(Long.class).withVersion(3, Map.of(2, in -> (long) in.readInt()));

  @Test
  void writesTheCurrentVersionAndReadsAListedOlderOne() {
    assertThat(CODEC.encode(7L)).startsWith(3).hasSize(9);
    assertThat(CODEC.decode(CODEC.encode(7L))).isEqualTo(7);
    assertThat(CODEC.decode(new byte[] {2, 0, 0, 0, 7})).isEqualTo(7);
  }

  @Test
  void distinguishesANewerVersionFromMalformedInput() {
    assertThatThrownBy(() -> CODEC.decode(new byte[] {4}))
        .isInstanceOf(NewerVersionException.class)
        .hasMessage("format version is 4, expected 3");
    assertThatThrownBy(() -> CODEC.decode(new byte[] {1}))
        .isExactlyInstanceOf(MalformedException.class);
  }
}
