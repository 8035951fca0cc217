package io.nereid.ledger.contract;

import io.nereid.ledger.table.BlobList;
import io.nereid.ledger.table.RowTable;
import io.nereid.ledger.table.SumTrees;
import io.nereid.ledger.table.TableSet;
import io.nereid.ledger.table.VarintReader;
import io.nereid.ledger.table.VarintWriter;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The payments to channels that claims have proved, with the sums that an exit needs. */
final class Incomes {
  /**
   * @param creditBlock with {@code creditIndex}, the countersignature; absent without a receipt
   * @param delivered true once the ledger has given it to its payee in a frozen zone
   */
  record Income(
      PublicKey payee,
      Hash transferId,
      long amount,
      @Nullable Provenance creditBlock,
      int creditIndex,
      boolean delivered) {}

  /** The trees of amounts by countersignature position: of all receipts, and the delivered ones. */
  private record Roots(int receipts, int deliveredReceipts) {}

  /** One channel's sums. A later change of its incomes invalidates it. */
  final class Sums {
    private Int128 deliveredTotal = Int128.ZERO;

    /** By the generation of the key that countersigned. */
    private final Map<Integer, Roots> roots = new TreeMap<>();

    Int128 getDeliveredTotal() {
      return deliveredTotal;
    }

    /** Returns the block of the newest countersignature, or 0. */
    long findLastReceiptHeight() {
      return roots.values().stream()
          .mapToLong(generation -> Provenance.toHeight(trees.findLastKey(generation.receipts)))
          .max()
          .orElse(0);
    }

    /** Sums the receipts after {@code position}, except those that {@code isTrusted} excludes. */
    Int128 sumReceiptsAfter(Int128 position, IntPredicate isTrusted, boolean omitsDelivered) {
      Int128 total = Int128.ZERO;
      for (Map.Entry<Integer, Roots> entry : roots.entrySet()) {
        if (isTrusted.test(entry.getKey())) {
          total = total.add(trees.sumAbove(entry.getValue().receipts, position));
          if (omitsDelivered) {
            total = total.subtract(trees.sumAbove(entry.getValue().deliveredReceipts, position));
          }
        }
      }
      return total;
    }

    private void addIncome(Income income, Int128 amount) {
      deliveredTotal = income.delivered ? deliveredTotal.add(amount) : deliveredTotal;
      Provenance block = income.creditBlock;
      if (block != null) {
        Roots generation =
            roots.computeIfAbsent(
                block.generation(), _ -> new Roots(trees.createTree(), trees.createTree()));
        Int128 position = block.toPosition(income.creditIndex);
        trees.addAmount(generation.receipts, position, amount);
        if (income.delivered) {
          trees.addAmount(generation.deliveredReceipts, position, amount);
        }
      }
    }
  }

  /**
   * The first 128 bits of a transfer's id, as in {@link Accounts}. Then its countersignature's
   * height, or 0, and a word of its generation, its index and the flag {@code delivered}.
   */
  private final RowTable transfers;

  /** A channel's zone and key. Its row is the index of its blob in {@code sums}. */
  private final RowTable payees;

  private final BlobList sums;
  private final SumTrees trees;

  Incomes(TableSet tables) {
    transfers = tables.openRowTable(2, 2);
    payees = tables.openRowTable(5, 0);
    sums = tables.openBlobList();
    trees = new SumTrees(tables.openBlobList());
  }

  @Nullable Income find(Instruction.Debit debit) {
    int row = transfers.findRow(debit.id().word0(), debit.id().word1());
    if (row < 0) {
      return null;
    }
    long height = transfers.getValue(row, 0);
    long word = transfers.getValue(row, 1);
    Address payee = debit.recipient();
    return new Income(
        payee.key(),
        debit.id(),
        debit.amount(),
        height == 0 ? null : new Provenance(payee.zone(), (int) (word >>> Integer.SIZE), height),
        (int) word >>> 1,
        (word & 1) == 1);
  }

  /** Returns whether the ledger has given the transfer to its payee in a frozen zone. */
  boolean isDelivered(Hash transferId) {
    int row = transfers.findRow(transferId.word0(), transferId.word1());
    return row >= 0 && (transfers.getValue(row, 1) & 1) == 1;
  }

  void addPayment(Instruction.Payment payment) {
    Instruction.Debit debit = payment.debit();
    Income known = find(debit);
    replaceIncome(
        debit.recipient().zone(),
        known,
        new Income(
            debit.recipient().key(),
            debit.id(),
            debit.amount(),
            payment.creditBlock(),
            payment.creditIndex(),
            known != null && known.delivered));
  }

  void markDelivered(Instruction.Debit debit) {
    Income known = Objects.requireNonNull(find(debit));
    replaceIncome(
        debit.recipient().zone(),
        known,
        new Income(
            known.payee,
            known.transferId,
            known.amount,
            known.creditBlock,
            known.creditIndex,
            true));
  }

  Sums readSums(int zone, PublicKey payee) {
    Sums channel = new Sums();
    int row = payees.findRow(toRow(zone, payee));
    if (row >= 0) {
      VarintReader in = sums.readBlob(row);
      channel.deliveredTotal = in.readInt128();
      while (in.hasRemaining()) {
        channel.roots.put(in.readInt(), new Roots(in.readInt(), in.readInt()));
      }
    }
    return channel;
  }

  /** {@code known} is the present record of the same transfer, if there is one. */
  void replaceIncome(int zone, @Nullable Income known, Income income) {
    Provenance block = income.creditBlock;
    transfers.putRow(
        income.transferId.word0(),
        income.transferId.word1(),
        block == null ? 0 : block.height(),
        (block == null ? 0 : (long) block.generation() << Integer.SIZE)
            | (long) income.creditIndex << 1
            | (income.delivered ? 1 : 0));
    Sums channel = readSums(zone, income.payee);
    if (known != null) {
      channel.addIncome(known, Int128.of(-known.amount));
    }
    channel.addIncome(income, Int128.of(income.amount));
    VarintWriter out = new VarintWriter().writeInt128(channel.deliveredTotal);
    channel.roots.forEach(
        (generation, roots) ->
            out.writeLong(generation).writeLong(roots.receipts).writeLong(roots.deliveredReceipts));
    sums.putBlob(payees.putRow(toRow(zone, income.payee)), out);
  }

  private static long[] toRow(int zone, PublicKey payee) {
    Hash key = payee.value();
    return new long[] {zone, key.word0(), key.word1(), key.word2(), key.word3()};
  }
}
