package io.nereid.harness;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A channel's owner who uses the raw HTTP API, and verifies every outcome. */
final class Account {
  final SigningKey key;
  final Address address;
  private final SimulatedCluster cluster;
  private final Hash networkId;

  Account(SimulatedCluster cluster, int zone, long deposit) {
    this.cluster = cluster;
    networkId = cluster.getGenesis().computeNetworkId();
    key = SigningKey.generate(cluster.getSimulation().getRandom());
    address = new Address(zone, key.getPublicKey());
    if (deposit > 0) {
      cluster.deposit(address, deposit);
    }
  }

  long getTime() {
    return cluster.getClientHost().getLoop().currentTimeMillis();
  }

  /** Signs on the head that the zone reports. */
  Submission sign(Account recipient, long amount) {
    ChannelView view = readView();
    return sign(
        recipient.address,
        amount,
        view.sequence() + 1,
        view.stateHash(),
        view.totals(),
        getTime() + 20_000);
  }

  Submission signAfter(Submission prior, Account recipient, long amount) {
    return sign(
        recipient.address,
        amount,
        prior.terms().sequence() + 1,
        prior.terms().nextStateHash(),
        prior.opening().totals(),
        getTime() + 20_000);
  }

  Submission sign(
      Address recipient,
      long amount,
      long sequence,
      Hash priorHash,
      Totals priorTotals,
      long expiresAt) {
    return sign(recipient, amount, sequence, priorHash, priorTotals, expiresAt, "");
  }

  Submission signWithReference(Account recipient, String reference) {
    ChannelView view = readView();
    return sign(
        recipient.address,
        1,
        view.sequence() + 1,
        view.stateHash(),
        view.totals(),
        getTime() + 20_000,
        reference);
  }

  private Submission sign(
      Address recipient,
      long amount,
      long sequence,
      Hash priorHash,
      Totals priorTotals,
      long expiresAt,
      String reference) {
    StateOpening opening =
        new StateOpening(
            priorTotals.addDebit(amount), Hash.generate(cluster.getSimulation().getRandom()));
    return new Submission(
        SignedTransfer.sign(
            Transfer.create(
                networkId, address, recipient, amount, sequence, priorHash, expiresAt, reference,
                opening),
            key),
        opening);
  }

  CompletableFuture<HttpResponse> send(NodeId replica, Submission submission) {
    return cluster.send(
        replica, SimulatedCluster.createPost("/v1/transfers", submission), Duration.ofSeconds(10));
  }

  Outcome submit(Submission submission) {
    return decodeOutcome(
        submission, cluster.await(send(cluster.waitForLeader(address.zone()), submission)));
  }

  /** Submits one batch to the leader, and returns the unverified outcomes in the same order. */
  CompletableFuture<List<Outcome>> sendBatch(NodeId leader, List<Submission> batch) {
    HttpRequest request =
        new HttpRequest(
            "POST",
            "/v1/transfers/batch",
            Map.of(),
            Map.of("content-type", BatchFormat.CONTENT_TYPE),
            new Bytes(BatchFormat.SUBMISSIONS.encode(batch)));
    return cluster
        .send(leader, request, Duration.ofSeconds(20))
        .thenApply(
            response -> {
              if (response.status() != 200) {
                return Collections.nCopies(
                    batch.size(),
                    new Outcome.Failed(Json.decode(response.body().array(), ApiError.class)));
              }
              Outcome[] outcomes = new Outcome[batch.size()];
              for (Decoder frames = new Decoder(response.body().array());
                  frames.remaining() > 0; ) {
                BatchFormat.IndexedOutcome next =
                    BatchFormat.OUTCOME.decode(frames.readRaw(frames.readLength()));
                outcomes[next.index()] = next.outcome();
              }
              return List.of(outcomes);
            });
  }

  /** Signs one pipelined payment of {@code amount} to each of {@code recipients}. */
  List<Submission> signPipeline(List<Account> recipients, long amount) {
    List<Submission> pipeline = new ArrayList<>();
    for (Account recipient : recipients) {
      pipeline.add(
          pipeline.isEmpty()
              ? sign(recipient, amount)
              : signAfter(pipeline.getLast(), recipient, amount));
    }
    return pipeline;
  }

  Outcome decodeOutcome(Submission submission, HttpResponse response) {
    if (response.status() != 200) {
      return new Outcome.Failed(Json.decode(response.body().array(), ApiError.class));
    }
    Outcome outcome = response.decodeJson(Outcome.class);
    LedgerHead head =
        cluster
            .fetch(NodeId.LEDGER, HttpRequest.ofGet("/v1/ledger/head"))
            .decodeJson(LedgerHead.class);
    outcome.verify(submission.transfer(), new EvidenceVerifier(head.toRegistry()));
    return outcome;
  }

  /** Reads once more if the leader has handed over between its status and the read. */
  ChannelView readView() {
    try {
      return read("", Map.of()).decodeJson(ChannelView.class);
    } catch (ApiException e) {
      if (e.getError().code() != ErrorCode.NOT_LEADER) {
        throw e;
      }
      return read("", Map.of()).decodeJson(ChannelView.class);
    }
  }

  long readBalance() {
    return readView().balance().toLongExact();
  }

  HttpResponse read(String suffix, Map<String, String> query) {
    return cluster.fetch(
        cluster.waitForLeader(address.zone()), createRead(suffix, query, key, null));
  }

  HttpResponse readAt(NodeId node, String suffix, Map<String, String> query) {
    return cluster.fetch(node, createRead(suffix, query, key, null));
  }

  HttpRequest createRead(
      String suffix, Map<String, String> query, SigningKey reader, Delegation delegation) {
    String token =
        ReadAuthorization.sign(
                new ReadAuthorization.Request(networkId, address, getTime() + 60_000),
                reader,
                delegation)
            .toHeader();
    return new HttpRequest(
        "GET",
        "/v1/channels/" + address + suffix,
        query,
        Map.of("authorization", token),
        Bytes.EMPTY);
  }

  /** Returns {@code count} new accounts with a balance of 100 each. */
  static List<Account> createFunded(SimulatedCluster cluster, int zone, int count) {
    Account funder = new Account(cluster, zone, 1_000_000);
    List<Account> accounts =
        Stream.generate(() -> new Account(cluster, zone, 0)).limit(count).toList();
    cluster.await(
        funder.sendBatch(cluster.waitForLeader(zone), funder.signPipeline(accounts, 100)));
    return accounts;
  }
}
