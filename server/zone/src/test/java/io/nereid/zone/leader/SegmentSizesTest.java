package io.nereid.zone.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.replication.ReplicatedLog;
import io.nereid.zone.ZoneLimits;
import java.util.Arrays;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentSizesTest {
  private static final int MAX_DEBITS = 2 * ZoneLimits.MAX_SUBMISSIONS;

  @Test
  void theLargestPartsOfABatchFitOneCommand() {
    SigningKey key = SigningKey.generate(new SplittableRandom(1));
    Address address = new Address(0, key.getPublicKey());
    Submission submission =
        new Submission(
            SignedTransfer.sign(createLargestTransfer(key), key),
            new StateOpening(Totals.ZERO, Hash.ZERO));
    LedgerEvent deposit = new LedgerEvent.Credited(address, Hash.ZERO, 1, null);
    int depositCount = 2_000 + 10_000; // Just too few for an update, and then a full ledger block.

    assertThat(
            SegmentSizes.BATCH_BYTES
                + SegmentSizes.MAX_SEGMENT_BYTES
                + MAX_DEBITS * Codec.of(Submission.class).encode(submission).length
                + depositCount * Codec.of(LedgerEvent.class).encode(deposit).length)
        .isLessThan(ReplicatedLog.MAX_COMMAND_BYTES - (128 << 10));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, MAX_DEBITS})
  void boundsAndAcceptsTheLargestHonestSegment(int transferCount) {
    SigningKey key = SigningKey.generate(new SplittableRandom(1));
    Transfer terms = createLargestTransfer(key);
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

  private static Transfer createLargestTransfer(SigningKey key) {
    return new Transfer(
        Hash.ZERO,
        new Address(0, key.getPublicKey()),
        new Address(1, key.getPublicKey()),
        1,
        1,
        Hash.ZERO,
        Hash.ZERO,
        0,
        "r".repeat(Transfer.MAX_REFERENCE_BYTES));
  }
}
