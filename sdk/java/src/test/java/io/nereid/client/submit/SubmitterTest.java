package io.nereid.client.submit;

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

class SubmitterTest {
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
    Submitter submitter = createSubmitter(host.getHttpClient(), SubmitterOptions.DEFAULT);
    submitAndWait(submitter, signChain(1_100), TIMEOUT);

    assertThat(outcomes).hasOnlyElementsOfType(Outcome.Final.class);
    assertThat(requestSizes).startsWith(BatchFormat.MAX_ITEMS).hasSizeLessThan(12);
    List<ChannelView> views =
        cluster.await(
            submitter.readChannels(
                List.of(signToken(1, payeeKey), signToken(0, payerKey)), TIMEOUT));
    assertThat(views)
        .extracting(view -> view.balance().toLongExact())
        .containsExactly(1_100L, DEPOSIT - 1_100);
  }

  @Test
  void sendsAtOnceWhenIdle() {
    Submitter submitter = createSubmitter(host.getHttpClient(), SubmitterOptions.DEFAULT);
    submitter.submit(signChain(1).getFirst(), TIMEOUT, outcomes::add);
    simulation.runFor(Duration.ofNanos(200_000));

    assertThat(requestSizes).containsExactly(1);
  }

  @ParameterizedTest
  @EnumSource(WireFormat.class)
  void resubmitsUntilThePriorStateIsKnown(WireFormat format) {
    Submitter submitter =
        createSubmitter(host.getHttpClient(), SubmitterOptions.DEFAULT.withFormat(format));
    List<Submission> chain = signChain(2);
    submitter.submit(chain.get(1), TIMEOUT, outcomes::add);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(outcomes).isEmpty();

    submitter.submit(chain.get(0), TIMEOUT, outcomes::add);
    simulation.runUntil(() -> outcomes.size() == 2, TIMEOUT);
    assertThat(outcomes).hasOnlyElementsOfType(Outcome.Final.class);
  }

  @Test
  void timesOutWithAnUnknownOutcome() {
    cluster.listReplicas(0).forEach(Host::pause);
    Submitter submitter = createSubmitter(host.getHttpClient(), SubmitterOptions.DEFAULT);
    Duration startTime = simulation.getElapsedTime();
    submitAndWait(submitter, signChain(3), Duration.ofSeconds(1));

    assertThat(simulation.getElapsedTime().minus(startTime).toMillis()).isBetween(1_000L, 1_100L);
    assertThat(outcomes)
        .extracting(outcome -> ((Outcome.Failed) outcome).error().outcomeKnown())
        .containsOnly(false);
  }

  @Test
  void boundsTheTransfersInFlightAndInTheQueue() {
    Submitter submitter =
        createSubmitter(host.getHttpClient(), new SubmitterOptions(WireFormat.BATCH, true, 4, 10));
    submitAndWait(submitter, signChain(11), TIMEOUT);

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
    Submitter submitter = createSubmitter(corruptingClient, SubmitterOptions.DEFAULT);
    submitAndWait(submitter, chain, TIMEOUT);

    assertThat(rejections).hasSize(1);
    submitter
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
    SubmitterOptions options = new SubmitterOptions(WireFormat.BATCH, backoff, 2_000, 2_000);
    submitAndWait(
        createSubmitter(overloadedZone, options), signChain(1_000), Duration.ofSeconds(1));

    if (backoff) {
      assertThat(requestSizes).startsWith(1_000, 499, 256).hasSizeLessThan(12);
    } else {
      assertThat(requestSizes).containsOnly(1_000).hasSizeGreaterThan(50);
    }
  }

  private Submitter createSubmitter(HttpClient http, SubmitterOptions options) {
    SubmitterObserver observer =
        new SubmitterObserver() {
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
    return new Submitter(
        new NetworkClient(host.getLoop(), http, cluster.getGenesis(), cluster.getTopology()),
        http,
        options,
        observer);
  }

  private void submitAndWait(Submitter submitter, List<Submission> submissions, Duration timeout) {
    submissions.forEach(submission -> submitter.submit(submission, timeout, outcomes::add));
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
