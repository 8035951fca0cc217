package io.nereid.testkit.check;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.DebitEvidence;
import java.util.HashMap;
import java.util.Map;

/** P4: pages and streams have no gap or duplicate, and all reads show the same two hash chains. */
final class GaplessChains extends Invariant {
  /** By sequence, the state hash and the running total after it. */
  private record Chain(
      Address channel, String name, FingerprintArray hashes, FingerprintArray totals) {}

  private final Map<Address, Chain> stateChains = new HashMap<>();
  private final Map<Address, Chain> creditChains = new HashMap<>();

  GaplessChains(History history) {
    super("P4", history);
  }

  @Override
  void onChainElement(Address channel, long expected, Address owner, long sequence) {
    require(
        owner.equals(channel) && sequence == expected,
        "a page or stream gave element %d of %s, expected element %d of %s",
        sequence,
        owner,
        expected,
        channel);
  }

  @Override
  void onDebit(DebitEvidence debit) {
    Transfer terms = debit.terms();
    Chain chain = getStateChain(terms.sender());
    mergeHash(chain, terms.sequence() - 1, terms.priorStateHash());
    mergeHash(chain, terms.sequence(), terms.nextStateHash());
  }

  @Override
  void onStateOpened(Transfer terms, Totals totals) {
    Chain chain = getStateChain(terms.sender());
    mergeTotal(chain, terms.sequence() - 1, totals.debitTotal().subtract(terms.amount()));
    mergeTotal(chain, terms.sequence(), totals.debitTotal());
  }

  @Override
  void onCredit(CreditState state) {
    CreditOpening opening = state.opening();
    Chain chain = getCreditChain(state.channel());
    long sequence = opening.creditSequence();
    mergeHash(chain, sequence - 1, opening.priorCreditHash());
    mergeHash(chain, sequence, state.computeHash());
    mergeTotal(chain, sequence - 1, computeIncome(opening.totals()).subtract(state.amount()));
    mergeTotal(chain, sequence, computeIncome(opening.totals()));
    mergeTotal(
        getStateChain(state.channel()), opening.stateSequence(), opening.totals().debitTotal());
  }

  @Override
  void onView(ReadStart start, ChannelView view) {
    Chain states = getStateChain(view.channel());
    mergeHash(states, view.sequence(), view.stateHash());
    mergeTotal(states, view.sequence(), view.totals().debitTotal());
    Chain credits = getCreditChain(view.channel());
    mergeHash(credits, view.creditSequence(), view.creditHash());
    mergeTotal(credits, view.creditSequence(), computeIncome(view.totals()));
  }

  @Override
  void onFinished() {
    for (ChannelRecord channel : history.channels.values()) {
      long missing = channel.findFirstMissingState();
      require(missing == 0, "no read returned state %d of %s", missing, channel.address);
    }
  }

  private static Int128 computeIncome(Totals totals) {
    return totals.creditTotal().add(totals.depositTotal());
  }

  private Chain getStateChain(Address channel) {
    return stateChains.computeIfAbsent(
        channel,
        _ ->
            createChain(
                channel, "state", Transfer.computeInitialStateHash(history.networkId, channel)));
  }

  private Chain getCreditChain(Address channel) {
    return creditChains.computeIfAbsent(
        channel,
        _ ->
            createChain(
                channel, "credit", CreditState.computeInitialHash(history.networkId, channel)));
  }

  private static Chain createChain(Address channel, String name, Hash initialHash) {
    Chain chain = new Chain(channel, name, new FingerprintArray(), new FingerprintArray());
    chain.hashes.merge(0, initialHash);
    chain.totals.merge(0, Int128.ZERO);
    return chain;
  }

  private void mergeHash(Chain chain, long sequence, Hash hash) {
    require(
        chain.hashes.merge(sequence, hash),
        "%s %d of %s has the hash %s, but had another",
        chain.name,
        sequence,
        chain.channel,
        hash);
  }

  private void mergeTotal(Chain chain, long sequence, Int128 total) {
    require(
        chain.totals.merge(sequence, total),
        "%s %d of %s has the running total %s, but had another",
        chain.name,
        sequence,
        chain.channel,
        total);
  }
}
