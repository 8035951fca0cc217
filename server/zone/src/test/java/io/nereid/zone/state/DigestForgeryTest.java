package io.nereid.zone.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.Test;

/** Applies a precomputed second preimage of the channels' digest under the second rules. */
class DigestForgeryTest {
  private static final int ROW_COUNT = 1 << 17;
  private static final long DEPOSIT = 1_000;

  @Test
  void raisedBalancesChangeTheDigest() throws IOException {
    ChannelTable table = new ChannelTable(1, List.of(), 0);
    for (int row = 0; row < ROW_COUNT; row++) {
      table.put(createChannel(row, DEPOSIT));
    }
    Hash originalSum = table.getDigest(ExecutionRules.V2);
    Hash originalDigest = table.getDigest(ExecutionRules.LATEST);

    Properties forgedDeposits = new Properties();
    try (InputStream input =
        DigestForgeryTest.class.getResourceAsStream("forged-deposits.properties")) {
      forgedDeposits.load(input);
    }
    assertThat(forgedDeposits).hasSize(1_024);
    for (String key : forgedDeposits.stringPropertyNames()) {
      int row = Integer.parseInt(key);
      table.put(createChannel(row, Long.parseLong(forgedDeposits.getProperty(key))));
      assertThat(table.get(row).computeTitle()).isGreaterThan(Int128.of(DEPOSIT));
    }

    assertThat(table.getDigest(ExecutionRules.V2)).isEqualTo(originalSum);
    assertThat(table.getDigest(ExecutionRules.LATEST)).isNotEqualTo(originalDigest);
  }

  /** The expected value is from OpenSSL's ChaCha20. Signed blocks depend on it. */
  @Test
  void latticeHashMatchesAnIndependentImplementation() {
    SetDigest digest = new SetDigest();
    digest.add(new Hash(1, 0, 0, 0));
    digest.add(Hash.ZERO);
    Hash intermediate = digest.toHash(ExecutionRules.V3);
    digest.remove(new Hash(1, 0, 0, 0));

    assertThat(digest.toHash(ExecutionRules.V3))
        .isNotEqualTo(intermediate)
        .isEqualTo(Hash.parse("e68f8201f57d66d8e54bfd0b5dd72370a265e3beef094dc704c61c6cbef44843"));
  }

  private static Channel createChannel(int row, long deposit) {
    return new Channel(
        new PublicKey(new Hash(row, 0, 0, 0)),
        0,
        Hash.ZERO,
        Totals.ZERO,
        1,
        Hash.ZERO,
        new Totals(Int128.ZERO, Int128.ZERO, Int128.of(deposit)),
        Int128.ZERO,
        false);
  }
}
