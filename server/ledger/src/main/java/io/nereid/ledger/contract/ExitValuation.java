package io.nereid.ledger.contract;

import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one channel's exit is worth at the current block. Each observation yields a balance, and the
 * highest counts. See docs/disputes.md.
 */
final class ExitValuation {
  private final ZoneState zone;
  private final PublicKey owner;
  private final boolean approved;
  private final List<Observation> candidates = new ArrayList<>();

  /** By state sequence, the deposits minus the known debits after that state. */
  private final Map<Long, Int128> ledgerBalances = new HashMap<>();

  /** The highest debit total that every balance must subtract. */
  private final Observation debits;

  /**
   * @param approval the newest closing or attested totals
   * @param approved false if there are none, or a key was retired after them
   */
  ExitValuation(
      ZoneState zone,
      PublicKey owner,
      List<Observation> observations,
      @Nullable Observation approval,
      boolean approved) {
    this.zone = zone;
    this.owner = owner;
    this.approved = approved && approval != null;
    candidates.add(Observation.INITIAL);
    if (approval != null) {
      candidates.add(approval);
    }
    observations.stream().filter(item -> isTrusted(item.provenance())).forEach(candidates::add);
    this.debits = findMaximum(Observation::getFixedDebitTotal);
  }

  Observation getDebits() {
    return debits;
  }

  Int128 getCreditTotal() {
    return findMaximum(Observation::creditTotal).creditTotal();
  }

  Int128 computeBalance() {
    return candidates.stream().map(this::computeBalance).reduce(Int128::max).orElseThrow();
  }

  /** Returns the best value of each measure. Evidence that changes none of them is redundant. */
  List<Int128> listMaxima() {
    return listMeasures().stream().map(measure -> measure.apply(findMaximum(measure))).toList();
  }

  /** Returns the observations that hold the maxima, which bounds what an exit stores. */
  List<Observation> selectObservations() {
    return listMeasures().stream()
        .map(this::findMaximum)
        .filter(item -> !item.equals(Observation.INITIAL))
        .distinct()
        .toList();
  }

  /** Later debits can change which balance is highest, so the highest credit totals stay too. */
  private List<Function<Observation, Int128>> listMeasures() {
    return List.of(
        Observation::getFixedDebitTotal,
        Observation::creditTotal,
        this::computeBalance,
        item -> isCoveredByBooks(item) ? item.creditTotal() : Int128.ZERO,
        item -> computeBalance(isCoveredByBooks(item) ? item : Observation.INITIAL));
  }

  /** The earliest candidate wins a tie. */
  private Observation findMaximum(Function<Observation, Int128> measure) {
    return Collections.max(candidates, Comparator.comparing(measure));
  }

  private Int128 computeBalance(Observation observation) {
    Int128 creditTotal = observation.creditTotal();
    // Above the books, a credit total may already hold a transfer that the ledger delivered.
    boolean lacksDeliveries = isCoveredByBooks(observation);
    for (Incomes.Income income : zone.incomes.listIncomes(owner)) {
      if ((income.delivered() && lacksDeliveries) || isCountersignedAfter(income, observation)) {
        creditTotal = creditTotal.add(income.amount());
      }
    }
    Observation state =
        observation.debitTotal().isGreaterThan(debits.debitTotal()) ? observation : debits;
    return ledgerBalances
        .computeIfAbsent(state.sequence(), this::computeLedgerBalance)
        .add(creditTotal)
        .subtract(state.debitTotal());
  }

  private Int128 computeLedgerBalance(long sequence) {
    return zone.records
        .getDepositTotal(owner)
        .subtract(zone.records.sumDebitsAfter(owner, sequence));
  }

  private boolean isCountersignedAfter(Incomes.Income income, Observation observation) {
    Provenance block = income.creditBlock();
    return block != null && isTrusted(block) && observation.precedes(block, income.creditIndex());
  }

  private boolean isCoveredByBooks(Observation observation) {
    return observation.provenance().height() <= zone.authority.getBooks().height();
  }

  /** An approval follows every retirement, so it holds all that a retired key truly signed. */
  private boolean isTrusted(Provenance block) {
    return !approved || !zone.authority.isRetired(block.generation());
  }
}
