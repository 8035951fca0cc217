package io.nereid.testkit.check;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.KeyRegistry;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * P2: a key signs one chain of headers, and a zone signs one successor of each state. A signature
 * above a rebuild's cut is void, so the next generation may sign another successor.
 */
final class NoEquivocation extends Invariant {
  private static final int HEIGHT_BITS = 48;

  private record Generation(int zone, int number) {}

  private record ChainKey(Address channel, String name) {}

  /** By sequence, the signed element, and the generation and height of its block. */
  private record Chain(FingerprintArray elements, FingerprintArray positions) {}

  /** Two generations disagree, which is a violation unless the older signature is void. */
  private record Suspect(ChainKey key, long sequence, long olderPosition) {}

  private final Map<Generation, FingerprintArray> headerHashes = new HashMap<>();
  private final Map<ChainKey, Chain> chains = new HashMap<>();
  private final Set<Suspect> suspects = new LinkedHashSet<>();
  private @Nullable BlockHeader lastHeader;

  NoEquivocation(History history) {
    super("P2", history);
  }

  static boolean isVoid(KeyRegistry registry, int zone, int generation, long height) {
    return zone < registry.getZoneCount()
        && registry.zones().get(zone).stream()
            .skip(generation + 1L)
            .anyMatch(later -> height > later.cutHeight());
  }

  @Override
  void onHeaderSigned(BlockHeader header) {
    // Consecutive receipts often share a block, which need not be hashed again.
    if (header.equals(lastHeader)) {
      return;
    }
    lastHeader = header;
    FingerprintArray hashes =
        headerHashes.computeIfAbsent(
            new Generation(header.zone(), header.generation()), _ -> new FingerprintArray());
    require(
        hashes.merge(header.height(), header.computeHash())
            && hashes.merge(header.height() - 1, header.priorHash()),
        "zone %d, generation %d, signed two chains at height %d",
        header.zone(),
        header.generation(),
        header.height());
  }

  @Override
  void onDebitSigned(BlockHeader header, SignedTransfer transfer) {
    Transfer terms = transfer.terms();
    addElement(new ChainKey(terms.sender(), "state"), terms.sequence(), transfer.id(), header);
  }

  @Override
  void onCreditSigned(BlockHeader header, CreditState state) {
    addElement(
        new ChainKey(state.channel(), "credit"),
        state.opening().creditSequence(),
        state.computeHash(),
        header);
  }

  @Override
  void onFinished() {
    for (Suspect suspect : suspects) {
      int generation = (int) (suspect.olderPosition >>> HEIGHT_BITS);
      long height = suspect.olderPosition & ((1L << HEIGHT_BITS) - 1);
      require(
          isVoid(history.registry, suspect.key.channel.zone(), generation, height),
          "two generations signed different versions of %s %d of %s, and block %d is not void",
          suspect.key.name,
          suspect.sequence,
          suspect.key.channel,
          height);
    }
  }

  private void addElement(ChainKey key, long sequence, Hash element, BlockHeader header) {
    Chain chain =
        chains.computeIfAbsent(key, _ -> new Chain(new FingerprintArray(), new FingerprintArray()));
    long position = (long) header.generation() << HEIGHT_BITS | header.height();
    long priorPosition = chain.positions.get(sequence);
    if (!chain.elements.merge(sequence, element)) {
      if (priorPosition >>> HEIGHT_BITS == header.generation()) {
        require(
            false,
            "zone %d signed two versions of %s %d of %s; one is %s in block %d",
            header.zone(),
            key.name,
            sequence,
            key.channel,
            element,
            header.height());
        return;
      }
      suspects.add(new Suspect(key, sequence, Math.min(position, priorPosition)));
    }
    if (position > priorPosition) {
      chain.elements.set(sequence, FingerprintArray.computeFingerprint(element));
      chain.positions.set(sequence, position);
    }
  }
}
