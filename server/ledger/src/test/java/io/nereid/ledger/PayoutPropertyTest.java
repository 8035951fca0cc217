package io.nereid.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.LedgerEvent;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What every {@link PayoutHistory} pays. {@code -Dnereid.model.runs} sets the number of seeds. */
class PayoutPropertyTest {
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("nereid.model.runs", 25));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void allEvidencePaysEachOwnerExactlyTheirTitle(int seed) {
    PayoutHistory history = new PayoutHistory(seed, false, 1);
    history.titles.forEach(
        (channel, title) ->
            assertThat(history.getPaidTotal(channel)).as("%s", channel).isEqualTo(title));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void partOfTheEvidencePaysOneAmountInAnyOrder(int seed) {
    PayoutHistory first = new PayoutHistory(seed, false, 0.3);
    PayoutHistory second = new PayoutHistory(seed, true, 0.3);
    assertThat(second.filedIds).isEqualTo(first.filedIds);
    for (Address channel : first.titles.keySet()) {
      assertThat(second.getBalance(channel)).as("%s", channel).isEqualTo(first.getBalance(channel));
    }
    for (PayoutHistory history : List.of(first, second)) {
      assertNoOverpayment(history);
      assertFiledDebitsAreDelivered(history);
    }
  }

  private static void assertNoOverpayment(PayoutHistory history) {
    history.titles.forEach(
        (channel, title) ->
            assertThat(history.getPaidTotal(channel))
                .as("%s", channel)
                .isBetween(
                    history.getBalance(channel), title + sumUnprovenDebits(history, channel)));
  }

  private static long sumUnprovenDebits(PayoutHistory history, Address channel) {
    return history.debits.stream()
        .filter(debit -> !history.provenIds.contains(debit.transfer().id()))
        .map(DebitEvidence::terms)
        .filter(terms -> terms.sender().equals(channel) && !history.isLive(channel.zone()))
        .filter(terms -> terms.sequence() > history.openedSequences.getOrDefault(channel, 0L))
        .mapToLong(Transfer::amount)
        .sum();
  }

  /** A transfer between two live zones is theirs to finish. */
  private static void assertFiledDebitsAreDelivered(PayoutHistory history) {
    List<Hash> expectedIds =
        history.debits.stream()
            .filter(debit -> !debit.terms().isWithdrawal())
            .filter(
                debit ->
                    !history.isLive(debit.terms().sender().zone())
                        || !history.isLive(debit.terms().recipient().zone()))
            .map(debit -> debit.transfer().id())
            .filter(id -> history.filedIds.contains(id) && !history.bookedIds.contains(id))
            .toList();
    assertThat(history.ledger.blocks.stream().flatMap(List::stream))
        .filteredOn(LedgerEvent.PaymentDelivered.class::isInstance)
        .map(event -> ((LedgerEvent.PaymentDelivered) event).transferId())
        .containsExactlyInAnyOrderElementsOf(expectedIds);
  }
}
