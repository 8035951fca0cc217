package io.nereid.ledger;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.BooksAccumulator;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;

/** A zone without replication that signs one block per entry. Its key also forges, on request. */
final class ModelZone {
  /** A channel's true state. */
  static final class Channel {
    Totals totals = Totals.ZERO;
    long sequence;
    long creditSequence;
    boolean exiting;
    final List<StateEvidence> states = new ArrayList<>();
    final List<CreditEvidence> credits = new ArrayList<>();
  }

  final int index;
  final BooksAccumulator books;
  private final Hash networkId;
  private final Map<Address, Channel> channels = new HashMap<>();
  final Set<Integer> closedLinks = new HashSet<>();
  SigningKey key;
  int generation;
  long height;
  Hash headHash = Hash.ZERO;
  long ledgerHeight;

  ModelZone(Genesis genesis, int index, SigningKey key) {
    this.index = index;
    this.networkId = genesis.computeNetworkId();
    this.books = new BooksAccumulator(Books.createEmpty(genesis.zones().size()));
    this.key = key;
  }

  /** Returns a zone that holds this zone's present key and height, and none of its state. */
  ModelZone stealKey(Genesis genesis) {
    ModelZone attacker = new ModelZone(genesis, index, key);
    attacker.generation = generation;
    attacker.height = height;
    return attacker;
  }

  Address getAddress(SigningKey owner) {
    return new Address(index, owner.getPublicKey());
  }

  Channel getChannel(Address address) {
    return channels.computeIfAbsent(address, _ -> new Channel());
  }

  /** Signs a debit without checking the sender's funds. */
  StateEvidence signDebit(SigningKey sender, Address recipient, long amount) {
    long linkSequence =
        recipient.zone() == index ? 0 : books.getLink(recipient.zone()).sentCount() + 1;
    return signDebit(sender, recipient, amount, linkSequence);
  }

  /** Signs a debit whose state absorbs the channel's credits only up to {@code absorbed}. */
  StateEvidence signDebit(
      SigningKey sender, Address recipient, long amount, CreditEvidence absorbed) {
    Channel channel = getChannel(getAddress(sender));
    Totals actual = channel.totals;
    Totals known = absorbed.state().opening().totals();
    channel.totals = new Totals(actual.debitTotal(), known.creditTotal(), known.depositTotal());
    StateEvidence state = signDebit(sender, recipient, amount);
    channel.totals = actual.addDebit(amount);
    return state;
  }

  StateEvidence signDebit(SigningKey sender, Address recipient, long amount, long linkSequence) {
    return signDebit(
        sender, recipient, amount, linkSequence, (terms, _) -> SignedTransfer.sign(terms, sender));
  }

  /** {@code signer} gets the owner's plain terms and their opening, and may change the terms. */
  StateEvidence signDebit(
      SigningKey sender,
      Address recipient,
      long amount,
      long linkSequence,
      BiFunction<Transfer, StateOpening, SignedTransfer> signer) {
    Address address = getAddress(sender);
    Channel channel = getChannel(address);
    Hash priorHash =
        channel.states.isEmpty()
            ? Transfer.computeInitialStateHash(networkId, address)
            : channel.states.getLast().debit().terms().nextStateHash();
    channel.totals = channel.totals.addDebit(amount);
    channel.sequence++;
    StateOpening opening = new StateOpening(channel.totals, Hash.ZERO);
    SignedTransfer transfer =
        signer.apply(
            Transfer.create(
                networkId, address, recipient, amount, channel.sequence, priorHash, 0, "", opening),
            opening);
    Inclusion inclusion = signEntry(new Entry.Debit(transfer, opening, linkSequence));
    channel.states.add(
        new StateEvidence(new DebitEvidence(transfer, linkSequence, inclusion), opening));
    return channel.states.getLast();
  }

