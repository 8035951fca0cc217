package io.nereid.ledger.contract;

import io.nereid.ledger.table.BlobMap;
import io.nereid.ledger.table.TableSet;
import io.nereid.ledger.table.VarintReader;
import io.nereid.ledger.table.VarintWriter;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;

/** For each of one zone's channels, its deposits, its known debits and the index of its exit. */
final class ChannelRecords {
  static final int NO_EXIT = -1;

  private record Channel(Int128 depositTotal, int debitHead, int exitIndex) {
    static final Channel EMPTY = new Channel(Int128.ZERO, KnownDebits.NO_CHUNK, NO_EXIT);
  }

  private final Accounts accounts;

  /** By the number of the owner's ledger account. */
  private final BlobMap channels;

  private final KnownDebits debits;

  ChannelRecords(Accounts accounts, TableSet tables) {
    this.accounts = accounts;
    this.channels = new BlobMap(tables);
    this.debits = new KnownDebits(tables);
  }

  int getChannelCount() {
    return channels.getSize();
  }

  boolean hasChannel(PublicKey owner) {
    return channels.findBlob(accounts.findNumber(owner)) != null;
  }

  void addDeposit(PublicKey owner, long amount) {
    Channel prior = readChannel(owner);
    writeChannel(
        owner, new Channel(prior.depositTotal.add(amount), prior.debitHead, prior.exitIndex));
  }

  void addDebit(Instruction.Debit debit) {
    PublicKey owner = debit.sender().key();
    Channel prior = readChannel(owner);
    int head = debits.putDebit(prior.debitHead, debit.sequence(), debit.amount());
    if (head != prior.debitHead) {
      writeChannel(owner, new Channel(prior.depositTotal, head, prior.exitIndex));
    }
  }

  void setExitIndex(PublicKey owner, int exitIndex) {
    Channel prior = readChannel(owner);
    writeChannel(owner, new Channel(prior.depositTotal, prior.debitHead, exitIndex));
  }

  /** Returns {@link #NO_EXIT} if {@code owner} has none. */
  int findExitIndex(PublicKey owner) {
    return readChannel(owner).exitIndex;
  }

  boolean hasDebit(Instruction.Debit debit) {
    return debits.hasDebit(readChannel(debit.sender().key()).debitHead, debit.sequence());
  }

  Int128 getDepositTotal(PublicKey owner) {
    return readChannel(owner).depositTotal;
  }

  /** Returns the known debits after state {@code sequence}, which a stale exit must not collect. */
  Int128 sumDebitsAfter(PublicKey owner, long sequence) {
    return debits.sumDebitsAfter(readChannel(owner).debitHead, sequence);
  }

  private Channel readChannel(PublicKey owner) {
    VarintReader in = channels.findBlob(accounts.findNumber(owner));
    return in == null
        ? Channel.EMPTY
        : new Channel(in.readInt128(), in.readInt() - 1, in.readInt() - 1);
  }

  private void writeChannel(PublicKey owner, Channel channel) {
    channels.putBlob(
        accounts.assignNumber(owner),
        new VarintWriter()
            .writeInt128(channel.depositTotal)
            .writeLong(channel.debitHead + 1L)
            .writeLong(channel.exitIndex + 1L));
  }
}
