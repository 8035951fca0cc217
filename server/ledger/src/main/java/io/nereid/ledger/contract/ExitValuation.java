package io.nereid.ledger.contract;

import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one channel's exit is worth at the current block. Each observation yields a balance, and the
 * highest counts. See docs/disputes.md.
 */
final class ExitValuation {
  /** How many different credit totals an exit retains, of all and of those that the books cover. */
  private static final int MAX_CREDIT_TOTALS = 4;

  /** Of equal totals the earliest is first, since it counts the most receipts. */
  private static final Comparator<Observation> CREDIT_ORDER =
      Comparator.comparing(Observation::creditTotal)
          .reversed()
          .thenComparing(Observation::getPosition)
          .thenComparing(Observation::fixesDebits);

  private final ZoneRecord zone;
  private final PublicKey owner;
  private final boolean approved;
  private final Incomes.Sums incomes;
  private final List<Observation> candidates = new ArrayList<>();
  private final Map<Observation, Int128> balances = new HashMap<>();

  /** By state sequence, the deposits minus the known debits after that state. */
  private final Map<Long, Int128> ledgerBalances = new HashMap<>();

  /** The highest debit total that every balance must subtract. */
  private final Observation debits;

  /** No receipt at or before this position counts, because the approval holds all true ones. */
  private Int128 minReceiptPosition = Int128.ZERO;

  /**
   * @param approval the newest closing or attested totals
   * @param approved false if there are none, or a key was retired after them
   */
  ExitValuation(
      ZoneRecord zone,
      PublicKey owner,
      List<Observation> observations,
      @Nullable Observation approval,
      boolean approved) {
    this.zone = zone;
    this.owner = owner;
    this.approved = approved && approval != null;
    this.incomes = zone.readIncomes(owner);
    candidates.add(Observation.INITIAL);
    if (approval != null) {
      addApproval(approval);
    }
    observations.stream()
        .filter(item -> isTrusted(item.provenance().generation()))
        .forEach(candidates::add);
    this.debits = findMaximum(Observation::getFixedDebitTotal);
  }

  Observation getDebits() {
    return debits;
  }

  Int128 getCreditTotal() {
    return findMaximum(Observation::creditTotal).creditTotal();
  }

  Int128 computeBalance() {
    return candidates.stream().map(this::getBalance).reduce(Int128::max).orElseThrow();
  }

  /** Returns the observations that hold a maximum now, or may after further claims. */
  List<Observation> selectObservations() {
    return removeInitial(Stream.concat(Stream.of(debits), selectCreditEvidence().stream()));
  }

  /**
   * Returns the observations that yield the highest balance now, or may after further receipts,
   * deliveries, debits or books. A state can lack credits that precede it, so a lower total at an
   * earlier position can overtake it.
   */
  List<Observation> selectCreditEvidence() {
    List<Observation> ranked =
        candidates.stream().filter(item -> !isSuperseded(item)).sorted(CREDIT_ORDER).toList();
    return removeInitial(
        Stream.of(
                selectHighestTotals(ranked.stream()),
                selectHighestTotals(ranked.stream().filter(this::isCoveredByBooks)),
                // A stolen key could displace the owner's evidence with totals that pay nothing.
                Stream.of(findMaximum(this::getBalance), findMaximum(this::getCoveredBalance)))
            .flatMap(Function.identity()));
  }

  /**
   * Returns the height from which a receipt can raise the balance: that of the newest credit that
   * the books cover, or else of the newest credit, or else 0.
   */
  long findMinReceiptHeight() {
    return candidates.stream()
        .filter(item -> !item.fixesDebits() || item.isApproval())
        .max(Comparator.comparing(this::isCoveredByBooks).thenComparing(Observation::getPosition))
        .map(item -> item.provenance().height())
        .orElse(0L);
  }

  /** Under version 2, evidence that changed none of these values was redundant. */
  List<Int128> listMaximaV2() {
    return listMeasuresV2().stream().map(measure -> measure.apply(findMaximum(measure))).toList();
  }

  List<Observation> selectObservationsV2() {
    return removeInitial(listMeasuresV2().stream().map(this::findMaximum));
  }

  private List<Function<Observation, Int128>> listMeasuresV2() {
    return List.of(
        Observation::getFixedDebitTotal,
        Observation::creditTotal,
        this::getBalance,
        item -> isCoveredByBooks(item) ? item.creditTotal() : Int128.ZERO,
        this::getCoveredBalance);
  }

  private void addApproval(Observation approval) {
    if (zone.rules.isBeforeV3()) {
      candidates.add(approval);
    } else if (!approved) {
      candidates.add(approval.withoutFixedDebits());
    } else {
      candidates.add(approval);
      // Above the books it counts no delivery, so earlier evidence with its receipts may pay more.
      if (isCoveredByBooks(approval) || incomes.getDeliveredTotal().signum() == 0) {
        minReceiptPosition = approval.getPosition();
      }
    }
  }

  /** A credit's total is complete at its position, so a covered one is worth any lower total. */
  private boolean isSuperseded(Observation item) {
    return candidates.stream()
        .anyMatch(
            credit ->
                !credit.fixesDebits()
                    && isCoveredByBooks(credit)
                    && credit.creditTotal().isGreaterThan(item.creditTotal())
                    && !credit.debitTotal().isGreaterThan(debits.debitTotal()));
  }

  private static Stream<Observation> selectHighestTotals(Stream<Observation> ranked) {
    Set<Int128> totals = new HashSet<>();
    return ranked.filter(item -> totals.add(item.creditTotal())).limit(MAX_CREDIT_TOTALS);
  }

  private static List<Observation> removeInitial(Stream<Observation> observations) {
    return observations.filter(item -> !item.equals(Observation.INITIAL)).distinct().toList();
  }

  /** The earliest candidate wins a tie. */
  private Observation findMaximum(Function<Observation, Int128> measure) {
    return Collections.max(candidates, Comparator.comparing(measure));
  }

  private Int128 getCoveredBalance(Observation observation) {
    return getBalance(isCoveredByBooks(observation) ? observation : Observation.INITIAL);
  }

  private Int128 getBalance(Observation observation) {
    return balances.computeIfAbsent(observation, this::computeBalance);
  }

  private Int128 computeBalance(Observation observation) {
    // Above the books, a credit total may already hold a transfer that the ledger delivered.
    boolean lacksDeliveries = isCoveredByBooks(observation);
    Int128 position = observation.getPosition().max(minReceiptPosition);
    Int128 creditTotal =
        observation
            .creditTotal()
            .add(lacksDeliveries ? incomes.getDeliveredTotal() : Int128.ZERO)
            .add(incomes.sumReceiptsAfter(position, this::isTrusted, lacksDeliveries));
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

  private boolean isCoveredByBooks(Observation observation) {
    return observation.provenance().height() <= zone.authority.getBooks().height();
  }

  /** An approval follows every retirement, so it holds all that a retired key truly signed. */
  private boolean isTrusted(int generation) {
    return !approved || !zone.authority.isRetired(generation);
  }
}