  CreditEvidence signCredit(DebitEvidence debit) {
    Channel channel = getChannel(debit.terms().recipient());
    CreditOpening opening =
        extendCredits(channel, channel.totals.addCredit(debit.terms().amount()));
    Entry.Credit entry = new Entry.Credit(debit.transfer(), debit.linkSequence(), opening);
    channel.credits.add(new CreditEvidence(entry.toCreditState(), signEntry(entry)));
    return channel.credits.getLast();
  }

  Receipt signReceipt(DebitEvidence debit) {
    CreditEvidence credit = signCredit(debit);
    return new Receipt(
        debit, new Countersignature(credit.state().computeHash(), credit.inclusion()));
  }

  /**
   * Signs a credit that raises {@code owner}'s credit total to {@code creditTotal} from nothing.
   */
  CreditEvidence forgeCredit(SigningKey owner, Int128 creditTotal) {
    return forgeCredit(owner, new Totals(Int128.ZERO, creditTotal, Int128.ZERO));
  }

  CreditEvidence forgeCredit(SigningKey owner, Totals totals) {
    Entry.LedgerCredit entry =
        new Entry.LedgerCredit(
            new LedgerEvent.Credited(getAddress(owner), Hash.ZERO, 1, null),
            new CreditOpening(1, Hash.ZERO, 0, totals, Hash.ZERO));
    return new CreditEvidence(entry.toCreditState(), signEntry(entry));
  }

  /** Consumes all of {@code blocks}, which start at height 1, that it has not consumed. */
  void consume(List<List<LedgerEvent>> blocks) {
    while (ledgerHeight < blocks.size()) {
      blocks.get((int) ledgerHeight++).stream()
          .filter(event -> event.zone() == index)
          .forEach(this::consume);
    }
  }

  Claim.Settlement signBooks() {
    return signBooks(books.toBooks());
  }

  Claim.Settlement signBooks(Books claimed) {
    return new Claim.Settlement(signHeader(0, Hash.ZERO, claimed), claimed);
  }

  /** Signs balanced books whose only link has {@code totals}. */
  Claim.Settlement forgeBooks(int peer, LinkTotals totals) {
    List<LinkTotals> peers = new ArrayList<>(books.toBooks().peers());
    Collections.fill(peers, LinkTotals.ZERO);
    peers.set(peer, totals);
    Int128 titles = totals.receivedAmount().subtract(totals.sentAmount());
    return signBooks(new Books(titles, Int128.ZERO, LinkTotals.ZERO, peers));
  }

  private void consume(LedgerEvent event) {
    if (event instanceof LedgerEvent.Credited credited) {
      Channel channel = getChannel(credited.channel());
      Entry.LedgerCredit entry =
          new Entry.LedgerCredit(
              credited, extendCredits(channel, channel.totals.addDeposit(credited.amount())));
      channel.credits.add(new CreditEvidence(entry.toCreditState(), signEntry(entry)));
    } else if (event instanceof LedgerEvent.ExitUpdated exit) {
      getChannel(exit.channel()).exiting = true;
    } else if (event instanceof LedgerEvent.LinkClosed closed) {
      closedLinks.add(closed.senderZone());
    } else {
      books.apply(new Entry.LedgerNotice(event));
    }
  }

  private static CreditOpening extendCredits(Channel channel, Totals totals) {
    channel.totals = totals;
    channel.creditSequence++;
    return new CreditOpening(
        channel.creditSequence, Hash.ZERO, channel.sequence, totals, Hash.ZERO);
  }

  private Inclusion signEntry(Entry entry) {
    books.apply(entry);
    return new Inclusion(signHeader(1, entry.computeLeaf(), books.toBooks()), 0, List.of());
  }

  private SignedHeader signHeader(int entryCount, Hash root, Books claimed) {
    height++;
    BlockHeader header =
        new BlockHeader(
            networkId,
            index,
            generation,
            height,
            headHash,
            ledgerHeight,
            ledgerHeight,
            0,
            entryCount,
            root,
            claimed.computeHash());
    headHash = header.computeHash();
    return header.sign(key);
  }
}
