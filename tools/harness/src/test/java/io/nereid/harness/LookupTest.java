package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One request finds a payment, a refund or a deposit, at the leader and at a watchtower. */
class LookupTest extends ZoneFixture {
  @Test
  void findsAPaymentByReferenceAndRecipient() {
    for (int index = 0; index < 20; index++) {
      alice.submit(alice.signWithReference(bob, "salary"));
    }
    Submission payment = alice.signWithReference(carol, "salary");
    alice.submit(payment);
    alice.submit(alice.signWithReference(carol, "bonus"));

    assertStates(
        Map.of("reference", "salary", "recipient", carol.address.toString(), "limit", "1"),
        22,
        payment);
    assertStates(Map.of("reference", "bonus", "recipient", bob.address.toString()), 22);
  }

  /** The other watchtowers get no query about the search, so they cannot confirm it. */
  @Test
  void watchtowerReportsNoEmptySearchForAPaymentByItself() {
    alice.submit(alice.signWithReference(bob, "salary"));
    NodeId watchtower = watchtowers.getFirst().getNodeId();
    simulation
        .getNetwork()
        .dropMessages(
            message ->
                !message.destination().equals(watchtower)
                    && message
                        .decode(QueryTopics.REQUESTS)
                        .filter(request -> request.query() instanceof QueryTopics.States)
                        .isPresent());

    assertThat(searchPayment(watchtower, "salary").states()).hasSize(1);
    assertThatThrownBy(() -> searchPayment(watchtower, "bonus"))
        .hasMessageContaining("no second watchtower");
  }

  @Test
  void watchtowerAnswersAnEmptySearchWhileAnotherIsDown() {
    alice.submit(alice.signWithReference(bob, "salary"));
    watchtowers.getLast().crash();

    assertThat(searchPayment(watchtowers.getFirst().getNodeId(), "bonus"))
        .isEqualTo(new StatePage(List.of(), 1));
  }

  @Test
  void findsEveryRefundOfOnePayment() {
    Hash paymentId = Hash.generate(simulation.getRandom());
    Submission first = alice.signWithReference(bob, new RefundReference(paymentId, "a").toString());
    alice.submit(first);
    alice.submit(alice.signWithReference(bob, new RefundReference(Hash.ZERO, "a").toString()));
    Submission second =
        alice.signWithReference(bob, new RefundReference(paymentId, "b").toString());
    alice.submit(second);

    assertStates(Map.of("refunds_of", paymentId.toString()), 3, first, second);
  }

  @Test
  void findsADepositById() {
    cluster.deposit(bob.address, 7);
    pay(alice, bob, 1);
    cluster.deposit(bob.address, 9);
    CreditRecord deposit =
        bob.read("/credits", Map.of()).decodeJson(CreditPage.class).credits().getLast();

    for (NodeId node : listNodes()) {
      assertThat(
              bob.readAt(
                      node,
                      "/credits",
                      Map.of("deposit", deposit.credit().state().sourceId().toString()))
                  .decodeJson(CreditPage.class))
          .isEqualTo(new CreditPage(List.of(deposit), 3));
      assertThat(
              bob.readAt(node, "/credits", Map.of("deposit", Hash.ZERO.toString()))
                  .decodeJson(CreditPage.class))
          .isEqualTo(new CreditPage(List.of(), 3));
    }
  }

  @Test
  void rejectsFiltersThatNoIndexServes() {
    assertThatThrownBy(
            () ->
                alice
                    .read("/states", Map.of("recipient", bob.address.toString()))
                    .decodeJson(StatePage.class))
        .hasMessageContaining("needs a non-empty reference");
    assertThatThrownBy(
            () ->
                alice
                    .read("/credits", Map.of("deposit", Hash.ZERO.toString(), "reference", "a"))
                    .decodeJson(CreditPage.class))
        .hasMessageContaining("excludes reference 'a'");
  }

  private void assertStates(Map<String, String> query, long headSequence, Submission... expected) {
    for (NodeId node : listNodes()) {
      StatePage page = alice.readAt(node, "/states", query).decodeJson(StatePage.class);
      assertThat(page.states().stream().map(StateRecord::terms).toList())
          .isEqualTo(Stream.of(expected).map(Submission::terms).toList());
      assertThat(page.headSequence()).isEqualTo(headSequence);
    }
  }

  private StatePage searchPayment(NodeId node, String reference) {
    return alice
        .readAt(
            node, "/states", Map.of("reference", reference, "recipient", bob.address.toString()))
        .decodeJson(StatePage.class);
  }

  private List<NodeId> listNodes() {
    return List.of(cluster.waitForLeader(0), watchtowers.getFirst().getNodeId());
  }
}
