package io.nereid.protocol.merkle;

import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;

/** A node of a zone's Merkle tree of titles, with the sum of the titles below it. */
public record SumNode(Hash hash, Int128 sum) {
  /** The subtree that holds no channel, at any level. */
  public static final SumNode EMPTY = new SumNode(Hash.ZERO, Int128.ZERO);

  public SumNode {
    sum.requireTotal("sum");
  }

  public static SumNode ofTitle(Address channel, Int128 title, Hash salt) {
    return new SumNode(
        Domain.TITLE_LEAF.hashWith(
            out -> {
              channel.writeTo(out);
              salt.writeTo(title.writeTo(out));
            }),
        title);
  }

  /** The hash covers no sum, so a path discloses nothing about another channel. */
  public static SumNode ofChildren(SumNode left, SumNode right) {
    return new SumNode(hashChildren(left.hash, right.hash), left.sum.add(right.sum));
  }

  public static Hash hashChildren(Hash left, Hash right) {
    return Domain.PRIVATE_TITLE_NODE.hashWith(out -> right.writeTo(left.writeTo(out)));
  }

  /** The node of version 1 of the zone's rules, whose hash covers both children's sums. */
  public static SumNode ofChildrenV1(SumNode left, SumNode right) {
    return new SumNode(
        Domain.TITLE_NODE.hashWith(out -> right.writeTo(left.writeTo(out))),
        left.sum.add(right.sum));
  }

  private Encoder writeTo(Encoder out) {
    return sum.writeTo(hash.writeTo(out));
  }
}
