package io.nereid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.membership.ProcessNumbers;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pins the wire and disk formats. A change here needs a new format version. */
class FormatTest {
  private static final Bytes COMMAND = Bytes.parse("abcd");

  @Test
  void encodesAnAppend() {
    var append =
        new Message.Append(3, new LogPosition(2, 9), 8, List.of(new Message.Entry(3, COMMAND)));
    assertThat(
            new Bytes(
                PeerSessions.TOPIC
                    .codec()
                    .encode(
                        new PeerSessions.Packet(
                            new Hash(0, 0, 0, 1),
                            new ProcessNumbers(List.of(5L, 6L, 7L)),
                            append))))
        .isEqualTo(
            parse(
                "01"
                    + "00".repeat(31)
                    + "01 00000003 0000000000000005 0000000000000006 0000000000000007"
                    + " 07 00000003 00000002 0000000000000009"
                    + " 0000000000000008 00000001 00000003 00000002 abcd"));
  }

  @Test
  void decodesStoredRecords() {
    assertThat(decode("01 01 0000000000000009 00000002 0000000000000008 00000002 abcd"))
        .isEqualTo(new StoredRecord.Entry(9, 2, 8, COMMAND));
    assertThat(decode("01 02 00000002 01 01 00000004 00000001"))
        .isEqualTo(new StoredRecord.Term(2, NodeId.ofReplica(4, 1)));
    assertThat(decode("01 03 00000001 73 00000002 0000000000000009 0000000000000010 01"))
        .isEqualTo(new StoredRecord.CheckpointV1("s", new LogPosition(2, 9), 16, true));
    assertThat(decode("01 06 00000003 0000000000000005 0000000000000006 0000000000000007"))
        .isEqualTo(new StoredRecord.Numbers(new ProcessNumbers(List.of(5L, 6L, 7L))));
  }

  private static StoredRecord decode(String hex) {
    return StoredRecord.CODEC.decode(parse(hex).array());
  }

  private static Bytes parse(String hex) {
    return Bytes.parse(hex.replace(" ", ""));
  }
}
