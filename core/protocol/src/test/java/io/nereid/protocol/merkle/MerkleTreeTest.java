package io.nereid.protocol.merkle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.core.Hash;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MerkleTreeTest {
  @Test
  void provesEverySubsetOfSmallTrees() {
    Random random = new Random(1);
    for (int leafCount = 1; leafCount <= 11; leafCount++) {
      Hash[] leaves =
          Stream.generate(() -> Hash.generate(random)).limit(leafCount).toArray(Hash[]::new);
      MerkleTree full = MerkleTree.fromLeaves(leaves);
      for (long subset = 1; subset < 1L << leafCount; subset++) {
        List<Integer> indices = BitSet.valueOf(new long[] {subset}).stream().boxed().toList();
        MerkleTree partial =
            MerkleTree.fromProof(
                leafCount,
                full.prove(indices),
                indices.stream().map(index -> leaves[index]).toArray(Hash[]::new));
        assertThat(partial.getRoot()).isEqualTo(full.getRoot());
        indices.forEach(index -> assertThat(partial.getPath(index)).isEqualTo(full.getPath(index)));
      }
    }
  }

  @Test
  void rejectsMalformedProofs() {
    Hash[] one = {Hash.ZERO};
    List<Hash> two = List.of(Hash.ZERO, Hash.ZERO);
    assertThatThrownBy(() -> MerkleTree.fromProof(4, new Multiproof(List.of(4), two), one))
        .hasMessageContaining("not below 4");
    assertThatThrownBy(() -> MerkleTree.fromProof(8, new Multiproof(List.of(1), two), one))
        .hasMessageContaining("too few");
    assertThatThrownBy(() -> MerkleTree.fromProof(2, new Multiproof(List.of(1), two), one))
        .hasMessageContaining("unused");
    assertThatThrownBy(
            () ->
                MerkleTree.fromProof(
                    4, new Multiproof(List.of(1, 1), two), two.toArray(Hash[]::new)))
        .hasMessageContaining("out of order");
  }
}
