package io.nereid.client.merchant;

import io.nereid.client.References;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.Payment;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Backports;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Gives each row of a payout file the reference under which an earlier run has paid it. */
final class PayoutMatcher {
  /**
   * @param ambiguousIndexes the rows that got a paid {@code NAME/NUMBER} which the file does not
   *     generate. That may be the same row of a longer file, or an unrelated payment.
   */
  record Result(List<PayoutRow> rows, Set<Integer> ambiguousIndexes) {}

  private final AsyncWallet wallet;
  private final List<PayoutRow> rows;

  /** Transfers that the zone may still sign, which count as paid here. */
  private final Map<Address, Map<String, Long>> unknownAmounts = new HashMap<>();

  private final Set<Payment.Key> namedKeys = new HashSet<>();
  private final Set<Integer> ambiguousIndexes = new HashSet<>();

  private PayoutMatcher(AsyncWallet wallet, List<PayoutRow> rows) {
    this.wallet = wallet;
    this.rows = new ArrayList<>(rows);
  }

  static Result matchRows(AsyncWallet wallet, List<PayoutRow> rows, List<Payment> unknownPayments) {
    PayoutMatcher matcher = new PayoutMatcher(wallet, rows);
    for (Payment payment : unknownPayments) {
      matcher
          .unknownAmounts
          .computeIfAbsent(payment.recipient(), unused -> new HashMap<>())
          .put(payment.toKey().reference(), payment.amount());
    }
    Map<Payment.Key, List<Integer>> indexesByBatch = new HashMap<>();
    for (int i = 0; i < rows.size(); i++) {
      PayoutRow row = rows.get(i);
      if (row.batchName() == null) {
        matcher.namedKeys.add(row.payment().toKey());
      } else {
        indexesByBatch
            .computeIfAbsent(
                new Payment.Key(row.payment().recipient(), row.batchName()),
                unused -> new ArrayList<>())
            .add(i);
      }
    }
    for (int i = 0; i < rows.size(); i++) {
      matcher.matchEarlierSpelling(i);
    }
    indexesByBatch.forEach(matcher::matchBatch);
    return new Result(matcher.rows, matcher.ambiguousIndexes);
  }

  private void matchEarlierSpelling(int index) {
    PayoutRow row = rows.get(index);
    for (String spelling : row.earlierSpellings()) {
      Payment.Key key = new Payment.Key(row.payment().recipient(), spelling);
      if (findPaidAmount(row.payment().toKey()).isEmpty()
          && findPaidAmount(key).isPresent()
          && namedKeys.add(key)) {
        rows.set(index, row.withReference(key.reference()));
        return;
      }
    }
  }

  /** Matches by amount, so that rows can be sorted and added. */
  private void matchBatch(Payment.Key batch, List<Integer> indexes) {
    List<String> generated = indexes.stream().map(i -> rows.get(i).payment().reference()).toList();
    Map<Long, Deque<String>> paidByAmount = new HashMap<>();
    Set<String> unassigned = new LinkedHashSet<>();
    for (String reference : listCandidates(batch, generated)) {
      findPaidAmount(new Payment.Key(batch.recipient(), reference))
          .ifPresent(
              amount -> {
                paidByAmount.computeIfAbsent(amount, unused -> new ArrayDeque<>()).add(reference);
                unassigned.add(reference);
              });
    }
    // A paid reference that no row matches is taken first, since its amount may have been edited.
    unassigned.addAll(generated);
    List<Integer> unmatchedIndexes = new ArrayList<>();
    for (int index : indexes) {
      Deque<String> paid = paidByAmount.get(rows.get(index).payment().amount());
      if (paid == null || paid.isEmpty()) {
        unmatchedIndexes.add(index);
      } else {
        unassigned.remove(paid.getFirst());
        rows.set(index, rows.get(index).withReference(paid.removeFirst()));
      }
    }
    for (int index : unmatchedIndexes) {
      rows.set(index, rows.get(index).withReference(Backports.removeFirst(unassigned)));
    }
    for (int index : indexes) {
      String reference = rows.get(index).payment().reference();
      if (!reference.equals(batch.reference())
          && Integer.parseInt(reference.substring(reference.lastIndexOf('/') + 1))
              > indexes.size()) {
        ambiguousIndexes.add(index);
      }
    }
  }

  /** An earlier version of the file may have had more rows than {@code generated}. */
  private List<String> listCandidates(Payment.Key batch, List<String> generated) {
    return Stream.of(
            generated,
            wallet.listNumberedReferences(batch),
            unknownAmounts.getOrDefault(batch.recipient(), Map.of()).keySet().stream()
                .filter(reference -> References.isInBatch(reference, batch.reference()))
                .sorted()
                .toList())
        .flatMap(List::stream)
        .distinct()
        .filter(reference -> !namedKeys.contains(new Payment.Key(batch.recipient(), reference)))
        .toList();
  }

  private Optional<Long> findPaidAmount(Payment.Key key) {
    return wallet
        .findTransfer(key)
        .map(paid -> paid.transfer().terms().amount())
        .or(
            () ->
                Optional.ofNullable(
                    unknownAmounts.getOrDefault(key.recipient(), Map.of()).get(key.reference())));
  }
}
