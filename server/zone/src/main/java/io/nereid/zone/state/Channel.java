package io.nereid.zone.state;

import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;

/**
 * The heads of one channel's chains.
 *
 * @param stateTotals the totals of the head of the state chain
 * @param totals the same debit total, with the credit chain's other totals
 * @param paidOut the exit payouts that the zone has seen
 */
public record Channel(
    PublicKey key,
    long sequence,
    Hash stateHash,
    Totals stateTotals,
    long creditSequence,
    Hash creditHash,
    Totals totals,
    Int128 paidOut,
    boolean exiting) {
  /** The size of a row of {@link ChannelTable}, which starts with the key. */
  static final int ROW_BYTES = 3 * Hash.BYTES + 2 * Long.BYTES + 6 * 16 + 1;

  static Channel createEmpty(Hash networkId, Address address) {
    return new Channel(
        address.key(),
        0,
        Transfer.computeInitialStateHash(networkId, address),
        Totals.ZERO,
        0,
        CreditState.computeInitialHash(networkId, address),
        Totals.ZERO,
        Int128.ZERO,
        false);
  }

  public Int128 computeTitle() {
    return totals.computeBalance().subtract(paidOut);
  }

  Channel withState(Transfer terms, Totals next) {
    return new Channel(
        key,
        terms.sequence(),
        terms.nextStateHash(),
        next,
        creditSequence,
        creditHash,
        totals.addDebit(terms.amount()),
        paidOut,
        exiting);
  }

  Channel withCredit(CreditState credit) {
    CreditOpening opening = credit.opening();
    return new Channel(
        key,
        sequence,
        stateHash,
        stateTotals,
        opening.creditSequence(),
        credit.computeHash(),
        opening.totals(),
        paidOut,
        exiting);
  }

  Channel withExit(Int128 payout) {
    return new Channel(
        key,
        sequence,
        stateHash,
        stateTotals,
        creditSequence,
        creditHash,
        totals,
        paidOut.add(payout),
        true);
  }

  void writeRow(Encoder out) {
    key.value().writeTo(out).writeLong(sequence);
    stateHash.writeTo(out);
    stateTotals.debitTotal().writeTo(out);
    stateTotals.creditTotal().writeTo(out);
    stateTotals.depositTotal().writeTo(out).writeLong(creditSequence);
    creditHash.writeTo(out);
    totals.creditTotal().writeTo(out);
    totals.depositTotal().writeTo(out);
    paidOut.writeTo(out).writeByte(exiting ? 1 : 0);
  }

  static Channel readRow(Decoder in) {
    PublicKey key = new PublicKey(Hash.read(in));
    long sequence = in.readLong();
    Hash stateHash = Hash.read(in);
    Totals stateTotals = new Totals(Int128.read(in), Int128.read(in), Int128.read(in));
    return new Channel(
        key,
        sequence,
        stateHash,
        stateTotals,
        in.readLong(),
        Hash.read(in),
        new Totals(stateTotals.debitTotal(), Int128.read(in), Int128.read(in)),
        Int128.read(in),
        in.readByte() == 1);
  }
}
