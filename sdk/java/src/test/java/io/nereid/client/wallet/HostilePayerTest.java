package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.grant.Draw;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A payer that tries to keep a capture from ever being debited. */
class HostilePayerTest extends DrawFixture {
  private final NodeId leader = cluster.waitForLeader(0);

  @Test
  void voidedHoldsTakeNoTurnAtTheSequence() {
    alice.fund(100_000);
    GrantChain hold = placeHold(alice, 900, LIFETIME, "ride");
    for (int batch = 0; batch < 2; batch++) {
      List<GrantChain> decoys = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        decoys.add(placeHold(alice, 1, LIFETIME, "decoy-" + i));
      }
      List<Draw> stale = decoys.stream().map(it -> signDraw(it, 1, "a")).toList();
      alice.pay(shop, 1, "winner-" + batch);
      assertThat(stale)
          .allMatch(it -> readError(post("/v1/draws", it)).code() == ErrorCode.SEQUENCE_TAKEN);
      decoys.forEach(it -> shop.join(getPayee().voidHold(it, TIMEOUT)));
    }

    assertThat(captureDuring(hold, index -> alice.startPayment(shop, 1, "spam-" + index)))
        .isCompletedWithValueMatching(it -> it.status() == PaymentResult.Status.FINAL);
  }

  @Test
  void refusedTransfersOfTheWholeBalanceDoNotKeepACaptureWaiting() {
    long total = cluster.getGenesis().zones().getFirst().bond() / 8;
    alice.fund(total - 1_000);
    GrantChain hold = placeHold(alice, total, LIFETIME, "car");
    ChannelView view = alice.join(alice.getCore().getReader().getView(TIMEOUT));

    assertThat(
            captureDuring(
                hold,
                _ ->
                    CompletableFuture.allOf(
                        Stream.generate(() -> submitOverdraft(view, total))
                            .limit(4)
                            .toArray(CompletableFuture<?>[]::new))))
        .isCompletedWithValueMatching(it -> it.status() == PaymentResult.Status.FINAL);
  }

  /** Runs {@code attack} every millisecond for up to 3 s, and the capture after 100 ms. */
  private CompletableFuture<PaymentResult> captureDuring(
      GrantChain hold, IntFunction<CompletableFuture<?>> attack) {
    CompletableFuture<PaymentResult> capture = new CompletableFuture<>();
    for (int millis = 0; millis < 3_000 && !capture.isDone(); millis++) {
      var unused = attack.apply(millis);
      simulation.runFor(Duration.ofMillis(1));
      if (millis == 100) {
        capture = getPayee().capture(hold, hold.terms().limits().periodLimit(), "fare", TIMEOUT);
      }
    }
    return capture;
  }

  private CompletableFuture<?> submitOverdraft(ChannelView head, long amount) {
    StateOpening opening =
        new StateOpening(head.totals().addDebit(amount), Hash.generate(simulation.getRandom()));
    Transfer terms =
        Transfer.create(
            alice.getNetwork().getNetworkId(),
            head.channel(),
            shop.getAddress(),
            amount,
            head.sequence() + 1,
            head.stateHash(),
            head.zoneTime() + 20_000,
            "",
            opening);
    Submission submission =
        new Submission(SignedTransfer.sign(terms, alice.getSigner().key()), opening);
    return cluster.send(leader, SimulatedCluster.createPost("/v1/transfers", submission), TIMEOUT);
  }
}
