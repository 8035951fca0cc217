package io.nereid.client.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.TestWallet;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.UnconfirmedEvidenceException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefreshingVerifierTest {
  @ParameterizedTest
  @CsvSource({"2,true", "1000,false"})
  void waitsForEvidenceThatOnlyALaterHeadConfirms(int delaySeconds, boolean isConfirmedInTime) {
    TestWallet wallet = new TestWallet(TestWallet.startCluster(1), 0);
    EventLoop loop = wallet.getNetwork().getLoop();
    Deadline confirmation = Deadline.after(loop, Duration.ofSeconds(delaySeconds));

    CompletableFuture<Void> result =
        wallet
            .getNetwork()
            .getVerifier()
            .verifyWhenConfirmed(
                0,
                List.of("evidence"),
                (_, _) -> {
                  if (!confirmation.isExpired()) {
                    throw new UnconfirmedEvidenceException("the key of zone 0 is retired");
                  }
                },
                Deadline.after(loop, Duration.ofSeconds(5)));

    assertThat(
            wallet
                .join(Futures.emptyOn(ErrorCode.UNAVAILABLE, result.thenApply(_ -> true)))
                .isPresent())
        .isEqualTo(isConfirmedInTime);
  }

  /** The ledger may know a new key, and it answers only after {@code pauseMillis}. */
  @ParameterizedTest
  @CsvSource({
    "0,   io.nereid.protocol.core.VerificationException",
    "500, io.nereid.protocol.api.ApiException"
  })
  void callsEvidenceForgedOnlyAfterTheKeysWereRead(int pauseMillis, Class<?> expectedFailure) {
    SimulatedCluster cluster = TestWallet.startCluster(1);
    TestWallet wallet = new TestWallet(cluster, 0).fund(1);
    NetworkClient network = wallet.getNetwork();
    Host ledger = cluster.getSimulation().getHost(NodeId.LEDGER);
    ledger.pause();
    cluster.getSimulation().schedule(Duration.ofMillis(pauseMillis), ledger::resume);

    CompletableFuture<String> result =
        network
            .getVerifier()
            .verify(
                0,
                "evidence",
                (_, _) -> {
                  throw new VerificationException("zone 0 has no registered key of generation 1");
                },
                Deadline.after(network.getLoop(), Duration.ofMillis(100)));

    assertThatThrownBy(() -> wallet.join(result)).isInstanceOf(expectedFailure);
  }
}
