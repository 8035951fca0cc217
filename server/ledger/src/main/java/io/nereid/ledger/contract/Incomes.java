package io.nereid.ledger.contract;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The payments to one zone's channels that claims have proved. */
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

  private final Map<PublicKey, Map<Hash, Income>> incomes = new LinkedHashMap<>();

  Incomes(List<Income> snapshot) {
    snapshot.forEach(this::put);
  }

  List<Income> takeSnapshot() {
    return incomes.values().stream().flatMap(channel -> channel.values().stream()).toList();
  }

  Collection<Income> listIncomes(PublicKey payee) {
    return incomes.getOrDefault(payee, Map.of()).values();
  }

  @Nullable Income find(Instruction.Debit debit) {
    return incomes.getOrDefault(debit.recipient().key(), Map.of()).get(debit.id());
  }

  void addPayment(Instruction.Payment payment) {
    Instruction.Debit debit = payment.debit();
    Income known = find(debit);
    put(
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
    put(
        new Income(
            known.payee,
            known.transferId,
            known.amount,
            known.creditBlock,
            known.creditIndex,
            true));
  }

  Int128 sumDeliveries(PublicKey payee) {
    Int128 total = Int128.ZERO;
    for (Income income : listIncomes(payee)) {
      total = income.delivered ? total.add(income.amount) : total;
    }
    return total;
  }

  private void put(Income income) {
    incomes
        .computeIfAbsent(income.payee, _ -> new LinkedHashMap<>())
        .put(income.transferId, income);
  }
}
