package io.nereid.testkit.check;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.channel.SplitMember;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** A zone signs all members of a split, in one block, or none. */
final class AtomicSplits extends Invariant {
  private record SplitId(Hash headerHash, Address sender, long firstSequence) {}

  private final Map<SplitId, SortedMap<Long, Transfer>> splits = new LinkedHashMap<>();

  AtomicSplits(History history) {
    super("Splits", history);
  }

  @Override
  void onDebitSigned(BlockHeader header, SignedTransfer transfer) {
    Transfer terms = transfer.terms();
    SplitMember member = terms.split();
    if (member != null) {
      splits
          .computeIfAbsent(
              new SplitId(header.computeHash(), terms.sender(), terms.sequence() - member.index()),
              _ -> new TreeMap<>())
          .put(terms.sequence(), terms);
    }
  }

  @Override
  void onFinished() {
    splits.forEach(
        (id, members) ->
            require(
                Split.isComplete(List.copyOf(members.values())),
                "block %s holds only %s of a split",
                id.headerHash,
                members.values()));
  }
}
