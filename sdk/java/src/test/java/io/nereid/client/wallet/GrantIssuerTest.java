package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One call grants no more than its options. */
class GrantIssuerTest extends DrawFixture {
  @Test
  void falseGrantEndedErrorsDoNotMultiplyAHold() {
    GrantChain ended = createMandate(alice, "music");
    alice.join(alice.getCore().endMandate(ended.terms(), TIMEOUT));
    List<GrantChain> signed = new ArrayList<>();
    alice.rewriteRequests(
        request -> {
          if (!request.path().equals("/v1/grants")) {
            return request;
          }
          signed.add(Json.decode(request.body().array(), GrantChain.class));
          return SimulatedCluster.createPost("/v1/grants", ended);
        });

    CompletableFuture<GrantEvidence> call = startHold("ride");
    // The gateway logs each hold that it has reported as ended, and the payee captures it.
    for (int i = 0; i < 5; i++) {
      simulation.runFor(Duration.ofMillis(200));
      post("/v1/grants", signed.getLast());
      capture(signed.getLast(), 100, "part-" + i);
    }

    assertThat(shop.getBalance()).isEqualTo(100);
    assertThatThrownBy(() -> alice.join(call)).hasMessageContaining("grant number 2");
  }

  @Test
  void concurrentCallsOfOneWalletGetConsecutiveNumbers() {
    List<CompletableFuture<GrantEvidence>> calls =
        IntStream.of(0, 1, 2, 1, 3).mapToObj(index -> startHold("ride-" + index)).toList();

    assertThat(calls)
        .map(call -> alice.join(call).grants().terms().number())
        .containsExactly(1L, 2L, 3L, 2L, 4L);
  }

  @Test
  void lifetimeOfTwoPeriodsAllowsTwoCharges() {
    MandateOptions options =
        new MandateOptions(
            shop.getAddress(), new Limits(10, 10, 20_000), Duration.ofSeconds(40), "music");
    GrantChain mandate = alice.join(alice.getCore().createMandate(options, TIMEOUT)).grants();

    for (int i = 0; i < 21; i++) {
      charge(mandate, 10, "charge-" + i);
      simulation.runFor(Duration.ofSeconds(2));
    }

    assertThat(shop.getBalance()).isEqualTo(20);
  }

  private CompletableFuture<GrantEvidence> startHold(String label) {
    return alice
        .getCore()
        .placeHold(new HoldOptions(shop.getAddress(), 100, LIFETIME, label), TIMEOUT);
  }
}
