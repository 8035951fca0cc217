package io.nereid.watchtower.archive;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.Leaves;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.CreditSegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the fields of a chunk's next entry from the earlier ones. {@link ChunkWriter} and {@link
 * ChunkReader} update it alike, and a chunk stores only the differences. Any change here changes
 * the format.
 */
final class ChunkModel {
  static final int OTHER_TAG = 0;
  static final int DEBIT_TAG = 1;
  static final int CREDIT_TAG = 2;

  /** A credit of the previous entry's transfer. */
  static final int SAME_ZONE_CREDIT_TAG = 3;

  static final int ARRIVAL_TAG = 4;
  static final int CONFIRMATION_TAG = 5;

  // For a transfer of version 2.
  static final int EXTENDED_DEBIT_TAG = 6;
  static final int EXTENDED_CREDIT_TAG = 7;

  /** The last known elements of a channel's two chains. */
  static final class Channel {
    final int index;
    final Address address;
    long stateSequence;
    Hash stateHash = Hash.ZERO;
    long creditSequence;
    Hash creditHash = Hash.ZERO;
    Totals totals = Totals.ZERO;

    private Channel(int index, Address address) {
      this.index = index;
      this.address = address;
    }
  }

  /** A peer zone's header that the chunk has stored. */
  record PeerHeader(SignedHeader signed, PeerBlock block) {}

  private record BlockPosition(int zone, long height) {}

  private record LinkPosition(int peerZone, long linkSequence) {}

  final List<Channel> channels = new ArrayList<>();

  /** The header of the block whose entries are being coded. */
  BlockHeader header = createInitialHeader(0);

  private final Map<Address, Channel> channelsByAddress = new HashMap<>();
  private final Map<Integer, BlockHeader> lastHeaders = new HashMap<>();
  private final Map<BlockPosition, PeerHeader> peerHeaders = new HashMap<>();
  private final Map<Integer, Long> lastConfirmations = new HashMap<>();
  private final Map<Integer, Long> lastDebits = new HashMap<>();
  private final Map<Integer, Long> lastCredits = new HashMap<>();
  private final Map<LinkPosition, Hash> transferIds = new HashMap<>();

  private static BlockHeader createInitialHeader(int zone) {
    return new BlockHeader(Hash.ZERO, zone, 0, 1, Hash.ZERO, 0, 0, 0, 0, Hash.ZERO, Hash.ZERO);
  }

  @Nullable Channel findChannel(Address address) {
    return channelsByAddress.get(address);
  }

  Channel addChannel(Address address) {
    Channel channel = new Channel(channels.size(), address);
    channels.add(channel);
    channelsByAddress.put(address, channel);
    return channel;
  }

  /** Returns the last header of {@code zone}, or else one that is close in time. */
  BlockHeader getLastHeader(int zone) {
    return lastHeaders.getOrDefault(zone, header);
  }

  @Nullable PeerHeader findPeerHeader(int zone, long height) {
    return peerHeaders.get(new BlockPosition(zone, height));
  }

  /** Returns the debit leaves of the up to {@code count} credits from {@code firstIndex} on. */
  static List<Hash> listArrivalLeaves(
      List<? extends @Nullable Entry> entries, int firstIndex, int count) {
    List<Hash> leaves = new ArrayList<>();
    for (int index = firstIndex;
        index < entries.size()
            && leaves.size() < count
            && entries.get(index) instanceof Entry.Credit credit;
        index++) {
      leaves.add(Leaves.hashDebit(credit.transfer().id(), credit.linkSequence()));
    }
    return leaves;
  }

  static List<Hash> listConfirmationLeaves(List<CreditSegment.Item> items) {
    return items.stream()
        .map(it -> Leaves.hashCredit(it.transferId(), it.creditStateHash()))
        .toList();
  }

  long predictConfirmationSequence(int peerZone) {
    return lastConfirmations.getOrDefault(peerZone, lastDebits.getOrDefault(peerZone, 0L) - 1) + 1;
  }

  long predictDebitSequence(Transfer terms) {
    return terms.isSameZone() ? 0 : lastDebits.getOrDefault(terms.recipient().zone(), 0L) + 1;
  }

  long predictCreditSequence(Transfer terms) {
    return lastCredits.getOrDefault(terms.sender().zone(), 0L) + 1;
  }

  Hash predictTransferId(int peerZone, long linkSequence) {
    return transferIds.getOrDefault(new LinkPosition(peerZone, linkSequence), Hash.ZERO);
  }

  void applyHeader(BlockHeader known) {
    lastHeaders.put(known.zone(), known);
  }

  void applyPeerHeader(SignedHeader signed, PeerBlock block) {
    applyHeader(signed.header());
    peerHeaders.put(
        new BlockPosition(signed.header().zone(), signed.header().height()),
        new PeerHeader(signed, block));
  }

  void applyConfirmation(CreditSegment segment) {
    lastConfirmations.put(segment.getRecipientZone(), segment.getLastLinkSequence());
  }

  void applyEntry(Entry entry) {
    if (entry
        instanceof Entry.Debit(SignedTransfer transfer, StateOpening opening, long linkSequence)) {
      int peerZone = transfer.terms().recipient().zone();
      applyTransfer(transfer.terms()).totals = opening.totals();
      lastDebits.put(peerZone, linkSequence);
      transferIds.put(new LinkPosition(peerZone, linkSequence), transfer.id());
    } else if (entry instanceof Entry.Credit credit) {
      Transfer terms = credit.transfer().terms();
      applyTransfer(terms);
      lastCredits.put(terms.sender().zone(), credit.linkSequence());
      Channel recipient = Objects.requireNonNull(findChannel(terms.recipient()));
      recipient.creditSequence = credit.opening().creditSequence();
      recipient.creditHash = credit.toCreditState().computeHash();
      recipient.stateSequence = credit.opening().stateSequence();
      recipient.totals = credit.opening().totals();
    }
  }

  private Channel applyTransfer(Transfer terms) {
    Channel sender = Objects.requireNonNull(findChannel(terms.sender()));
    sender.stateSequence = terms.sequence();
    sender.stateHash = terms.nextStateHash();
    return sender;
  }
}
