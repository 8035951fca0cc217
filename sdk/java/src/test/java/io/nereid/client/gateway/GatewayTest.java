package io.nereid.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.http.HttpClient;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final long DEPOSIT = 1_000_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(2));
  private final Host host = cluster.getClientHost();
  private final Hash networkId = cluster.getGenesis().computeNetworkId();
  private final SigningKey payerKey = SigningKey.generate(simulation.getRandom());
  private final SigningKey payeeKey = SigningKey.generate(simulation.getRandom());
  private final Address payer = new Address(0, payerKey.getPublicKey());
  private final Address payee = new Address(1, payeeKey.getPublicKey());
  private final List<Integer> requestSizes = new ArrayList<>();
  private final List<String> rejections = new ArrayList<>();
  private final List<Outcome> outcomes = new ArrayList<>();

  @BeforeEach
  void fundPayer() {
    cluster.waitForLeader(0);
    cluster.waitForLeader(1);
    cluster.deposit(payer, DEPOSIT);
    simulation.runFor(Duration.ofSeconds(2));
  }

  @Test
  void coalescesPipelinedTransfersIntoFullBatches() {
    Gateway gateway = createGateway(host.getHttpClient(), GatewayOptions.DEFAULT);
    submitAndWait(gateway, signChain(1_100), TIMEOUT);

    assertThat(outcomes).hasOnlyElementsOfType(Outcome.Final.class);
    assertThat(requestSizes).startsWith(BatchFormat.MAX_ITEMS).hasSizeLessThan(12);
    List<ChannelView> views =
        cluster.await(
            gateway.readChannels(List.of(signToken(1, payeeKey), signToken(0, payerKey)), TIMEOUT));
    assertThat(views)
        .extracting(view -> view.balance().toLongExact())
        .containsExactly(1_100L, DEPOSIT - 1_100);
  }

  @Test
  void sendsAtOnceWhenIdle() {
    Gateway gateway = createGateway(host.getHttpClient(), GatewayOptions.DEFAULT);
    gateway.submit(signChain(1).getFirst(), TIMEOUT, outcomes::add);
    simulation.runFor(Duration.ofNanos(200_000));

    assertThat(requestSizes).containsExactly(1);
  }

  @ParameterizedTest
  @EnumSource(WireFormat.class)
  void resubmitsUntilThePriorStateIsKnown(WireFormat format) {
    Gateway gateway =
        createGateway(host.getHttpClient(), GatewayOptions.DEFAULT.withFormat(format));
    List<Submission> chain = signChain(2);
    gateway.submit(chain.get(1), TIMEOUT, outcomes::add);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(outcomes).isEmpty();

    gateway.submit(chain.get(0), TIMEOUT, outcomes::add);
    simulation.runUntil(() -> outcomes.size() == 2, TIMEOUT);
    assertThat(outcomes).hasOnlyElementsOfType(Outcome.Final.class);
  }

  @Test
  void timesOutWithAnUnknownOutcome() {
    cluster.listReplicas(0).forEach(Host::pause);
    Gateway gateway = createGateway(host.getHttpClient(), GatewayOptions.DEFAULT);
    Duration startTime = simulation.getElapsedTime();
    submitAndWait(gateway, signChain(3), Duration.ofSeconds(1));

    assertThat(simulation.getElapsedTime().minus(startTime).toMillis()).isBetween(1_000L, 1_100L);
    assertThat(outcomes)
        .extracting(outcome -> ((Outcome.Failed) outcome).error().outcomeKnown())
        .containsOnly(false);
  }

  @Test
  void boundsTheTransfersInFlightAndInTheQueue() {
    Gateway gateway =
        createGateway(host.getHttpClient(), new GatewayOptions(WireFormat.BATCH, true, 4, 10));
    submitAndWait(gateway, signChain(11), TIMEOUT);

    assertThat(((Outcome.Failed) outcomes.getFirst()).error().code())
        .isEqualTo(ErrorCode.OVERLOADED);
    assertThat(outcomes.subList(1, 11)).hasOnlyElementsOfType(Outcome.Final.class);
    assertThat(Collections.max(requestSizes)).isEqualTo(4);
  }

  @Test
  void rejectsACorruptReceiptAndResubmits() {
    HttpClient corruptingClient =
        (url, request, timeout, listener) ->
            host.getHttpClient()
                .fetch(
                    url,
                    request,
                    timeout,
                    response -> {
                      byte[] body = response.body().array().clone();
                      if (response.status() == 200
                          && request.method().equals("POST")
                          && rejections.isEmpty()) {
                        body[body.length - 10] ^= 1;
                      }
                      listener.onHeaders(response.status(), response.headers());
                      listener.onData(body);
                      listener.onEnd();
                    },
                    listener::onFailure);
    List<Submission> chain = signChain(1);
    Gateway gateway = createGateway(corruptingClient, GatewayOptions.DEFAULT);
    submitAndWait(gateway, chain, TIMEOUT);

    assertThat(rejections).hasSize(1);
    gateway
        .getNetwork()
        .getVerifier()
        .getCurrent()
        .verifyReceipt(((Outcome.Final) outcomes.getFirst()).receipt());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void retriesOverloadWithFewerTransfersUnlessBackoffIsOff(boolean backoff) {
    byte[] overloaded = Json.encode(ApiError.ofRetryable(ErrorCode.OVERLOADED, "overloaded", 100));
    HttpClient overloadedZone =
        (_, _, _, listener) ->
            host.getLoop()
                .schedule(
                    Duration.ofMillis(10),
                    () -> {
                      listener.onHeaders(429, Map.of());
                      listener.onData(overloaded);
                      listener.onEnd();
                    });
    GatewayOptions options = new GatewayOptions(WireFormat.BATCH, backoff, 2_000, 2_000);
    submitAndWait(createGateway(overloadedZone, options), signChain(1_000), Duration.ofSeconds(1));

    if (backoff) {
      assertThat(requestSizes).startsWith(1_000, 499, 256).hasSizeLessThan(12);
    } else {
      assertThat(requestSizes).containsOnly(1_000).hasSizeGreaterThan(50);
    }
  }

  private Gateway createGateway(HttpClient http, GatewayOptions options) {
    GatewayObserver observer =
        new GatewayObserver() {
          @Override
          public void onRequest(String url, List<Submission> submissions) {
            requestSizes.add(submissions.size());
          }

          @Override
          public void onInvalidOutcome(
              String url, Submission submission, Outcome outcome, String reason) {
            rejections.add(reason);
          }

          @Override
          public void onMalformedResponse(String url, String reason) {
            rejections.add(reason);
          }
        };
    return new Gateway(
        new NetworkClient(host.getLoop(), http, cluster.getGenesis(), cluster.getTopology()),
        http,
        options,
        observer);
  }

  private void submitAndWait(Gateway gateway, List<Submission> submissions, Duration timeout) {
    submissions.forEach(submission -> gateway.submit(submission, timeout, outcomes::add));
    simulation.runUntil(() -> outcomes.size() == submissions.size(), TIMEOUT);
  }

  /** Returns {@code length} pipelined transfers of 1 from the payer to the payee. */
  private List<Submission> signChain(int length) {
    List<Submission> chain = new ArrayList<>();
    Hash priorHash = Transfer.computeInitialStateHash(networkId, payer);
    long expiresAt = host.getLoop().currentTimeMillis() + TIMEOUT.toMillis();
    for (int sequence = 1; sequence <= length; sequence++) {
      StateOpening opening =
          new StateOpening(Totals.ZERO.addDeposit(DEPOSIT).addDebit(sequence), Hash.ZERO);
      Transfer terms =
          Transfer.create(networkId, payer, payee, 1, sequence, priorHash, expiresAt, "", opening);
      chain.add(new Submission(SignedTransfer.sign(terms, payerKey), opening));
      priorHash = terms.nextStateHash();
    }
    return chain;
  }

  private ReadAuthorization signToken(int zone, SigningKey key) {
    return ReadAuthorization.sign(
        new ReadAuthorization.Request(
            networkId,
            new Address(zone, key.getPublicKey()),
            host.getLoop().currentTimeMillis() + TIMEOUT.toMillis()),
        key,
        null);
  }
}
