package io.nereid.zone.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.merkle.MerkleTree;
import java.util.Arrays;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentSizesTest {
  private static final int MAX_DEBITS = 2 * Sequencer.MAX_SUBMISSIONS;

  @ParameterizedTest
  @ValueSource(ints = {1, MAX_DEBITS})
  void boundsAndAcceptsTheLargestHonestSegment(int transferCount) {
    SigningKey key = SigningKey.generate(new SplittableRandom(1));
    Transfer terms =
        new Transfer(
            Hash.ZERO,
            new Address(0, key.getPublicKey()),
            new Address(1, key.getPublicKey()),
            1,
            1,
            Hash.ZERO,
            Hash.ZERO,
            0,
            "r".repeat(Transfer.MAX_REFERENCE_BYTES));
    // Debits that are far apart in their block share the fewest hashes.
    int spacing = 16;
    Hash[] leaves = new Hash[MAX_DEBITS * spacing];
    Arrays.fill(leaves, Hash.ZERO);
    MerkleTree tree = MerkleTree.fromLeaves(leaves);
    BlockHeader header =
        new BlockHeader(
            Hash.ZERO, 0, 0, 1, Hash.ZERO, 0, 0, 0, leaves.length, tree.getRoot(), Hash.ZERO);
    DebitSegment segment =
        new DebitSegment(
            header.sign(key),
            tree.prove(IntStream.range(0, transferCount).mapToObj(i -> i * spacing).toList()),
            1,
            Collections.nCopies(transferCount, SignedTransfer.sign(terms, key)));

    long estimate = SegmentSizes.estimateBytes(segment);
    assertThat(estimate)
        .isGreaterThanOrEqualTo(Codec.of(DebitSegment.class).encode(segment).length);
    SegmentSizes.requireAcceptable(estimate);
  }
}
